// The head, the ledger and the batches of protocol/log/log_store.hpp, in a RecordLog.
//
// Each write is one record. It holds the head, and says which batches and which ledger belong to the log. So
// the last record alone shows whether anything that is still needed was lost with an earlier one.
#pragma once

#include "cluster/protocol/log/store.hpp"
#include "cluster/store/lone/record_log.hpp"

namespace gracetree::cluster::lone {

/// For one thread at a time. After a write or a flush has thrown, the store must be opened anew.
class BatchStore {
 public:
  /// About what the files grow by between two checkpoints of a large replica.
  static constexpr std::uint64_t kMostSpareBytes = 256 << 20;

  /// Only reads. Throws Malformed if the head or the ledger may be lost.
  explicit BatchStore(const fs::path& path);

  /// As RecordLog::resume.
  std::size_t resume() { return log_.resume(); }

  [[nodiscard]] const std::string& head() const { return head_; }
  /// A batch that is lost reads as an empty value.
  [[nodiscard]] std::vector<protocol::Frame> read(const protocol::KeyRange& range);
  [[nodiscard]] std::size_t lost_batches() const;
  [[nodiscard]] std::uint64_t bytes_on_disk() const { return log_.bytes_on_disk(); }

  void require_spare_segment() { log_.require_spare_segment(); }
  /// Does the request's puts and erasure, whatever its condition. They last once flush() has returned.
  void write(const protocol::StoreRequest& request);
  /// Keeps up to `spare_bytes` of trimmed files for reuse.
  void flush(std::uint64_t spare_bytes = kMostSpareBytes);

 private:
  struct Entry;

  void note(const Entry& entry, Commit commit, Location location);

  std::string head_;
  std::string ledger_;
  Commit ledger_commit_ = 0;  // According to the last record.
  Commit ledger_found_ = 0;   // The record that ledger_ is from.
  std::uint64_t ledger_segment_ = UINT64_MAX;
  std::uint64_t erased_ = 0;
  std::deque<Location> batches_;  // From number erased_ + 1.
  RecordLog log_;
};

}  // namespace gracetree::cluster::lone
