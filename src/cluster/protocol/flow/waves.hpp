// The batches that are committed and not yet complete, and how long each stage of the recent ones took.
#pragma once

#include <deque>

#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/poll_clock.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

class Waves {
 public:
  /// Records that wait already are aged from now, and left out of the times.
  Waves(const Ledger& ledger, Time now);

  /// After the ledger has applied a batch, whose oldest run reached the root at `queued_at`.
  void note_commit(const Ledger& ledger, Time queued_at, Time started_at, Time now);
  /// `last` is the member that passed last. Returns the end of the last batch that this completes, if any.
  std::optional<LogPoint> note_complete(Position complete, const Progress& progress, Incarnation last,
                                        Time now);

  /// How many open batches end after `passed`, up to `limit`.
  [[nodiscard]] std::size_t count_after(Position passed, std::size_t limit) const;
  /// When the first of those batches was committed.
  [[nodiscard]] std::optional<Time> first_commit_after(Position passed) const;
  /// The member that most often passed last, lately.
  [[nodiscard]] Incarnation usually_last(Time now) const;
  void describe(ClusterStatus& status, Time now) const;

 private:
  struct Open {
    LogPoint point;
    bool has_records = false;
    std::uint64_t changes = 0;
    Time queued_at, started_at, committed_at;
  };
  /// The waves that completed in one second.
  struct Second {
    Time since;
    std::int64_t waves = 0;
    StageTimes sum, worst;
    std::map<Incarnation, unsigned> last;
  };

  void record(const Open& wave, const Progress& progress, Incarnation last, Time now);

  std::deque<Open> open_;
  std::deque<Second> seconds_;
  std::uint64_t records_;
  Position last_record_;
  decltype(ClusterStatus::latency_buckets) buckets_{};
};

}  // namespace gracetree::protocol
