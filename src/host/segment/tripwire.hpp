// A tripwire: blocks that are allocated past a file's end. No copy of the file takes them along, and whatever
// sets the file's length drops them.
#pragma once

#include "host/segment/file.hpp"

namespace gracetree::host {

class Tripwire {
 public:
  static constexpr std::size_t kBytes = 128 << 10;
  static constexpr std::size_t kPieces = 8;

  Tripwire(const SegmentFile& file, std::size_t offset) : file_(file), offset_(offset) {}

  // False past the limit on file sizes, and on a file system that may drop such blocks by itself.
  bool is_possible(const std::filesystem::path& path) const;
  // These two need a tripwire that is possible. False if there is no room.
  bool make() const noexcept;
  // Testing a piece of the tripwire makes that piece again. So each `test` has the next number, in case the
  // last tester was killed before it could record what it had found. Any other growth of the file meanwhile
  // gives a false yes.
  bool is_missing(const std::filesystem::path& path, std::uint64_t test) const;

 private:
  const SegmentFile& file_;
  std::size_t offset_;
};

}  // namespace gracetree::host
