// One file of the lone log: a run of bytes that is stored twice, once in each half of the file.
//
// A half is a row of 512-byte sectors, each with 496 of the bytes, the number of the commit that last wrote
// it, and a checksum. The file is made with every sector valid, and a power loss leaves each sector either
// old or new. So a sector that fails its checksum is damaged, and is never taken for the end of the data.
#pragma once

#include <functional>

#include "cluster/io/files.hpp"

namespace gracetree::cluster::lone {

/// Counts a log's records from 1.
using Commit = std::uint64_t;

inline constexpr std::size_t kSectorBytes = 512;
inline constexpr std::size_t kSectorPayload = kSectorBytes - sizeof(Commit) - sizeof(std::uint64_t);
/// Whole blocks are written, so that the kernel never has to read one first.
inline constexpr std::size_t kBlockSectors = 8;
inline constexpr std::size_t kBlockPayload = kBlockSectors * kSectorPayload;

/// What a file's name says. The name outlasts any damage to the contents.
struct SegmentName {
  std::uint64_t number = 0;
  std::uint64_t blocks = 0;  ///< In each half.
  std::uint64_t salt = 0;    ///< Of the checksums, so that no sector of another file passes.

  [[nodiscard]] std::string text() const;
  static std::optional<SegmentName> parse(const std::string& text);
};

/// The newer valid copy of each sector in a range.
struct Sectors {
  std::string payload;
  std::vector<std::optional<Commit>> commits;  ///< Empty where both copies are damaged.
  bool copies_differ = false;
};

class Segment {
 public:
  /// Is told what share of a new file has been written, and may wait.
  using Pace = std::function<void(double written)>;

  /// Writes and flushes a file of empty sectors.
  static void format(const fs::path& path, const SegmentName& name, const Pace& pace);

  Segment(const fs::path& folder, const SegmentName& name, int flags);

  [[nodiscard]] const SegmentName& name() const { return name_; }
  [[nodiscard]] std::uint64_t capacity() const { return name_.blocks * kBlockPayload; }
  [[nodiscard]] std::uint64_t end() const { return end_; }

  /// These throw if a call fails where the other copy does not make up for it.
  [[nodiscard]] Sectors read_all() const { return read_sectors(0, sectors()); }
  [[nodiscard]] std::string read(std::uint64_t offset, std::size_t bytes) const;

  /// Replaces each copy that is older than the other or damaged, and flushes. Returns how many were damaged.
  [[nodiscard]] std::size_t mend() const;
  /// Empties the blocks from `offset` on that a commit after `last` has written, and flushes.
  void erase_torn(std::uint64_t offset, Commit last) const;

  /// The next append follows `kept`, which the segment begins with.
  void continue_after(std::string_view kept);
  void append(std::string_view bytes, Commit commit);
  void flush() const { file_.sync_data(); }
  /// Whether its name in `folder` still leads to it.
  [[nodiscard]] bool is_in(const fs::path& folder) const;

 private:
  class Copy;

  [[nodiscard]] std::uint64_t sectors() const { return name_.blocks * kBlockSectors; }
  [[nodiscard]] std::uint64_t offset_of(unsigned half, std::uint64_t sector) const {
    return (half * sectors() + sector) * kSectorBytes;
  }
  [[nodiscard]] Sectors read_sectors(std::uint64_t first, std::uint64_t count) const;
  void write_twice(std::uint64_t first, std::string_view encoded) const;

  SegmentName name_;
  File file_;
  std::uint64_t end_ = 0;
  std::string last_block_;  // The bytes from the start of a block to end_.
};

}  // namespace gracetree::cluster::lone
