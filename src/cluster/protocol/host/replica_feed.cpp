#include "cluster/protocol/host/replica_feed.hpp"

#include "cluster/protocol/invariant.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

ReplicaFeed::ReplicaFeed(const Config& config, HostDriver& driver, const HostStart& start)
    : config_(config),
      driver_(driver),
      taken_(start.cached.batches > 0 ? start.cached : start.applied),
      applied_(start.applied),
      has_readers_(!config.coordinators.is_one(start.identity.address)),
      uncounted_through_(start.applied.position),
      restore_(start.half_restored || start.cached.batches > 0 ? Restore::kWanted : Restore::kNone),
      cache_(start.cached.batches > 0 ? Cache::kUntried : Cache::kNone),
      stands_by_cache_(start.stands_by_cache),
      disposable_(taken_.batches == 0) {}

void ReplicaFeed::note_other_history() {
  if (stands_by_cache_) judge_cache(CacheVerdict::kLastCopy);
}

void ReplicaFeed::judge_cache(CacheVerdict verdict) {
  if (cache_ == Cache::kUntried) replay_cache();
  const Cache before = cache_;
  if (verdict == CacheVerdict::kConfirmed) {
    if (before == Cache::kUnjudged || before == Cache::kLastCopy) cache_ = Cache::kConfirmed;
    if (before == Cache::kFailedLastCopy) cache_ = Cache::kFailed;
  } else if (before == Cache::kUnjudged) {
    cache_ = verdict == CacheVerdict::kLastCopy ? Cache::kLastCopy : Cache::kNone;
  }
  if (before == Cache::kUnjudged) driver_.cache_judged(verdict);
}

void ReplicaFeed::replay_cache() {
  cache_ = Cache::kUnjudged;
  restore_ = Restore::kRunning;
  driver_.replay_cache();
}

bool ReplicaFeed::would_gain(const LogPoint& checkpoint) const {
  const std::uint64_t least = applied_.batches == 0 ? 0 : applied_.offset + config_.window_bytes;
  return disposable_ && !restoring() && checkpoint.offset > least;
}

bool ReplicaFeed::is_under_cap(const Waiting& next) const {
  if (!has_readers_ || passed_ >= next.reclaimed_through) return true;
  return passed_ >= uncounted_through_ && !next.switches &&
         unpassed_bytes_ + next.retired <= config_.retired_limit;
}

// A coordinator's driver looks past a switch that takes long, for records that the root must act on in time.
std::uint64_t ReplicaFeed::most_unapplied() const {
  const bool looks_ahead = !has_readers_ && applied_.position < switch_at_;
  return std::max(2 * config_.window_bytes, looks_ahead ? config_.checkpoint_bytes : 0);
}

bool ReplicaFeed::can_deliver(const Waiting& next) const {
  return !restoring() && taken_.offset - applied_.offset < most_unapplied() && is_under_cap(next);
}

void ReplicaFeed::reclaim() {
  const Position through = std::min(reclaimable_, has_readers_ ? passed_ : in_hand());
  // A restore waits for the batches that the driver has, and those may be waiting for these frees.
  if (through <= reclaimed_ || (restoring() && unapplied_.empty())) return;
  reclaimed_ = through;
  driver_.reclaim(through);
}

// A checkpoint is written within each `checkpoint_bytes` of the log, so there is one to go on from.
void ReplicaFeed::shed_backlog() {
  const auto is_old = [this](const LogPoint& point) {
    return backlog_.back().point.offset - point.offset > 2 * config_.checkpoint_bytes &&
           point.position <= reclaimable_;
  };
  for (; !backlog_.empty() && is_old(backlog_.front().point); backlog_.pop_front()) {
    taken_ = backlog_.front().point;
    if (restore_ == Restore::kNone) restore_ = Restore::kWanted;
  }
}

void ReplicaFeed::deliver(std::shared_ptr<const Batch> batch, std::uint64_t retired) {
  if (has_readers_ && retired > 0) {
    unpassed_.emplace_back(batch->point.position, retired);
    unpassed_bytes_ += retired;
  }
  disposable_ = false;
  if (unapplied_.empty()) held_since_.reset();
  taken_ = batch->point;
  if (batch->switches_to) switch_at_ = taken_.position;
  unapplied_.push_back(taken_);
  driver_.apply(Delivery(std::move(batch), freed_));
}

void ReplicaFeed::push(const std::shared_ptr<const Batch>& batch) {
  judge_cache(CacheVerdict::kConfirmed);
  freed_ = batch->freed_through;
  reclaimable_ = std::max(reclaimable_, batch->reclaimed_through);
  reclaim();
  Waiting next{{batch->point, batch->frame}, batch->reclaimed_through, 0, batch->switches_to.has_value()};
  for (const Run& run : batch->runs) next.retired += run.load().retired;
  if (backlog_.empty() && can_deliver(next)) {
    deliver(batch, next.retired);
  } else {
    backlog_.push_back(std::move(next));
    // The replica may be unable to go on until it has freed.
    if (!restoring()) driver_.complete(std::min(freed_, in_hand()));
  }
}

void ReplicaFeed::restart_from(const LogPoint& start) {
  backlog_.clear();
  taken_ = start;
  if (restore_ == Restore::kNone) restore_ = Restore::kWanted;
}

std::optional<LogPoint> ReplicaFeed::finish_restore(std::optional<Position> head, Time now) {
  if (applied_.batches < taken_.batches) {
    restore_ = Restore::kWanted;
    return std::nullopt;
  }
  for (; !backlog_.empty() && taken_.batches < applied_.batches; backlog_.pop_front())
    taken_ = backlog_.front().point;
  // Starting again would break up its convoy, so a short stretch of the log is awaited and dropped.
  const bool near =
      taken_.batches < applied_.batches && applied_.offset - taken_.offset <= config_.window_bytes;
  if (near && applied_.position <= head.value_or(applied_.position)) return std::nullopt;
  restore_ = Restore::kNone;
  disposable_ = disposable_ && now - std::exchange(disk_work_at_, kLongAgo) < config_.link_timeout;
  if (taken_ == applied_) return std::nullopt;
  backlog_.clear();
  taken_ = applied_;
  return applied_;
}

std::optional<LogPoint> ReplicaFeed::poll(PollClock& clock, std::optional<Position> head) {
  if (cache_ == Cache::kUntried) replay_cache();
  if (cache_ == Cache::kFailedLastCopy) return std::nullopt;
  if (cache_ == Cache::kFailed) {
    // The newest checkpoint may lie before the cache's end.
    cache_ = Cache::kNone;
    restart_from({});
    clock.wake_by(clock.now() + Duration(1));
    return LogPoint{};
  }
  const bool awaits_count =
      !restoring() && passed_ < uncounted_through_ && !backlog_.empty() && !is_under_cap(backlog_.front());
  if (awaits_count && asked_to_pass_ != uncounted_through_) {
    asked_to_pass_ = uncounted_through_;
    driver_.pass_applied();
  }
  const bool awaits_readers =
      has_readers_ && (std::max(passed_, uncounted_through_) < applied_.position || passed_ < asked_to_pass_);
  // Behind its readers, a replica may run out of heap before it reaches the cap.
  const bool only_waits = awaits_readers && (unapplied_.empty() || passed_ < reclaimable_);
  held_since_ = only_waits ? held_since_.value_or(clock.now()) : std::optional<Time>();
  if (is_held(clock.now())) shed_backlog();
  if (restore_ == Restore::kWanted && unapplied_.empty() && !awaits_readers &&
      clock.every(disk_work_at_, config_.link_timeout)) {
    restore_ = Restore::kRunning;
    driver_.fetch_checkpoint(taken_.position);
  }
  const std::optional<LogPoint> restart =
      restore_ == Restore::kDone ? finish_restore(head, clock.now()) : std::nullopt;
  reclaim();
  for (; !backlog_.empty() && can_deliver(backlog_.front()); backlog_.pop_front())
    deliver(open_batch(backlog_.front().frame), backlog_.front().retired);
  return restart;
}

void ReplicaFeed::applied(Position position) {
  for (; !unapplied_.empty() && unapplied_.front().position <= position; unapplied_.pop_front()) {
    applied_ = unapplied_.front();
    held_since_.reset();
  }
}

Position ReplicaFeed::in_hand() const {
  return unapplied_.empty() ? applied_.position : unapplied_.front().position;
}

void ReplicaFeed::passed(Position position) {
  applied(position);
  passed_ = std::max(passed_, std::min(position, in_hand()));
  for (; !unpassed_.empty() && unpassed_.front().first <= passed_; unpassed_.pop_front())
    unpassed_bytes_ -= unpassed_.front().second;
}

void ReplicaFeed::restored(std::optional<LogPoint> point) {
  if (restore_ != Restore::kRunning) return;
  ensure(!point || cache_ != Cache::kUnjudged, "a cache was replayed that the cluster has not confirmed");
  const Cache failed = cache_ == Cache::kLastCopy ? Cache::kFailedLastCopy : Cache::kFailed;
  if (cache_ != Cache::kNone) cache_ = point ? Cache::kNone : failed;
  restore_ = point ? Restore::kDone : Restore::kWanted;
  if (point) applied_ = *point;
  uncounted_through_ = applied_.position;
}

}  // namespace gracetree::protocol
