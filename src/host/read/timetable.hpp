// One core's timetable, by which the busy readers that share the core take turns.
//
// Time is cut into slots. A reader books the run of slots after the last booking, and sleeps until the reader
// before it rings for the first of them, or until its own timer fires a little later. So one reader of the
// core is runnable at a time, and the kernel has no cause to preempt it.
//
// All of this is advice, which no grace period reads. A reader that is paused, blocked or killed costs the
// core some idle time, and holds no other reader past that reader's timer.
#pragma once

#include <algorithm>

#include "host/os/atomics.hpp"
#include "host/os/clock.hpp"

namespace gracetree::host {

class Timetable {
 public:
  using SlotNumber = std::uint64_t;

  static constexpr Duration kSlot = 250us;
  static constexpr Duration kGrace = 1ms;  // from a turn's start to its timer

  struct Turn {
    SlotNumber first = 0;
    SlotNumber end = 0;
    std::uint64_t number = 0;  // counts the core's bookings
  };

  static SlotNumber slot_at(Instant time) noexcept {
    return static_cast<SlotNumber>(time.time_since_epoch() / kSlot);
  }
  static Instant start_of(SlotNumber slot) noexcept {
    return Instant{static_cast<std::int64_t>(slot) * kSlot};
  }

  std::uint64_t bookings() const noexcept { return bookings_.load(kRelaxed); }
  bool booked_from(SlotNumber slot) const noexcept { return booked_.load() > slot; }
  // When a reader that booked now would have its turn.
  Instant free_at(Instant time) const noexcept {
    return attended(time) ? std::max(time, start_of(booked_.load(kRelaxed))) : time;
  }
  // Whether some reader has lately been in its turn. If not, the bookings are those of the departed.
  bool attended(Instant time) const noexcept { return time - attended_.load(kRelaxed) < kAbandonedAfter; }
  void attend(Instant time) noexcept { attended_.store(time, kRelaxed); }
  void abandon() noexcept { attend({}); }

  Turn book(std::uint64_t slots, Instant time) noexcept {
    const SlotNumber present = slot_at(time);
    const bool afresh = !attended(time);
    attend(time);
    SlotNumber last = booked_.load();
    SlotNumber first = 0;
    do {
      first = afresh ? present : std::max(last, present);
    } while (!booked_.compare_exchange_weak(last, first + slots));
    if (first == present) rung_.store(first);
    return {first, first + slots, bookings_.fetch_add(1, kRelaxed)};
  }

  enum class Answer : std::uint8_t { woke, nobody, rung_before };
  // Only the first to ring for a slot wakes anybody, so two readers that both think it their turn become one.
  Answer ring(SlotNumber slot) noexcept {
    if (!raise(rung_, slot)) return Answer::rung_before;
    return futex_signal(bell(slot), kEveryone, channel(slot)) > 0 ? Answer::woke : Answer::nobody;
  }

  void await(SlotNumber slot) noexcept {
    for (std::uint32_t seen = bell(slot); rung_.load() < slot; seen = bell(slot)) {
      if (const Instant deadline = start_of(slot) + kGrace; now() < deadline) {
        futex_wait_until(bell(slot), seen, deadline, channel(slot));
      } else {
        raise(rung_, slot);
      }
    }
  }

 private:
  static constexpr Duration kAbandonedAfter = 100ms;
  static constexpr std::size_t kBells = 256;  // with their channels, one for each slot of two seconds

  Futex& bell(SlotNumber slot) noexcept { return bells_[slot % kBells]; }
  static std::uint32_t channel(SlotNumber slot) noexcept { return 1U << (slot / kBells % 32); }

  Word booked_;  // the first slot that nobody has
  Word rung_;    // the newest slot whose reader may run
  Word bookings_;
  std::atomic<Instant> attended_;
  std::array<Futex, kBells> bells_;
};

// What the threads on one core tell each other. Advice only.
struct alignas(128) CoreRecord {
  std::atomic<std::uint32_t>
      runner;  // 1 more than the busy processor that last ran here and has not left, or 0
  std::atomic<std::uint32_t> late;  // the processor for which the core was last hurried
  std::atomic<Instant> hurried;
  std::atomic<std::uint32_t> booker;     // the processor that last booked a turn
  std::atomic<Instant> crowded_until;    // by busy readers
  std::atomic<Instant> wanted_until;     // by a writer or housekeeper that runs here
  std::atomic<Instant> contended_until;  // by some thread that takes no turns
  Timetable timetable;
};

}  // namespace gracetree::host
