// The frames of a stream on which a command reads checkpoints and history from a coordinator. A stream
// carries one request.
#pragma once

#include <chrono>
#include <cstdint>

namespace gracetree::cluster::history {

enum class FrameType : std::uint8_t {
  // Requests.
  /// A position (64 bits). The answer is kCheckpoint, for one that covers the position, and then its file.
  kWantCheckpoint,
  kWantIndex,  ///< A position (64 bits). The answer is kIndex, once the history has reached it.
  kWantFile,   ///< The id of a file in the history.
  kWantLog,    ///< An encoded LogPoint. Each batch after it follows, as it comes, until the reader hangs up.
  // Answers.
  kWaiting,  ///< May come before any other.
  kRefusal,  ///< Why, as text. It ends the stream.
  kCheckpoint,
  kManifest,  ///< Begins a file. Each of its chunks follows.
  kChunk,
  kIndex,
  kBatch,
  kNoHistory,  ///< As kRefusal, if the history lacks what was asked for and will not get it.
};

/// A coordinator that is at work sends some frame this often.
inline constexpr std::chrono::milliseconds kWaitingPeriod{100};

}  // namespace gracetree::cluster::history
