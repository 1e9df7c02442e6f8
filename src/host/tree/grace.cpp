#include "host/tree/grace.hpp"

#include <algorithm>

namespace gracetree::host {
namespace {

constexpr Duration kLateAfter = 50us;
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

Grace::Grace(Segment& segment, Tree& tree, const Roster& roster, const Options& options)
    : header_(*segment.header),
      cores_(segment),
      tree_(tree),
      roster_(roster),
      scanners_(tree, *segment.header, options),
      delegate_([this](NodeId subtree) { scanners_.summon(subtree); }),
      checked_(tree.completed()) {}

void Grace::start(Ticket ticket) noexcept {
  if (!tree_.raise_started(ticket)) return;
  step("grace.started");
  tree_.scan(tree_.root(), {.sample = false, .delegate = &delegate_});
}

void Grace::start_paced(Ticket ticket, Pace pace, Instant time) noexcept {
  make_room(time);
  Bucket& bucket = pace == Pace::expedited ? header_.expedited_starts : header_.normal_starts;
  if (tree_.started() < ticket && take_token(bucket, pace, time)) start(ticket);
}

bool Grace::can_expedite() noexcept {
  const auto room = [&](Ticket completed) { return tree_.started() - completed < kMaxOpen; };
  if (room(tree_.completed()) || room(advance(now()))) return true;
  header_.refused_expedited.fetch_add(1, kRelaxed);
  return false;
}

Ticket Grace::scan(Instant time, const Tree::Scan& how) noexcept {
  const Ticket completed = tree_.scan(tree_.root(), how);
  Instant due = next_check_.load(kRelaxed);
  if (time < due || !next_check_.compare_exchange_strong(due, time + kLateAfter, kRelaxed)) return completed;
  const Ticket old = checked_.exchange(tree_.started(), kRelaxed);
  if (completed < old) {
    bool dead = false;
    tree_.for_each_behind(old, [&](const Sitting& late) {
      hurry(late, time);
      dead = dead || !roster_.alive(late.word.occupant());
    });
    header_.reaping.summon(time);  // only a housekeeper adopts, or looks for the second proof of death
    if (dead) header_.reaping.insist(time);
  }
  return completed;
}

// Makes the processors on a late reader's core yield, which gets a preempted reader its core
// back. They notice at a safe point, so nobody is interrupted. Repeats grow rare if it does not help.
void Grace::hurry(const Sitting& late, Instant time) noexcept {
  Seat& seat = late.seat;
  if (seat.late_key.load(kAcquire) != late.key()) {
    seat.late_since.store(time, kRelaxed);
    seat.late_key.store(late.key(), kRelease);
  } else if (time < seat.next_hurry.load(kRelaxed)) {
    return;
  }
  const Instant since = seat.late_since.load(kRelaxed);
  const Duration age = time - since;
  const Duration gap = std::clamp(2 * age, kFirstHurryGap, kLongestHurryGap);
  seat.next_hurry.store(time + gap, kRelaxed);
  if (cores_.hurry(late.word.occupant(), seat.core.load(kRelaxed), time)) start(tree_.started().next());
}

bool Grace::poll(Ticket ticket) noexcept {
  if (tree_.completed() >= ticket) return true;
  const Instant time = now();
  start_paced(std::min(ticket, tree_.started().next()), Pace::expedited, time);
  return advance(time) >= ticket;
}

Status Grace::wait(Ticket ticket, Urgency urgency, Duration limit) noexcept {
  if (tree_.started().next() < ticket) return Status::invalid;
  start(ticket);
  const Instant begin = now();
  for (Instant time = begin; advance(time) < ticket; time = now()) {
    const Duration waited = time - begin;
    if (waited >= limit) return Status::timed_out;
    if (waited < spin_time(urgency)) {
      relax();
    } else {
      back_off(waited, limit - waited);
    }
  }
  return Status::ok;
}

}  // namespace gracetree::host
