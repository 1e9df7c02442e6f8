#include "host/tree/grace.hpp"

#include <algorithm>

namespace gracetree::host {
namespace {

constexpr Duration kResampleAfter = 4us;  // a guard can end without seeing a number that has just started
constexpr Duration kLateAfter = 100us;
constexpr Duration kLongestGap = 50ms;
constexpr Duration kPollerLateAfter = 1ms;
constexpr unsigned kPlacesAtATime = 16;
constexpr unsigned kPlacesForAWriter = 384;  // in one grace period
constexpr unsigned kEvictedAlone = 24;       // likewise, before the processors are asked to help
constexpr Duration kRollCallOverdue = 250ms;

constexpr Duration kFirstHurryGap = 1ms;
constexpr Duration kLongestHurryGap = 500ms;

constexpr Duration start_gap(Pace pace) { return pace == Pace::expedited ? 25us : 12us; }
// A clump of retirements leaves some starts for the poll that follows it, since the writer may then sleep.
constexpr int start_burst(Pace pace) { return pace == Pace::retiring ? 2 : 4; }
constexpr Duration spin_time(Urgency urgency) { return urgency == Urgency::normal ? 30us : 300us; }

bool take_token(Bucket& bucket, Pace pace, Instant time) {
  const Duration gap = start_gap(pace);
  const Instant full = std::max(bucket.load(kRelaxed), time);
  if (full - time >= start_burst(pace) * gap) return false;
  bucket.store(full + gap, kRelaxed);  // a lost update only lets one more through
  return true;
}

}  // namespace

bool Grace::start_paced(Ticket ticket, Pace pace, Instant time) noexcept {
  Bucket& bucket = pace == Pace::expedited ? header_.expedited_starts : header_.normal_starts;
  const bool started =
      tree_.started() < ticket &&
      (take_token(bucket, pace, time) || (pace == Pace::asked && tree_.completed().next() == ticket)) &&
      tree_.start(ticket);
  cores_.make_room(time);
  return started;
}

bool Grace::can_expedite() noexcept {
  const auto room = [&] { return poll(Ticket{tree_.started().number() - kMaxOpen + 1}); };
  if (room()) return true;
  header_.refused_expedited.fetch_add(1, kRelaxed);
  return false;
}

Ticket Grace::advance(Waiter& waiter, Instant time) noexcept {
  const Tree::Progress top = tree_.progress();
  if (top.completed == top.started) return top.completed;
  if (waiter.open_ != top.completed.next()) {
    waiter.open_ = top.completed.next();
    waiter.sampling_ = {waiter.quiet_until_, kResampleAfter};
    waiter.mending_ = {time + kLateAfter, kLateAfter};
    waiter.places_read_ = waiter.evicted_ = 0;
  }
  if (leaves_the_rest(waiter, time)) return top.completed;
  if (time >= waiter.mending_.due) {
    mend(waiter, time);
  } else if (top.sampled && time >= waiter.sampling_.due) {
    Descent descent{.ticket = *waiter.open_, .only_sampled = true};
    descend(waiter, waiter.sampling_, descent, time);
  } else {
    return top.completed;
  }
  return tree_.completed();
}

// Another process's housekeeper shows by calling the roll.
bool Grace::leaves_the_rest(const Waiter& waiter, Instant time) const noexcept {
  return waiter.limited_ && waiter.places_read_ >= kPlacesForAWriter &&
         (options_.housekeeping || time < header_.next_roll_call.load(kRelaxed) + kRollCallOverdue);
}

void Grace::descend(Waiter& waiter, Waiter::Round& round, Descent& descent, Instant time) noexcept {
  descent.budget = kPlacesAtATime;
  descent.from = round.from;
  descent.run(tree_);
  round.from = descent.from;
  if (!descent.changed) round.due = time + std::exchange(round.gap, std::min(2 * round.gap, kLongestGap));
  waiter.places_read_ += kPlacesAtATime - descent.budget;
  const unsigned before = std::exchange(waiter.evicted_, waiter.evicted_ + descent.evicted);
  if (before < kEvictedAlone && waiter.evicted_ >= kEvictedAlone) tree_.ask_for_samples();
  if (!leaves_the_rest(waiter, time)) return;
  header_.reaping.summon_now(time);
  futex_signal(header_.tracking_call, kEveryone);
}

void Grace::mend(Waiter& waiter, Instant time) noexcept {
  tree_.pass_down(tree_.started());
  bool late = false;
  bool dead = false;
  const auto on_late = [&](const LateReader& reader) {
    hurry(reader, time);
    late = true;
    dead = dead || !roster_.alive(reader.id);
  };
  Descent descent{.ticket = *waiter.open_, .on_late = std::cref(on_late)};  // which allocates nothing
  descend(waiter, waiter.mending_, descent, time);
  if (late)
    header_.reaping.summon(time);  // only a housekeeper adopts, or looks for the other proofs of death
  if (dead) header_.reaping.insist(time);
}

// They notice at a safe point, so nobody is interrupted. Repeats grow rare if it does not help.
void Grace::hurry(const LateReader& late, Instant time) noexcept {
  PlaceRecord& record = late.record;
  if (record.late_key.load(kAcquire) != late.key()) {
    record.late_since.store(time, kRelaxed);
    record.late_key.store(late.key(), kRelease);
  } else if (time < record.next_hurry.load(kRelaxed)) {
    return;
  }
  const Duration age = time - record.late_since.load(kRelaxed);
  record.next_hurry.store(time + std::clamp(2 * age, kFirstHurryGap, kLongestHurryGap), kRelaxed);
  if (cores_.hurry(late.id, record.core.load(kRelaxed), time)) tree_.start(tree_.started().next());
}

bool Grace::poll(Ticket ticket) noexcept {
  if (tree_.completed() >= ticket) return true;
  const Instant time = now();
  start_paced(std::min(ticket, tree_.started().next()), Pace::expedited, time);
  if (poller_taken_.test(kRelaxed) || poller_taken_.test_and_set(kAcquire)) {
    if (time - polled_.load(kRelaxed) < kPollerLateAfter) return false;
    polled_.store(time, kRelaxed);
    Waiter stand_in;  // for a thread that is paused with the poller
    stand_in.open_ = tree_.completed().next();
    if (tree_.started() >= *stand_in.open_) mend(stand_in, time);
    return tree_.completed() >= ticket;
  }
  polled_.store(time, kRelaxed);
  const Ticket completed = advance(poller_, time);
  poller_taken_.clear(kRelease);
  return completed >= ticket;
}

Status Grace::wait(Ticket ticket, Urgency urgency, Duration limit,
                   const std::function<void()>& before_look) noexcept {
  if (tree_.started().next() < ticket) return Status::invalid;
  const bool started = tree_.start(ticket);
  if (before_look) before_look();
  if (tree_.completed() >= ticket) return Status::ok;
  const Instant begin = now();
  Waiter waiter;
  if (started && limit > Waiter::kGuardsReportWithin) waiter.started(begin);
  for (Instant time = begin; advance(waiter, time) < ticket; time = now()) {
    const Duration waited = time - begin;
    if (waited >= limit) {
      if (limit < kLateAfter && !started) mend(waiter, time);  // a caller that only ever waits briefly
      return tree_.completed() >= ticket ? Status::ok : Status::timed_out;
    }
    if (waited < spin_time(urgency)) {
      relax();
    } else if (time < waiter.mending_.due) {
      back_off(waited, limit - waited);
    }
    if (before_look) before_look();
  }
  return Status::ok;
}

}  // namespace gracetree::host
