// What members say to each other about files. Fields are listed in order.
#pragma once

#include <cstdint>

namespace gracetree::cluster {

/// The first byte of a request for Service::kFiles. Coordinators answer, and a host relays
/// kCheckpointerState.
enum class FileQuestion : std::uint8_t {
  /// File, host (32 bits), the source that failed or else the host again (32). The answer is a source (32)
  /// and its depth (32), or nothing if the coordinator neither has the file nor is fetching it.
  kSource,
  /// The position from which on the asker needs a checkpoint, or 0 (64). The answer is an encoded
  /// CheckpointerState.
  kCheckpointerState,
  /// The sender has just written a checkpoint, so its state is worth asking for. There is no answer.
  kWritten,
};

/// The frames of a stream that carries one file.
enum class FileFrame : std::uint8_t {
  // To the source.
  /// File, whether to wait for what the source is still fetching (8), whether to hurry that (8), and
  /// optionally whether the source is to fetch the file for the asker (8).
  kWant,
  kChunks,  ///< After kManifest: the indices (32 bits each) of the chunks to send.
  // From the source, for the manifest and then for each of those chunks in turn.
  kManifest,
  kChunk,
  kMissing,
  kWaiting,  ///< The real answer is still to come. How long ago part of a chunk reached the source, in ms
             ///< (32).
};

}  // namespace gracetree::cluster
