// The most recent batches, as the frames that children are sent.
#pragma once

#include <deque>

#include "cluster/protocol/invariant.hpp"
#include "cluster/protocol/log/batch.hpp"

namespace gracetree::protocol {

class LogCache {
 public:
  struct Entry {
    LogPoint point;
    Frame frame;
  };

  LogCache(const LogPoint& start, std::uint64_t capacity) : base_(start), capacity_(capacity) {}

  /// The point before the oldest batch held.
  [[nodiscard]] const LogPoint& base() const { return base_; }
  [[nodiscard]] const LogPoint& head() const { return entries_.empty() ? base_ : entries_.back().point; }
  /// Whether the first `batches` batches end between base() and head().
  [[nodiscard]] bool reaches(std::uint64_t batches) const {
    return batches >= base_.batches && batches <= head().batches;
  }
  /// Whether relays too are likely to hold the log from this offset on.
  [[nodiscard]] bool is_recent(std::uint64_t offset) const { return offset + capacity_ / 2 >= head().offset; }
  /// Where they end.
  [[nodiscard]] const LogPoint& point(std::uint64_t batches) const {
    return batches == base_.batches ? base_ : after(batches - 1).point;
  }
  /// The batch that follows them, which must exist.
  [[nodiscard]] const Entry& after(std::uint64_t batches) const { return entries_[batches - base_.batches]; }

  void append(const Batch& batch) {
    ensure(batch.previous == head(), "a batch extends the log that it is added to");
    entries_.push_back({batch.point, batch.frame});
    while (entries_.size() > 1 && head().offset - base_.offset > capacity_) {
      base_ = entries_.front().point;
      entries_.pop_front();
    }
  }

 private:
  LogPoint base_;
  std::uint64_t capacity_;
  std::deque<Entry> entries_;
};

}  // namespace gracetree::protocol
