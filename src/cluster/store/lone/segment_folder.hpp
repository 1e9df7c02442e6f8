// The files of the lone log. Segments are numbered in order, and the name of one empty file,
// `segments-FIRST-LAST`, says which must exist. So a segment that has been deleted is missed.
//
// A segment is listed there before it takes a record, and is taken off the list before it is removed or
// reused. A commit then changes no file's size or name, and its flush needs no journal of the file system.
#pragma once

#include <deque>

#include "cluster/store/lone/segment.hpp"

namespace gracetree::cluster::lone {

class SegmentFolder {
 public:
  static constexpr std::uint64_t kFullFileBytes = 8 << 20;

  /// Makes a folder with one empty segment.
  static void create(const fs::path& path);

  /// Only reads. Throws Malformed if the list is missing.
  explicit SegmentFolder(fs::path path);

  [[nodiscard]] const fs::path& path() const { return path_; }
  /// The segments that exist, in order.
  [[nodiscard]] const std::deque<SegmentName>& segments() const { return segments_; }
  /// The highest number that should exist and does not, or 0.
  [[nodiscard]] std::uint64_t last_missing() const;
  [[nodiscard]] std::uint64_t bytes() const;

  /// Finishes what the last process to use the folder left undone, and flushes the names.
  void tidy();
  void add(const Segment::Pace& pace = {});
  /// Removes the segments before that one, or gives them new numbers after the last, for reuse.
  void drop_before(std::uint64_t number, std::size_t most_reused);

 private:
  struct Range {
    std::uint64_t first = 0;
    std::uint64_t last = 0;

    [[nodiscard]] std::string text() const;
    static std::optional<Range> parse(const std::string& text);
  };

  void list(Range range);

  fs::path path_;
  Range listed_;
  std::deque<SegmentName> segments_;
  std::vector<std::string> leftovers_;
};

}  // namespace gracetree::cluster::lone
