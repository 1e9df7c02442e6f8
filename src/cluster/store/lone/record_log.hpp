// Numbered records, one after another in a folder of segments.
//
// Invariants:
//  1. Both copies of a record are flushed before the next record is written. So a power loss tears at most
//     the last record, and no sector bears a commit more than one past the last whole record.
//  2. The log ends at its last whole record only if every sector after that is valid in one copy. Otherwise
//     a later record may have been confirmed, and the log is refused.
//  3. Nothing is read from a log that takes appends unless it is on the disk in both copies.
//
// A long body that does not fit fills its segment with one record, and goes on in another at the start of the
// next. So the files hold little but bodies, whatever their sizes. A body counts only with all its records.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <map>

#include "cluster/io/thread_pool.hpp"
#include "cluster/store/lone/segment_folder.hpp"

namespace gracetree::cluster::lone {

/// Of a body's first record.
struct Location {
  std::uint64_t segment = 0;  ///< 0 for none.
  std::uint32_t offset = 0;
  std::uint32_t bytes = 0;
};

/// For one thread at a time. After any call but read() has thrown, the log must be opened anew.
class RecordLog {
 public:
  using Visit = std::function<void(Commit, Location, std::string_view body)>;

  /// Shows `visit` each whole body, in order, with its first commit, and changes nothing. Bodies that are
  /// damaged in both copies are left out. Throws Malformed if the last body may be among those.
  RecordLog(const fs::path& path, const Visit& visit);
  ~RecordLog() { spare_due_ = 1; }

  /// Mends what can be mended, and makes the log ready for appends. Returns how many sectors were damaged.
  std::size_t resume();

  [[nodiscard]] Commit last_commit() const { return last_commit_; }
  [[nodiscard]] std::uint64_t bytes_on_disk() const { return folder_.bytes(); }
  /// Empty if the record is damaged in both copies.
  [[nodiscard]] std::optional<std::string> read(Location location);

  /// Makes the next segment, unless there is one.
  void require_spare_segment();
  /// Only a log that nobody relies on yet may take several appends between flushes.
  Location append(std::string_view body);
  void flush();
  /// No record in an earlier segment will be read again. Up to `spare_bytes` of those files are kept for
  /// reuse. Also has the next segment made in good time.
  void keep_from(std::uint64_t segment, std::uint64_t spare_bytes);

 private:
  /// The records of one body that a scan has met so far.
  struct Pieces {
    Commit first = 0;  // 0 if no body is open.
    Location location;
    std::string body;
  };

  /// Returns the offset of the last sector that is damaged in both copies.
  std::optional<std::uint64_t> scan(const SegmentName& name, Pieces& pieces, const Visit& visit);
  [[nodiscard]] const SegmentName& name_of(std::uint64_t segment) const;
  void move_to_next_segment();
  void change_folder_in_background(std::function<void(SegmentFolder&)> change);

  SegmentFolder folder_;
  Commit last_commit_ = 0;
  Commit flushed_ = 0;
  std::map<std::uint64_t, Commit> newest_sectors_;  // By segment, as the log was found.
  Location last_{.segment = 1};
  Location last_body_{.segment = 1};      // The first record of the last whole body,
  Location last_body_end_{.segment = 1};  // and its last.
  bool ends_in_broken_body_ = false;
  std::vector<SegmentName> unmended_;
  std::uint64_t damaged_through_ = 0;  // No segment up to this one is reused.
  std::optional<Segment> active_;
  std::uint64_t prepared_after_ = 0;        // The last segment whose successor has been asked for.
  std::atomic<double> spare_due_{0};        // The share of that successor which should be written by now.
  std::future<SegmentFolder> next_folder_;  // Valid while the background thread has the folder.
  std::optional<ThreadPool> background_;
};

}  // namespace gracetree::cluster::lone
