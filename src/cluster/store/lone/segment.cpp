#include "cluster/store/lone/segment.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <span>
#include <sstream>

#include "cluster/files/leads_to.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/protocol/invariant.hpp"
#include "cluster/protocol/long_bytes.hpp"

namespace gracetree::cluster::lone {
namespace {

constexpr std::size_t kCheckedBytes = kSectorBytes - sizeof(std::uint64_t);
constexpr std::size_t kBlockBytes = kBlockSectors * kSectorBytes;
/// A new file goes to the disk in pieces, since commits queue behind each.
constexpr std::uint64_t kFormatSectors = 128;
/// Far more than the largest record needs.
constexpr std::uint64_t kMaxBlocks = 1 << 16;

std::uint64_t blocks_for(std::uint64_t payload) { return (payload + kBlockPayload - 1) / kBlockPayload; }

std::uint64_t checksum_of(const char* sector, std::uint64_t salt, std::uint64_t index) {
  return XXH3_64bits_withSeed(sector, kCheckedBytes, salt + index);
}

/// `payload` is padded with zeros.
std::string encode_sectors(std::uint64_t salt, std::uint64_t first, std::uint64_t count,
                           std::string_view payload, Commit commit) {
  std::string out;
  protocol::reserve_long(out, count * kSectorBytes);
  for (std::uint64_t i = 0; i < count; ++i) {
    const auto part = take_bytes(payload, std::min(payload.size(), kSectorPayload));
    out.append(part).append(kSectorPayload - part.size(), '\0');
    put(out, commit);
    put(out, checksum_of(&out[i * kSectorBytes], salt, first + i));
  }
  return out;
}

}  // namespace

/// A range of sectors as one half of the file has them.
class Segment::Copy {
 public:
  Copy(const Segment& segment, unsigned half, std::uint64_t first, std::uint64_t count) {
    read(segment.file_, segment.offset_of(half, first), count * kSectorBytes);
    for (std::uint64_t i = 0; i < count; ++i) {
      auto trailer = sector(i).substr(kSectorPayload);
      const auto commit = take<Commit>(trailer);
      const bool is_valid =
          take<std::uint64_t>(trailer) == checksum_of(sector(i).data(), segment.name_.salt, first + i);
      commits.push_back(is_valid ? std::optional(commit) : std::nullopt);
    }
  }

  [[nodiscard]] std::string_view sector(std::uint64_t index) const {
    return std::string_view(bytes_).substr(index * kSectorBytes, kSectorBytes);
  }

  std::vector<std::optional<Commit>> commits;  // Empty for a sector that is damaged or could not be read.
  std::exception_ptr failure;                  // Of a read.

 private:
  void read(const File& file, std::uint64_t offset, std::size_t size) {
    try {
      bytes_ = file.read_at(offset, size);
    } catch (const Error&) {
      read_block_by_block(file, offset, size);
    }
    bytes_.resize(size);
  }

  void read_block_by_block(const File& file, std::uint64_t offset, std::size_t size) {
    while (bytes_.size() < size) {
      const std::size_t done = bytes_.size();
      const std::size_t part = kBlockBytes - (offset + done) % kBlockBytes;
      try {
        bytes_ += file.read_at(offset + done, part);
      } catch (const Error&) {
        failure = std::current_exception();
      }
      bytes_.resize(done + part);
    }
  }

  std::string bytes_;
};

std::string SegmentName::text() const {
  return fmt::format("{:010}-{}-{:016x}.segment", number, blocks, salt);
}

std::optional<SegmentName> SegmentName::parse(const std::string& text) {
  SegmentName name;
  char dash = 0;
  std::istringstream(text) >> name.number >> dash >> name.blocks >> dash >> std::hex >> name.salt;
  return name.text() == text && name.blocks != 0 && name.blocks <= kMaxBlocks ? std::optional(name)
                                                                              : std::nullopt;
}

void Segment::format(const fs::path& path, const SegmentName& name, const Pace& pace) {
  const File file(path, O_WRONLY | O_CREAT | O_TRUNC);
  const std::uint64_t sectors = name.blocks * kBlockSectors;
  for (const std::uint64_t half : {std::uint64_t{0}, sectors}) {
    for (std::uint64_t first = 0; first < sectors; first += kFormatSectors) {
      file.write_at((half + first) * kSectorBytes,
                    encode_sectors(name.salt, first, std::min(kFormatSectors, sectors - first), {}, 0));
      file.write_behind();
      if (pace) pace(static_cast<double>(half + first) / static_cast<double>(2 * sectors));
    }
  }
  file.sync();
}

Segment::Segment(const fs::path& folder, const SegmentName& name, int flags)
    : name_(name), file_(folder / name.text(), flags) {}

bool Segment::is_in(const fs::path& folder) const { return leads_to(folder / name_.text(), file_); }

Sectors Segment::read_sectors(std::uint64_t first, std::uint64_t count) const {
  const std::array copies{Copy(*this, 0, first, count), Copy(*this, 1, first, count)};
  Sectors out{.copies_differ = copies[0].commits != copies[1].commits};
  out.payload.reserve(count * kSectorPayload);
  for (std::uint64_t i = 0; i < count; ++i) {
    const Copy& newer = copies[0].commits[i] >= copies[1].commits[i] ? copies[0] : copies[1];
    for (const Copy& copy : copies) {
      if (!newer.commits[i] && copy.failure) std::rethrow_exception(copy.failure);
    }
    out.payload += newer.sector(i).substr(0, kSectorPayload);
    out.commits.push_back(newer.commits[i]);
  }
  return out;
}

std::string Segment::read(std::uint64_t offset, std::size_t bytes) const {
  const std::uint64_t skipped = offset % kSectorPayload;
  const std::uint64_t count = (skipped + bytes + kSectorPayload - 1) / kSectorPayload;
  return read_sectors(offset / kSectorPayload, count).payload.substr(skipped, bytes);
}

std::size_t Segment::mend() const {
  const std::array copies{Copy(*this, 0, 0, sectors()), Copy(*this, 1, 0, sectors())};
  std::size_t damaged = 0;
  for (const unsigned half : {0U, 1U}) {
    const Copy& own = copies[half];
    const Copy& other = copies[1 - half];
    for (std::uint64_t first = 0; first < sectors(); first += kBlockSectors) {
      std::string block;
      bool gains = false;
      for (std::uint64_t i = first; i < first + kBlockSectors; ++i) {
        if (!own.commits[i] && !other.commits[i] && own.failure) std::rethrow_exception(own.failure);
        const bool is_worse = own.commits[i] < other.commits[i];
        block += (is_worse ? other : own).sector(i);
        gains |= is_worse;
        if (is_worse && !own.commits[i]) ++damaged;
      }
      if (gains) file_.write_at(offset_of(half, first), block);
    }
    flush();
  }
  return damaged;
}

void Segment::erase_torn(std::uint64_t offset, Commit last) const {
  const auto commits = read_all().commits;
  for (auto first = blocks_for(offset) * kBlockSectors; first < sectors(); first += kBlockSectors) {
    if (std::ranges::max(std::span(commits).subspan(first, kBlockSectors)) > last)
      write_twice(first, encode_sectors(name_.salt, first, kBlockSectors, {}, 0));
  }
  flush();
}

void Segment::write_twice(std::uint64_t first, std::string_view encoded) const {
  for (const unsigned half : {0U, 1U}) file_.write_at(offset_of(half, first), encoded);
}

void Segment::continue_after(std::string_view kept) {
  end_ = kept.size();
  last_block_ = kept.substr(end_ - end_ % kBlockPayload);
}

void Segment::append(std::string_view bytes, Commit commit) {
  protocol::ensure(end_ + bytes.size() <= capacity(), "a record fits its segment");
  const std::uint64_t first = end_ / kBlockPayload * kBlockSectors;
  protocol::reserve_long(last_block_, last_block_.size() + bytes.size());
  last_block_ += bytes;
  const std::uint64_t count = blocks_for(last_block_.size()) * kBlockSectors;
  const std::string encoded = encode_sectors(name_.salt, first, count, last_block_, commit);
  end_ += bytes.size();
  last_block_ = last_block_.substr(last_block_.size() - end_ % kBlockPayload);
  write_twice(first, encoded);
}

}  // namespace gracetree::cluster::lone
