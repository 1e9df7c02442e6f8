#include "host/read/core_sharing.hpp"

#include <limits>

namespace gracetree::host {
namespace {

struct TurnLimits {
  Duration shortest;
  Duration longest;
  Duration round;

  constexpr Duration among(std::int64_t threads) const {
    return std::clamp(round / threads, shortest, longest);
  }
};

constexpr Duration kSlice = 100ms;
constexpr Duration kUsualSlice = 3ms;

// A switch of threads empties the caches, so turns are long. With the usual slice the kernel would cut them.
constexpr TurnLimits kTurns{.shortest = 500us, .longest = 9ms, .round = 1250ms};
constexpr TurnLimits kUsualSliceTurns{.shortest = 500us, .longest = 500us, .round = 1250ms};
// A thread that does not yield may run for a slice in each round, so these leave it most of the core.
constexpr TurnLimits kShortTurns{.shortest = 40us, .longest = 200us, .round = kSlice / 4};
constexpr TurnLimits kUsualSliceShortTurns{.shortest = 40us, .longest = 200us, .round = kUsualSlice};

constexpr Duration kLookEvery = 100us;
constexpr std::int64_t kLongestStride = 4096;
constexpr Duration kLongestWaitForTick = 30us;

// A processor that stays busy this long yields to find out whether it shares its core, but not often.
constexpr Duration kTrialTurn = 300us;
constexpr Duration kTrialEvery = 100ms;
constexpr Duration kLoneYield = 3us;   // a yield that returns sooner gave the core to nobody
constexpr int kLoneYields = 16;        // in a row, before the core counts as the processor's own again
constexpr Duration kHurryLasts = 3ms;  // after that, each thread yields for it only once

}  // namespace

CoreSharing::CoreSharing(Tracker& tracker, ActorId id, std::int64_t& countdown)
    : cores_(tracker.segment.cores.data()),
      everyone_(tracker.header.hurried),
      countdown_(countdown),
      policy_(tracker.options.sharing),
      id_(id),
      tracker_(tracker),
      turn_(kTurns.longest),
      short_turn_(kShortTurns.longest) {
  countdown_ = std::numeric_limits<std::int64_t>::max();
}

// Most late readers were never preempted: an interrupt, a page fault or the hypervisor held them up. So once
// the late reader has run, or has moved to another core, the hurry is called off. True if it was.
bool CoreSharing::call_off(Instant asked, unsigned core) noexcept {
  Core& shared = tracker_.segment.cores[core];
  const Seat& late = tracker_.segment.tracking.seats[shared.late_seat.load(kRelaxed)];
  const SeatWord word{late.word.load(kRelaxed)};
  const bool moot = word.vacant() || word.held_by(id_) || late.core.load(kRelaxed) != core;
  return moot && shared.hurried.compare_exchange_strong(asked, Instant{}, kRelaxed);
}

bool CoreSharing::heed(Instant asked, unsigned core) noexcept {
  hurry_seen_ = asked;
  if (call_off(asked, core) || policy_ == Sharing::never_yield) return false;
  tracker_.segment.cores[core].answered.store(asked, kRelaxed);
  return crowded() || now() - asked < kHurryLasts;
}

// The clock is first read at a safe point, so that going busy stays cheap.
void CoreSharing::arrive() noexcept {
  if (policy_ != Sharing::never_yield) countdown_ = stride_ = 0;
}

bool CoreSharing::look(unsigned core) noexcept {
  const Instant time = now();
  const Duration gap = time - std::exchange(last_look_, time);
  if (stride_ > 0) {
    // Early in a turn, sections are slow because the caches are cold.
    if (time < next_stop() && time - turn_began_ > kTurns.shortest)
      tracker_.beats.timed(time - gap, time, stride_ * section_);
    section_ = std::max(gap / stride_, Duration{1});
  } else if (gap > kTurns.shortest) {  // after a shorter idle spell the thread has probably kept the core
    turn_began_ = time;
    must_yield_ = displaced_neighbour(core);
  }
  if (time > next_stop()) plan_stops(time);
  must_yield_ = must_yield_ || time >= turn_ends(core);
  if (must_yield_ || stop_is_near()) return true;
  count_down(core);
  return false;
}

Instant CoreSharing::turn_ends(unsigned core) const noexcept {
  if (last_look_ < cores_[core].wanted_until.load(kRelaxed)) return turn_began_ + short_turn_;
  return crowded() ? turn_began_ + turn_ : std::max(turn_began_ + kTrialTurn, next_trial_);
}

void CoreSharing::plan_stops(Instant time) noexcept {
  if (time > tick_) tick_ = ticks_.after(time);
  beat_ = tracker_.beats.after(time);
}

bool CoreSharing::stop_is_near() const noexcept {
  return next_stop() - last_look_ < std::min(Ticks::kEarliest + section_ * 3 / 2, kLongestWaitForTick);
}

// Goes halfway to the stop each time, since sections vary in length.
void CoreSharing::count_down(unsigned core) noexcept {
  const Duration span =
      std::min({kLookEvery, (next_stop() - Ticks::kEarliest - last_look_) / 2, turn_ends(core) - last_look_});
  countdown_ = stride_ = std::clamp<std::int64_t>(span / section_, 1, kLongestStride);
}

void CoreSharing::pause() noexcept {
  if (!must_yield_) {
    yielded_ +=
        beat_.due < tick_ ? tracker_.beats.sit_out(beat_, last_look_) : ticks_.sit_out(tick_, last_look_);
    const bool turn_over = last_look_ > tick_ && crowded() && last_look_ - turn_began_ > turn_ * 3 / 4;
    plan_stops(last_look_);
    must_yield_ = turn_over || must_make_way();
  }
  if (must_yield_) yield();
  countdown_ = stride_ = 0;  // sections may have grown so long that hurries come before a countdown ends
}

// An occupant that last ran on this core is not running now. Its neighbours hurry for it once.
bool CoreSharing::displaced_neighbour(unsigned core) noexcept {
  const std::optional<Sitting> home = tracker_.tree.home_sitting(core);
  Word& noticed = tracker_.segment.cores[core].noticed;
  if (!home || home->word.held_by(id_) || noticed.load(kRelaxed) == home->key()) return false;
  noticed.store(home->key(), kRelaxed);
  tracker_.tree.hurry_core_for(home->seat, last_look_);
  return true;
}

bool CoreSharing::must_make_way() noexcept {
  const unsigned core = tracker_.tree.current_core();
  displaced_neighbour(core);
  if (hurried(core)) return true;
  // One yield each does not always bring the late reader to the front, so they go on for a while.
  const Instant asked = cores_[core].hurried.load(kAcquire);
  return crowded() && last_look_ - asked < kHurryLasts && !call_off(asked, core);
}

// Those who make way go to the back of the line, and would miss a turn. So afterwards the rest yield too,
// until the first of them has the core again. True if this thread is to yield.
bool CoreSharing::keep_order(bool making_way) noexcept {
  std::atomic<Instant>& mark = tracker_.tree.current_core_record().line_moved;
  const Instant moved = mark.load(kRelaxed);
  if (making_way) {
    if (moved == Instant{}) mark.store(mark_seen_ = last_look_, kRelaxed);
    return true;
  }
  if (moved == Instant{}) return false;
  if (std::exchange(mark_seen_, moved) != moved) return true;
  mark.store(Instant{}, kRelaxed);
  return false;
}

void CoreSharing::yield() noexcept {
  const Instant begin = now();
  // Unless all on a core have the same slice, one yield each does not bring a preempted reader to the front.
  if (!crowded() && policy_ == Sharing::yield_long_slice) before_long_slice_ = request_long_slice(kSlice);
  // A yield gives up the slice only if the thread is owed time. After a long turn it may not be, and would
  // then take turn after turn while others wait. It is owed time when it gets the core back.
  bool again = begin - turn_began_ > 2 * kShortTurns.longest;
  std::int64_t threads = 1;
  do {
    threads = std::max(threads, yield_once());
  } while (keep_order(must_make_way()) || std::exchange(again, false));
  yielded_ += last_look_ - begin;
  turn_began_ = last_look_;
  turn_ = (before_long_slice_ ? kTurns : kUsualSliceTurns).among(threads);
  short_turn_ = (before_long_slice_ ? kShortTurns : kUsualSliceShortTurns).among(threads);
  if (--lone_yields_left_ > 0) return;
  reset();
  next_trial_ = last_look_ + kTrialEvery;
}

// Returns about how many processors share the core.
std::int64_t CoreSharing::yield_once() noexcept {
  std::atomic<std::uint32_t>& yields = tracker_.tree.current_core_record().yields;
  const std::uint32_t earlier = yields.fetch_add(1, kRelaxed);
  const Instant before = now();
  sched_yield();
  last_look_ = now();
  if (last_look_ - before >= kLoneYield) lone_yields_left_ = kLoneYields + 1;
  return yields.load(kRelaxed) - earlier;
}

void CoreSharing::step_aside() noexcept {
  const Instant begin = now();
  sched_yield();
  yielded_ += now() - begin;
}

void CoreSharing::reset() noexcept {
  lone_yields_left_ = 0;
  if (const std::optional<Policy> earlier = std::exchange(before_long_slice_, {})) drop_long_slice(*earlier);
}

}  // namespace gracetree::host
