// What the root tells the hosts that write: how much each may have on its way, and what has become of it.
//
// - The credit is one number for all. While records are left waiting it is the best served writer's share of
//   what was committed in about `queue_time`, so the queue takes that long to drain at any capacity.
// - That share is taken over a longer time. One batch may be nearly all one writer's, and every writer would
//   then get the credit of all.
// - A few writers talk to the root directly. The rest go through the tree, and learn everything from batches.
// - A direct writer is told at once what is complete. That needs no commit: claims stay true, and the rule
//   counts only removals that are committed, so it holds even if this root has been replaced.
#pragma once

#include "cluster/protocol/coordinator/root_state.hpp"

namespace gracetree::protocol {

class Writers {
 public:
  explicit Writers(RootState& root) : root_(root) {}

  /// A run or a probe has arrived, and `directly` says whether its origin sent it as a direct writer.
  void note_request(Incarnation origin, bool directly, Time now);
  /// `received` is the last of that session's records that the root has, without a gap.
  void answer(const Probe& probe, Sequence received);
  /// For the next batch. `backlog` says that it leaves runs waiting.
  std::uint64_t next_credit(bool backlog, Time now);
  /// After the ledger has applied the batch, whose commit `took` so long.
  void note_commit(const Batch& batch, Duration took, Time now);
  /// Until the next call, the credit has room to catch up with so much work for each commit.
  void make_room_for(std::uint64_t work) { least_total_credit_ = 4 * work; }
  void note_complete(const LogPoint& complete);
  /// For a healthy position that is ahead of what is complete.
  void note_healthy(Position healthy);
  void note_punctual(const std::optional<Punctual>& punctual);
  /// Whether some writer learns only from batches what is complete.
  [[nodiscard]] bool any_indirect() const { return writers_.size() > direct_; }

 private:
  static constexpr double kHorizonsOfAShare = 4;

  struct Writer {
    Time active_at;
    bool direct = false;
    bool sent_directly = false;     ///< Its last run, so it has had a Grant.
    double lasting_work = 0;        ///< Committed; it fades over kHorizonsOfAShare.
    std::uint64_t untold_work = 0;  ///< Committed since its last Grant.
    Position first_open;            ///< No record before this awaits word of its completion.
    Position last_record;
  };

  [[nodiscard]] Duration horizon() const { return std::max(root_.config.queue_time, 2 * commit_time_); }
  void grant(Incarnation origin, Writer* writer, std::optional<Probed> probed = {});
  void forget_idle(Time now);

  RootState& root_;
  std::map<Incarnation, Writer> writers_;  ///< Those that were active lately.
  std::size_t direct_ = 0;
  LogPoint complete_;
  LogPoint healthy_;
  std::optional<Punctual> punctual_;
  double recent_work_ = 0;  ///< All that was committed; it fades over horizon().
  std::uint64_t credit_ = 0;
  std::uint64_t least_total_credit_ = 0;
  Duration commit_time_{};  ///< Smoothed.
  Time faded_at_ = kLongAgo;
  Time backlog_at_ = kLongAgo;
  Time swept_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
