// Two traces that each opening of a domain leaves on its file, by which a bad restore is known; see
// copies.cpp.
#pragma once

#include "host/segment/file.hpp"

namespace gracetree::host {

// Two backups that were made at rest, after the same opening, have the same contents.
struct Opening {
  DomainId domain;
  std::uint64_t number = 0;

  bool operator==(const Opening&) const = default;
};

// Each handle locks a byte that names its opening. A restore does not change the locks, so they show a handle
// that the file's bytes know nothing of. Both calls throw Error.
void lock_opening(const SegmentFile& file, const Opening& opening);
bool has_unknown_handle(const SegmentFile& file, const Opening& latest);

// A few words, scattered over a range that is otherwise a hole. The opening picks their value and their
// places. A copy that skips zeros leaves the flecks of what lay beneath it, unless each shares a block with a
// new one.
class Flecks {
 public:
  Flecks(const SegmentFile& file, std::size_t offset, std::size_t bytes)
      : file_(file), offset_(offset), bytes_(bytes) {}

  // False if the file system cannot make a hole.
  bool erase() const noexcept { return file_.make_hole(offset_, bytes_); }
  // Leaves out those for which the file system has no room.
  void scatter(const Opening& opening) const noexcept;
  // Of how many openings they are, up to 2.
  unsigned count_openings(const std::filesystem::path& path) const;
  // Writes a word that is no fleck into the first hole. False if it cannot.
  bool leave_closing_mark() const noexcept;
  bool has_closing_mark(const std::filesystem::path& path) const;

 private:
  // Asks about each word that is not 0, in order.
  template <class Test>
  bool any_word(const std::filesystem::path& path, Test test) const;

  const SegmentFile& file_;
  std::size_t offset_;
  std::size_t bytes_;
};

}  // namespace gracetree::host
