#include "host/read/timetable.hpp"

#include <algorithm>
#include <bit>
#include <optional>
#include <tuple>
#include <utility>

namespace gracetree::host {
namespace {

// How far the queue may run from its times before they move.
constexpr Duration kMostEarly = Timetable::kLongestTurn;
constexpr Duration kMostLate = 20ms;
constexpr Duration kPrompt = 200us;  // a sleeper that runs this soon after its timer has found the core free
constexpr int kMostStretch = 4;      // of a sleep, after the timer has fired too early

// On a contended core.
constexpr Duration kLookoutSleep = 10ms;
constexpr Duration kLongestSilence = Timetable::kRound * 5 / 4;  // after which any sleeper moves the queue on
constexpr Duration kSlowestRound =
    4 * Timetable::kRound;  // a longer wait is taken for a pause of the process

}  // namespace

Instant Timetable::free_at(Instant time, const Contention& contention) const noexcept {
  const SlotNumber following = following_.load(kRelaxed);
  const SlotNumber booked = booked_.load(kRelaxed);
  if (contention.at(time)) return time + length_of(booked - following);
  if (!attended(time) || is_woken(booked)) return time;
  return std::max(start_of(booked), time + length_of(booked - following));
}

Timetable::Turn Timetable::book(std::uint64_t slots, Instant time) noexcept {
  const SlotNumber first = booked_.fetch_add(slots);  // then the load of `woken_`; pairs with wake()
  if (is_woken(first)) {
    set_start(first, time);
    attend(time);
  }
  return {first, first + slots, bookings_.fetch_add(1, kRelaxed)};
}

// A lookout's turn includes a multiple of the stride. A queue of any length is two to four strides long.
// A queue that is draining gets no new lookouts, so its last sleeper becomes one when its timer fires.
Duration Timetable::contended_sleep(const Turn& turn, Duration waited, Duration late) const noexcept {
  const std::uint64_t ahead = turn.first - std::min<SlotNumber>(woken_.load(), turn.first);
  const std::uint64_t stride = std::bit_floor(ahead / 2 | 1);
  if ((turn.end - 1) / stride * stride >= turn.first || (waited > 0ns && !booked_from(turn.end)))
    return std::min(kLookoutSleep + kMostStretch * late, kRound);
  const Duration expected = std::max({std::min(length_of(ahead), kRound), turn.last_wait, waited});
  return kLookoutSleep + 2 * std::min(expected, kSlowestRound);
}

void Timetable::await(const Turn& turn, Contention& contention) noexcept {
  const SlotNumber own = turn.first;
  const auto ahead = [&] { return std::max(length_of(own - woken_.load()), 0ns); };
  const Instant booked = now();
  Instant time = booked;
  // The time for which this reader wanted the core, and none of the queue had it, went to a rival.
  const auto count_wait = [&](Instant wanted) {
    const Duration wait = time - std::max(attended_.load(kRelaxed), wanted);
    if (wait > kPrompt) contention.count_wait(wait, time);
  };
  Instant deadline =
      std::clamp(start_of(own), time, time + std::min(ahead() + kMostEarly, 2 * kRound)) + kGrace;
  std::optional<Instant> suspect;  // the last attendance, if that was stale at the last look
  // The bookings of the departed are not worth a wait, or on a contended core only a lookout's.
  if (!contention.at(time)) {
    if (!attended(time)) deadline = time;
  } else if (attended(time)) {
    deadline = time + contended_sleep(turn, 0ns, 0ns);
  } else {
    suspect = attended_.load(kRelaxed);
    deadline = time + kLookoutSleep;
  }
  int stretch = 1;
  for (std::uint32_t seen = futex_of(own); !is_woken(own); seen = futex_of(own), time = now()) {
    const Instant attended = attended_.load(kRelaxed);
    const Instant deserted_at = std::max(attended, booked) + kLongestSilence;  // by every lookout too
    if (const Instant due = std::min(deadline, deserted_at); time < due) {
      futex_wait_until(futex_of(own), seen, due, channel(own));
      continue;
    }
    if (time < deadline) std::tie(suspect, deadline) = std::pair{attended, deserted_at};
    count_wait(deadline);
    if (contention.at(time)) {
      if (std::exchange(suspect, attended) == attended) restart(own, time);
      deadline = time + contended_sleep(turn, time - booked, time - deadline);
      continue;
    }
    // Other programs leave gaps. If every sleeper polled through those, the polling would starve the queue.
    const Duration patience =
        std::clamp(length_of(own - following_.load(kRelaxed)) / 2, kGrace, kAbandonedAfter);
    if (time - attended < patience) {
      deadline = time + std::min(ahead() * stretch, kRound) + kGrace;
      stretch = std::min(2 * stretch, kMostStretch);
      continue;
    }
    // Readers ahead may merely be waiting for the core, as this one has if it woke late. They get a moment.
    const bool again = std::exchange(suspect, attended) == attended;
    if (following_.load(kRelaxed) == own && (again || time - deadline < kPrompt)) {
      attend(time);
      raise(woken_, own);
    } else {
      if (again) restart(own, time);
      deadline = time + kGrace;
    }
  }
  time = now();
  count_wait(booked);
  attend(time);
  if (raise(following_, turn.end) && woken_.load(kRelaxed) == own) keep_near(own, time);
}

Timetable::Answer Timetable::wake(SlotNumber slot, Instant time) noexcept {
  if (!raise(woken_, slot)) return Answer::woken_before;  // then the load of `booked_`; pairs with book()
  if (!booked_from(slot)) return Answer::unbooked;
  if (futex_signal(futex_of(slot), kEveryone, channel(slot)) > 0) return Answer::woke;
  return time < start_of(slot) + kGrace ? Answer::vacant : Answer::overdue;
}

void Timetable::leave(SlotNumber slot, Instant time) noexcept {
  attend(time);
  Answer answer = wake(slot, time);
  while (answer == Answer::vacant) answer = wake(++slot, time);
  if (answer == Answer::unbooked) attend({});
}

void Timetable::keep_near(SlotNumber slot, Instant time) noexcept {
  const Instant start = start_of(slot);
  if (const Instant near = std::clamp(start, time - kMostLate, time + kMostEarly); near != start)
    set_start(slot, near);
}

// Wakes the first sleeper, or else the caller. Stops if another reader wakes a slot meanwhile.
void Timetable::restart(SlotNumber own, Instant time) noexcept {
  attend(time);
  for (SlotNumber slot = woken_.load() + 1; slot <= own; ++slot) {
    set_start(slot, time);
    if (wake(slot, time) != Answer::vacant) return;
  }
}

}  // namespace gracetree::host
