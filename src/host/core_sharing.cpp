#include "host/core_sharing.hpp"

#include <limits>

namespace gracetree::host {
namespace {

constexpr Duration kTurn = 8ms;
constexpr Duration kSlice = 100ms;
constexpr Duration kLookEvery = 250us;
constexpr Duration kHurryLasts = 3ms;  // a request older than this has done its work, or will be repeated
constexpr std::int64_t kLongestStride = 1 << 16;
constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();
constexpr Duration kLoneYield = 3us;  // a yield that returns sooner gave the core to nobody
constexpr int kLoneYields = 16;       // in a row, before the core counts as the processor's own again

}  // namespace

CoreSharing::CoreSharing(Tracker& tracker, std::int64_t& countdown)
    : cores_(tracker.segment.cores.data()),
      everyone_(tracker.header.hurried),
      countdown_(countdown),
      tracker_(tracker),
      policy_(tracker.options.sharing) {
  countdown_ = kNever;
}

bool CoreSharing::heed(Instant asked) noexcept {
  hurry_seen_ = asked;
  return policy_ != Sharing::never_yield && now() - asked < kHurryLasts;
}

bool CoreSharing::turn_over() noexcept {
  const Instant time = now();
  const Duration gap = time - std::exchange(last_look_, time);
  if (gap < kLookEvery / 2) stride_ = std::min(2 * stride_, kLongestStride);
  if (gap > kLookEvery) stride_ = std::max<std::int64_t>(stride_ * kLookEvery / gap, 1);
  countdown_ = stride_;
  return time - turn_began_ >= kTurn;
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
    shared.hurried.store(now(), kRelaxed);
  }
  return hurried(core);
}

void CoreSharing::yield() noexcept {
  const Instant begin = now();
  // A yield gives up the rest of a slice. Unless all on a core have the same slice, one yield each does not
  // bring a preempted reader to the front, and the shortest slice sets how soon any of them is preempted.
  if (!crowded()) long_slice_ = policy_ == Sharing::yield_long_slice && request_long_slice(kSlice);
  const Instant before = crowded() ? begin : now();
  do {
    sched_yield();
  } while (must_make_way());
  turn_began_ = last_look_ = now();
  yielded_ += turn_began_ - begin;
  if (turn_began_ - before >= kLoneYield) {
    lone_yields_left_ = kLoneYields;
  } else if (--lone_yields_left_ <= 0) {
    reset();
  }
  // Halved, in case sections have grown so long that hurries come before the countdown ever ends.
  if (crowded()) countdown_ = stride_ = (stride_ + 1) / 2;
}

// A short idle spell does not begin a new turn, since the thread has probably kept the core.
void CoreSharing::arrive() noexcept {
  if (!crowded()) return;
  const Instant time = now();
  if (time - std::exchange(last_arrival_, time) >= kTurn) turn_began_ = last_look_ = time;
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
