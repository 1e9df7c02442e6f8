#include "host/core_sharing.hpp"

#include <limits>

namespace gracetree::host {
namespace {

// A switch of threads empties the caches, so turns are long. They shrink if a round of them would be too
// long.
constexpr Duration kLongestTurn = 4ms;
constexpr Duration kShortestTurn = 500us;
constexpr Duration kLongestRound = 800ms;
constexpr Duration kSlice = 100ms;

constexpr Duration kLookEvery = 100us;
constexpr std::int64_t kLongestStride = 1 << 16;
constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();

// A processor that stays busy this long yields to find out whether it shares its core, but not often.
constexpr Duration kTrialTurn = 300us;
constexpr Duration kTrialEvery = 100ms;
constexpr Duration kLoneYield = 3us;   // a yield that returns sooner gave the core to nobody
constexpr int kLoneYields = 16;        // in a row, before the core counts as the processor's own again
constexpr Duration kHurryLasts = 3ms;  // after that, only a crowded thread yields for it, and only once

}  // namespace

CoreSharing::CoreSharing(Tracker& tracker, ActorId id, std::int64_t& countdown)
    : cores_(tracker.segment.cores.data()),
      everyone_(tracker.header.hurried),
      countdown_(countdown),
      tracker_(tracker),
      id_(id),
      policy_(tracker.options.sharing),
      turn_(kLongestTurn) {
  countdown_ = kNever;
}

// Most late readers were never preempted: an interrupt, a page fault or the hypervisor held them up. So once
// the late reader has run, or has moved to another core, the hurry is called off. True if it was.
bool CoreSharing::call_off(Instant asked, unsigned core) noexcept {
  Core& shared = tracker_.segment.cores[core];
  const Seat& late = tracker_.segment.seats[shared.late_seat.load(kRelaxed)];
  const SeatWord word{late.word.load(kRelaxed)};
  const bool moot = word.vacant() || word.held_by(id_) || late.core.load(kRelaxed) != core;
  return moot && shared.hurried.compare_exchange_strong(asked, Instant{}, kRelaxed);
}

bool CoreSharing::heed(Instant asked, unsigned core) noexcept {
  hurry_seen_ = asked;
  return !call_off(asked, core) && policy_ != Sharing::never_yield &&
         (crowded() || now() - asked < kHurryLasts);
}

// A short idle spell does not begin a new turn, since the thread has probably kept the core.
void CoreSharing::arrive() noexcept {
  if (crowded()) {
    const Instant time = now();
    if (time - std::exchange(last_arrival_, time) >= kShortestTurn) {
      last_look_ = time;
      turn_ends_ = time + turn_;
    }
  } else if (policy_ != Sharing::never_yield) {
    countdown_ = stride_;
    turn_ends_ = Instant::max();  // set at the first look, so that going busy does not read the clock
  }
}

bool CoreSharing::turn_over() noexcept {
  const Instant time = now();
  const Duration gap = time - std::exchange(last_look_, time);
  if (turn_ends_ == Instant::max()) {
    turn_ends_ = std::max(time + kTrialTurn, next_trial_);
  } else if (gap < kLookEvery / 2) {
    stride_ = std::min(2 * stride_, kLongestStride);
  } else if (gap > kLookEvery) {
    stride_ = std::max<std::int64_t>(stride_ * kLookEvery / gap, 1);
  }
  countdown_ = stride_;
  return time >= turn_ends_;
}

// An occupant that last ran on this core is not running now. Its neighbours hurry for it once.
bool CoreSharing::must_make_way() noexcept {
  const unsigned core = tracker_.tree.current_core();
  Seat& home = tracker_.tree.home_seat(core);
  const Sitting sitting{home, SeatWord{home.word.load(kRelaxed)}, home.passed.load()};
  Core& shared = tracker_.segment.cores[core];
  if (!sitting.word.vacant() && home.core.load(kRelaxed) == core &&
      shared.noticed.load(kRelaxed) != sitting.key()) {
    shared.noticed.store(sitting.key(), kRelaxed);
    tracker_.tree.hurry_core_for(home, now());
  }
  if (hurried(core)) return true;
  // One yield each does not always bring the late reader to the front, so they go on for a while.
  const Instant asked = shared.hurried.load(kAcquire);
  return crowded() && last_look_ - asked < kHurryLasts && !call_off(asked, core);
}

void CoreSharing::yield() noexcept {
  const Instant begin = now();
  // A yield gives up the rest of a slice. Unless all on a core have the same slice, one yield each does not
  // bring a preempted reader to the front, and the shortest slice sets how soon any of them is preempted.
  if (!crowded()) long_slice_ = policy_ == Sharing::yield_long_slice && request_long_slice(kSlice);
  const Instant before = now();
  do {
    sched_yield();
    last_look_ = now();
    if (last_look_ - before >= kLoneYield) lone_yields_left_ = kLoneYields + 1;
  } while (must_make_way());
  yielded_ += last_look_ - begin;
  if (--lone_yields_left_ <= 0) {
    reset();
    next_trial_ = last_look_ + kTrialEvery;
    return;
  }
  // With the default slice, a longer turn would be cut short by the kernel.
  const Duration longest = long_slice_ ? kLongestTurn : kShortestTurn;
  const double share = 1.0 * kLongestRound / std::max<Duration>(last_look_ - before, kLongestRound / 2);
  turn_ = std::clamp(std::chrono::duration_cast<Duration>(turn_ * share), kShortestTurn, longest);
  turn_ends_ = last_look_ + turn_;
  // Halved, in case sections have grown so long that hurries come before the countdown ever ends.
  countdown_ = stride_ = (stride_ + 1) / 2;
}

void CoreSharing::step_aside() noexcept {
  const Instant begin = now();
  sched_yield();
  yielded_ += now() - begin;
}

void CoreSharing::reset() noexcept {
  lone_yields_left_ = 0;
  countdown_ = kNever;
  if (std::exchange(long_slice_, false)) drop_long_slice();
}

}  // namespace gracetree::host
