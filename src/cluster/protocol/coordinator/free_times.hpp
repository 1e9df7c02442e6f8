// How long records wait to be freed, as one root sees it. For the status only: it decides nothing.
#pragma once

#include <algorithm>
#include <bit>
#include <deque>
#include <utility>

#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::protocol {

class FreeTimes {
 public:
  /// Records that wait already are aged from now, and left out of the histogram.
  FreeTimes(const Ledger& ledger, Time now) : records_(ledger.records()) { note_batch(ledger, now); }

  /// After the ledger has applied a committed batch.
  void note_batch(const Ledger& ledger, Time now) {
    for (; !open_.empty() && open_.front().last <= ledger.freed_through(); open_.pop_front()) {
      const std::chrono::nanoseconds waited = now - open_.front().committed_at;
      const std::size_t bucket = std::bit_width(static_cast<std::uint64_t>(waited.count()));
      buckets_[std::min(bucket, buckets_.size() - 1)] += open_.front().records;
    }
    if (ledger.last_record() <= (open_.empty() ? ledger.freed_through() : open_.back().last)) return;
    if (open_.size() < kMaxOpen) open_.push_back({.committed_at = now});
    open_.back().last = ledger.last_record();
    open_.back().records += ledger.records() - std::exchange(records_, ledger.records());
  }

  void describe(ClusterStatus& status, Time now) const {
    status.oldest_open_for = open_.empty() ? Duration{} : now - open_.front().committed_at;
    status.latency_buckets = buckets_;
  }

 private:
  /// Behind a long stall, later batches share the last entry, and so seem older than they are.
  static constexpr std::size_t kMaxOpen = 1 << 16;

  struct Open {
    Position last;
    std::uint64_t records = 0;
    Time committed_at;
  };

  std::deque<Open> open_;
  std::uint64_t records_;
  decltype(ClusterStatus::latency_buckets) buckets_{};
};

}  // namespace gracetree::protocol
