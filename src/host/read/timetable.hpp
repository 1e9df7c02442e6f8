// One core's timetable, by which the busy readers that share the core take turns.
//
// It is a queue of slots. A reader books the run of slots after the last booking, and sleeps until the reader
// before it wakes the first of them. So one reader of the core is runnable at a time, and the kernel has
// no cause to preempt it.
//
// Each slot also has a time, at which a turn is due to end and a sleeper looks at the queue. Small delays are
// made up by shorter or longer turns. Past those the times move with the queue, so a turn is never further
// off than the bookings before it, and a queue that other programs slow down starts no reader early. A
// sleeper moves the queue on only if no reader has lately been seen in its turn.
//
// On a contended core the times say little, and each sleeper that its timer wakes is one more thread that
// waits for the core. There only a few sleepers, the lookouts, watch the queue. The rest sleep until woken,
// for twice as long as they expect to wait, or until the queue has been silent for over a round.
//
// All of this is advice, which no grace period reads. A reader that is paused, blocked or killed costs the
// core some idle time, and holds no other reader much past that reader's timer.
#pragma once

#include <array>

#include "host/os/atomics.hpp"
#include "host/os/clock.hpp"
#include "host/read/contention.hpp"

namespace gracetree::host {

class Timetable {
 public:
  using SlotNumber = std::uint64_t;

  static constexpr Duration kSlot = 250us;
  static constexpr Duration kGrace = 1ms;  // from a turn's start to its timer
  static constexpr Duration kRound = 1200ms;
  static constexpr Duration kLongestTurn = 9ms;

  struct Turn {
    SlotNumber first = 0;
    SlotNumber end = 0;
    std::uint64_t number = 0;  // counts the core's bookings
    Duration last_wait{};      // of its reader, for the turn before
  };

  Instant start_of(SlotNumber slot) const noexcept { return origin_.load(kRelaxed) + length_of(slot); }
  std::uint64_t bookings() const noexcept { return bookings_.load(kRelaxed); }
  bool booked_from(SlotNumber slot) const noexcept { return booked_.load() > slot; }
  bool is_woken(SlotNumber slot) const noexcept { return woken_.load() >= slot; }
  // When a reader that booked now would have its turn.
  Instant free_at(Instant time, const Contention& contention) const noexcept;
  // Whether some reader has lately been in its turn. If not, the bookings are those of the departed.
  bool attended(Instant time) const noexcept { return time - attended_.load(kRelaxed) < kAbandonedAfter; }
  void attend(Instant time) noexcept { attended_.store(time, kRelaxed); }

  Turn book(std::uint64_t slots, Instant time) noexcept;
  // Sleeps until the turn begins, and counts the wait for the core that follows.
  void await(const Turn& turn, Contention& contention) noexcept;
  // How long the turn's reader sleeps at a time on a contended core. It has `waited` since it booked, and
  // ran `late` after its last timer.
  Duration contended_sleep(const Turn& turn, Duration waited, Duration late) const noexcept;

  enum class Answer : std::uint8_t {
    woke,
    woken_before,
    unbooked,  // whoever books next need not wait
    overdue,   // no sleeper answered, but its timer may have woken it
    vacant,    // the slot's reader is stopped or dead, or the slot is not the first of a turn
  };
  // Only the first call for a slot wakes anybody, so two readers that both think it their turn become one.
  Answer wake(SlotNumber slot, Instant time) noexcept;
  // For a reader that gives up its turn, which was to end before `slot`.
  void leave(SlotNumber slot, Instant time) noexcept;

 private:
  static constexpr Duration kAbandonedAfter = 100ms;
  static constexpr std::size_t kFutexes = 256;  // with their channels, one for each slot of two seconds

  static Duration length_of(std::uint64_t slots) noexcept { return static_cast<std::int64_t>(slots) * kSlot; }
  Futex& futex_of(SlotNumber slot) noexcept { return futexes_[slot % kFutexes]; }
  static std::uint32_t channel(SlotNumber slot) noexcept { return 1U << (slot / kFutexes % 32); }

  void set_start(SlotNumber slot, Instant time) noexcept { origin_.store(time - length_of(slot), kRelaxed); }
  void keep_near(SlotNumber slot, Instant time) noexcept;
  void restart(SlotNumber own, Instant time) noexcept;

  Word bookings_;
  std::array<Futex, kFutexes> futexes_;

  Word booked_;                  // the first slot that nobody has
  Word woken_;                   // the newest slot whose reader may run
  Word following_;               // the first slot after the newest turn that has begun
  std::atomic<Instant> origin_;  // the time of slot 0
  std::atomic<Instant> attended_;
};

// What the threads on one core tell each other. Advice only.
struct alignas(128) CoreRecord {
  std::atomic<std::uint32_t>
      runner;  // 1 more than the busy processor that last ran here and has not left, or 0
  std::atomic<std::uint32_t> late;  // the processor for which the core was last hurried
  std::atomic<Instant> hurried;
  std::atomic<std::uint32_t> booker;           // the processor that last booked a turn
  std::atomic<std::uint32_t> real_time_until;  // in seconds; see Shelter
  std::atomic<Instant> crowded_until;          // by busy readers
  std::atomic<Instant> wanted_until;           // by a writer or housekeeper that runs here
  Contention contention;
  Timetable timetable;
};

}  // namespace gracetree::host
