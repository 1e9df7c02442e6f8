// How a file is cut into chunks, and how the chunks and the file are named.
//
// - A cut depends only on the bytes just before it, so two files share the chunks of their common stretches.
// - A chunk is named by its SHA-256, and a file by the SHA-256 of its list of chunks. So whoever knows a
//   file's id can check each chunk by itself, whichever member or disk it came from.
#pragma once

#include <string_view>

#include "cluster/protocol/log/files.hpp"

namespace gracetree::cluster {

using protocol::FileId;
using Digest = decltype(FileId::digest);

inline constexpr std::size_t kMinChunkBytes = 128 << 10;
inline constexpr std::size_t kMaxChunkBytes = 1 << 20;
/// The list of a file of this size still fits in one frame.
inline constexpr std::uint64_t kMaxFileBytes = std::uint64_t{48} << 30;

Digest digest_of(std::string_view bytes);
std::string to_hex(const Digest& digest);

/// The size of the first chunk of `bytes`, which hold kMaxChunkBytes or else the rest of the file.
std::size_t first_chunk_bytes(std::string_view bytes);

/// A file's list of chunks.
class Manifest {
 public:
  struct Chunk {
    Digest digest{};
    std::uint64_t offset = 0;
    std::uint32_t bytes = 0;
  };

  /// Throws Malformed.
  static Manifest decode(std::string_view encoded);
  [[nodiscard]] std::string encode() const;

  void append(const Digest& digest, std::size_t bytes);
  [[nodiscard]] const std::vector<Chunk>& chunks() const { return chunks_; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] FileId id() const { return {digest_of(encode()), bytes_}; }

 private:
  std::vector<Chunk> chunks_;
  std::uint64_t bytes_ = 0;
};

// A FileId among the fields of io/bytes.hpp.
std::string pack_id(const FileId& id);
FileId take_id(std::string_view& in);

}  // namespace gracetree::cluster
