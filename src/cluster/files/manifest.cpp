#include "cluster/files/manifest.hpp"

#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <algorithm>

#include "cluster/io/bytes.hpp"
#include "cluster/io/openssl.hpp"

namespace gracetree::cluster {
namespace {

/// A cut falls where this many top bits of the rolling hash are zero: 128 KiB past the minimum, on average.
constexpr unsigned kCutBits = 17;

/// The "gear" of FastCDC (Xia and others, 2016), filled by SplitMix64. Changing it renames every file.
constexpr auto kGear = [] {
  std::array<std::uint64_t, 256> gear{};
  std::uint64_t state = 0;
  for (std::uint64_t& word : gear) {
    word = state += 0x9e3779b97f4a7c15;
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
    word = (word ^ word >> 27) * 0x94d049bb133111eb;
    word ^= word >> 31;
  }
  return gear;
}();

void put_digest(std::string& out, const Digest& digest) { out.append(digest.begin(), digest.end()); }

Digest take_digest(std::string_view& in) {
  Digest digest{};
  std::ranges::copy(take_bytes(in, digest.size()), digest.begin());
  return digest;
}

}  // namespace

Digest digest_of(std::string_view bytes) {
  Digest digest{};
  openssl_check(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_sha256(), nullptr),
                "compute a digest");
  return digest;
}

std::string to_hex(const Digest& digest) { return fmt::format("{:02x}", fmt::join(digest, "")); }

std::size_t first_chunk_bytes(std::string_view bytes) {
  const std::size_t end = std::min(bytes.size(), kMaxChunkBytes);
  std::uint64_t hash = 0;
  for (std::size_t at = kMinChunkBytes; at < end; ++at) {
    hash = (hash << 1) + kGear[static_cast<std::uint8_t>(bytes[at])];
    if (hash >> (64 - kCutBits) == 0) return at + 1;
  }
  return end;
}

Manifest Manifest::decode(std::string_view encoded) {
  Manifest manifest;
  while (!encoded.empty()) {
    const Digest digest = take_digest(encoded);
    const auto bytes = take<std::uint32_t>(encoded);
    if (bytes == 0 || bytes > kMaxChunkBytes) throw Malformed("a chunk has an impossible size");
    manifest.append(digest, bytes);
  }
  return manifest;
}

std::string Manifest::encode() const {
  std::string out;
  for (const Chunk& chunk : chunks_) {
    put_digest(out, chunk.digest);
    put(out, chunk.bytes);
  }
  return out;
}

void Manifest::append(const Digest& digest, std::size_t bytes) {
  if (bytes_ + bytes > kMaxFileBytes) throw Malformed("a file holds at most 48 GiB");
  chunks_.push_back({digest, bytes_, static_cast<std::uint32_t>(bytes)});
  bytes_ += bytes;
}

std::string pack_id(const FileId& id) {
  std::string out;
  put_digest(out, id.digest);
  put(out, id.bytes);
  return out;
}

FileId take_id(std::string_view& in) { return {take_digest(in), take<std::uint64_t>(in)}; }

}  // namespace gracetree::cluster
