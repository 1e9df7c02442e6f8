// Hands the log to the driver's replica at its own pace, and has checkpoints fetched.
//
// Fetching a large checkpoint can take longer than the store keeps the log. So the host goes on receiving
// batches meanwhile, and they wait here until it is known where the checkpoint ends.
//
// News of frees overtakes that backlog. Otherwise a replica that has fallen behind would need new memory for
// all that it applies, which is slower than reusing it, and so would fall further behind.
//
// The root's cap counts only what follows a batch's `reclaimed_through`. A host that has not passed that far
// keeps the cap by itself: it stops applying, and once the backlog is too long it drops that for a
// checkpoint.
#pragma once

#include "cluster/protocol/host/host.hpp"
#include "cluster/protocol/log/log_cache.hpp"
#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

class ReplicaFeed {
 public:
  ReplicaFeed(const Config& config, HostDriver& driver, const HostStart& start);

  /// Takes the next batch of the log.
  void push(const std::shared_ptr<const Batch>& batch);
  /// Gives up the replica. The next batch will follow `start`.
  void restart_from(const LogPoint& start);
  /// Returns a point if the log has to start again there, because a checkpoint is far ahead of all that came,
  /// or the cache has failed. `head` is where the parent's log ends, if there is a parent.
  std::optional<LogPoint> poll(PollClock& clock, std::optional<Position> head);

  /// Whether the log that it follows ends at a cached point that the cluster has yet to judge, or whose
  /// replay has just failed.
  [[nodiscard]] bool doubts_cache() const {
    return cache_ == Cache::kUntried || cache_ == Cache::kUnjudged || cache_ == Cache::kFailed;
  }
  /// The driver hears only the first verdict. After kTooOld or kForeign, restart_from() must follow.
  void judge_cache(CacheVerdict verdict);
  /// The log does not extend the point that the host follows it from. Ends the doubt if the host stands by
  /// its cache.
  void note_other_history();

  void applied(Position position);
  void passed(Position position);
  void restored(std::optional<LogPoint> point);

  [[nodiscard]] const LogPoint& applied() const { return applied_; }
  [[nodiscard]] Position passed() const { return passed_; }
  [[nodiscard]] bool applying() const { return !unapplied_.empty(); }
  [[nodiscard]] bool restoring() const { return restore_ != Restore::kNone; }
  /// Whether it has stopped applying until its own readers move.
  [[nodiscard]] bool is_held(Time now) const {
    return held_since_ && now - *held_since_ > config_.unavailable_after &&
           !(backlog_.empty() && unapplied_.empty());
  }
  /// Whether restoring this checkpoint would be quicker than applying the log up to it.
  [[nodiscard]] bool would_gain(const LogPoint& checkpoint) const;
  /// The offset at which it can take no more. A replica that is whole has room for all the untrimmed log,
  /// whose end may bring the frees that the replica is waiting for.
  [[nodiscard]] std::uint64_t room_end() const {
    return taken_.offset + std::max(config_.backlog_bytes, restoring() ? 0 : config_.log_limit / 4 * 5);
  }

 private:
  /// The end of the batch that the replica is applying, or else of the last.
  [[nodiscard]] Position in_hand() const;

  enum class Restore : std::uint8_t { kNone, kWanted, kRunning, kDone };
  enum class Cache : std::uint8_t {
    kNone,
    kUntried,
    kUnjudged,
    kConfirmed,
    kFailed,
    kLastCopy,
    kFailedLastCopy,  ///< No checkpoint takes its place until the log extends it.
  };

  struct Waiting : LogCache::Entry {
    Position reclaimed_through;
    std::uint64_t retired = 0;
    bool switches = false;
  };

  [[nodiscard]] std::uint64_t most_unapplied() const;
  [[nodiscard]] bool can_deliver(const Waiting& next) const;
  [[nodiscard]] bool is_under_cap(const Waiting& next) const;
  void reclaim();
  void shed_backlog();
  void replay_cache();
  void deliver(std::shared_ptr<const Batch> batch, std::uint64_t retired);
  std::optional<LogPoint> finish_restore(std::optional<Position> head, Time now);

  const Config& config_;
  HostDriver& driver_;

  LogPoint taken_;  ///< The backlog follows this.
  std::deque<Waiting> backlog_;
  std::deque<LogPoint> unapplied_;  ///< Batches that the driver has.
  LogPoint applied_;
  Position passed_;
  Position switch_at_;    ///< Of the last switch that the driver was given.
  Position freed_;        ///< By the newest batch, which may still be in the backlog.
  Position reclaimable_;  ///< The same.
  Position reclaimed_;    ///< What the driver has been told.
  const bool has_readers_;
  /// What the replica retired through this is not known, and is not in `unpassed_`.
  Position uncounted_through_;
  Position asked_to_pass_;  ///< What that was at the last HostDriver::pass_applied.
  std::deque<std::pair<Position, std::uint64_t>> unpassed_;  ///< Delivered batches' ends and retired bytes.
  std::uint64_t unpassed_bytes_ = 0;
  std::optional<Time> held_since_;  ///< Since when the replica has only waited for its readers.

  Restore restore_;
  Cache cache_;  ///< kNone once its replay is over.
  const bool stands_by_cache_;
  Time disk_work_at_ = kLongAgo;
  bool disposable_;  ///< The replica is empty, or holds only a checkpoint that was quick to restore.
};

}  // namespace gracetree::protocol
