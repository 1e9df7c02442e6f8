// A file is a magic line and then blocks: the header, the application's, and an end mark. A block is its tag
// (32 bits), size (32 bits), bytes and hash (64 bits), little-endian. Each hash is seeded with the one
// before, so a block cannot be dropped, repeated or moved unnoticed.
#include "cluster/protocol/log/checkpoint.hpp"

#include <xxhash.h>

#include <array>
#include <istream>
#include <ostream>

#include "cluster/protocol/wire/codec.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::uint32_t kHeaderTag = 1;
constexpr std::uint32_t kDataTag = 2;
constexpr std::uint32_t kEndTag = 3;

struct Header {
  std::uint64_t cluster_id = 0;
  LogPoint point;

  static void fields(auto& self, auto& visit) { visit(self.cluster_id, self.point); }
};

void write_word(std::ostream& out, std::uint64_t word) {
  std::array<char, 8> bytes{};
  for (std::size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<char>(word >> (8 * i));
  out.write(bytes.data(), bytes.size());
}

void read_exactly(std::istream& in, char* bytes, std::size_t size) {
  if (!in.read(bytes, static_cast<std::streamsize>(size)))
    throw CheckpointError("the checkpoint is cut short");
}

std::uint64_t read_word(std::istream& in) {
  std::array<char, 8> bytes{};
  read_exactly(in, bytes.data(), bytes.size());
  std::uint64_t word = 0;
  for (std::size_t i = 0; i < bytes.size(); ++i)
    word |= std::uint64_t{static_cast<std::uint8_t>(bytes[i])} << (8 * i);
  return word;
}

std::uint64_t chain(std::uint64_t hash, std::uint32_t tag, std::string_view bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash + tag);
}

/// Returns the block's tag.
std::uint32_t read_block(std::istream& in, std::string& block, std::uint64_t& hash) {
  const std::uint64_t word = read_word(in);
  const auto tag = static_cast<std::uint32_t>(word);
  if (word >> 32 > kMaxCheckpointBlockBytes) throw CheckpointError("the checkpoint has an oversized block");
  block.resize(word >> 32);
  read_exactly(in, block.data(), block.size());
  hash = chain(hash, tag, block);
  if (read_word(in) != hash) throw CheckpointError("the checkpoint is damaged");
  return tag;
}

}  // namespace

CheckpointWriter::CheckpointWriter(std::ostream& out, std::uint64_t cluster_id, const LogPoint& point)
    : out_(out), size_(kOldCheckpointHeading.size()) {
  out_ << kOldCheckpointHeading;
  put(kHeaderTag, encode(Header{cluster_id, point}));
}

void CheckpointWriter::put(std::uint32_t tag, std::string_view bytes) {
  hash_ = chain(hash_, tag, bytes);
  write_word(out_, tag | std::uint64_t{bytes.size()} << 32);
  out_.write(bytes.data(), static_cast<std::streamsize>(bytes.size()));
  write_word(out_, hash_);
  size_ += bytes.size() + 16;
  if (!out_) throw CheckpointError("the checkpoint could not be written");
}

void CheckpointWriter::write(std::string_view block) {
  if (block.size() > kMaxCheckpointBlockBytes) throw CheckpointError("a checkpoint block is over 16 MiB");
  put(kDataTag, block);
}

std::uint64_t CheckpointWriter::finish() {
  put(kEndTag, "");
  if (!out_.flush()) throw CheckpointError("the checkpoint could not be written");
  return size_;
}

CheckpointReader::CheckpointReader(std::istream& in, std::uint64_t cluster_id) : CheckpointReader(in) {
  if (cluster_id_ != cluster_id) throw CheckpointError("the checkpoint belongs to another cluster");
}

CheckpointReader::CheckpointReader(std::istream& in) : in_(in), block_(kOldCheckpointHeading.size(), '\0') {
  read_exactly(in_, block_.data(), block_.size());
  if (block_ != kOldCheckpointHeading || read_block(in_, block_, hash_) != kHeaderTag) {
    throw CheckpointError("the file is not a checkpoint");
  }
  try {
    const auto header = decode<Header>(block_);
    cluster_id_ = header.cluster_id;
    point_ = header.point;
  } catch (const Malformed& error) {
    throw CheckpointError(std::string("the checkpoint's header cannot be read: ") + error.what());
  }
}

std::optional<std::string_view> CheckpointReader::next() {
  if (ended_) return std::nullopt;
  const std::uint32_t tag = read_block(in_, block_, hash_);
  if (tag == kDataTag) return block_;
  if (tag != kEndTag) throw CheckpointError("the checkpoint has a block of an unknown kind");
  ended_ = true;
  return std::nullopt;
}

}  // namespace gracetree::protocol
