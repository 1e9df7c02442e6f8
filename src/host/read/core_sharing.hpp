// When a busy processor leaves its section for the scheduler's sake.
//
// A reader that is preempted in a section holds every grace period until it runs again. So:
//  - With a core of its own, it does nothing but read the clock now and then. It learns of others passively.
//  - If another busy reader has run on its core, they take turns by the core's timetable, and sleep between
//    them. A reader that blocks while it is busy takes none; see SleepHabit.
//  - If other threads keep taking its core, it waits outside its section for each of the kernel's ticks,
//    which is when they take it. It gives up none of its share. Turns there are short; see Contention.
//  - In either case, if a reader is late on its core all the same, it leaves the core free for a moment.
#pragma once

#include "host/read/sleep_habit.hpp"
#include "host/read/ticks.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::host {

class CoreSharing {
 public:
  // The processor counts `countdown` down at each safe point, and calls should_pause() when it runs out.
  CoreSharing(Tracker& tracker, ActorId id, std::int64_t& countdown, bool lent);

  // Sets the countdown again, unless it returns true. pause() must then follow.
  bool should_pause(unsigned core) noexcept { return countdown_ <= 0 && look(core); }
  // Called outside every section of the thread.
  void pause() noexcept;
  // Whether the calling thread must block its signals around a pause.
  static bool blocks_signals() noexcept;
  // In place of pause(), if another processor of the thread is in a section.
  void skip_pause() noexcept;
  // On going busy, and on ceasing to be. Neither waits. The clock is first read at a safe point.
  void arrive() noexcept {
    if (busy_count_ == nullptr) return;
    if (!std::exchange(busy_, true)) ++*busy_count_;
    countdown_ = stride_ = 0;
  }
  void depart() noexcept {
    if (!std::exchange(busy_, false)) return;
    --*busy_count_;
    if (core_ != nullptr) leave_core();
  }
  // Departs, and forgets that the core is shared.
  void reset() noexcept;
  // For a thread that has only guards, and so no countdown. True once for each hurry of its core.
  bool asked_to_step_aside() noexcept { return hurried(tracker_.cores.current()); }
  void step_aside() noexcept;
  // Likewise. The stall detector's probes bring such a thread here several times a second.
  void check_policy() noexcept { check_policy(tracker_.cores.current(), now()); }

  bool has_turn() const noexcept { return timetable_ != nullptr; }
  Duration time_yielded() const noexcept { return yielded_; }

 private:
  enum class Pause : std::uint8_t { turn, tick, nap, offer };

  // True once for each request that the core's other readers make way.
  bool hurried(unsigned core) noexcept {
    return tracker_.cores[core].hurried.load(kAcquire) > hurry_seen_ && heed(tracker_.cores[core]);
  }
  bool heed(const CoreRecord& core) noexcept;
  void check_policy(unsigned core, Instant time) noexcept;
  bool look(unsigned core) noexcept;
  void time_sections(Instant time) noexcept;
  void note_preemption(Instant time) noexcept;
  void show_on(CoreRecord& core) noexcept;
  void withdraw() noexcept;
  void leave_core() noexcept;
  bool turn_is_due() noexcept;
  bool takes_turns() noexcept;
  void give_up_turn(Instant time) noexcept;
  std::optional<Pause> choose_pause(unsigned core) noexcept;
  bool contended() const noexcept { return core_->contention.at(last_look_); }
  bool wanted() const noexcept { return crowded() && last_look_ < core_->wanted_until.load(kRelaxed); }
  bool crowded() const noexcept { return last_look_ < core_->crowded_until.load(kRelaxed); }
  void count_down() noexcept;
  bool keep_turn() noexcept;
  void await_turn() noexcept;

  Tracker& tracker_;
  std::int64_t& countdown_;
  Sharing policy_;
  ActorId id_;
  int* const busy_count_;  // the thread's busy_in_thread, or null if the processor is lent
  bool busy_ = false;
  Pause pause_ = Pause::turn;
  Duration yielded_{};

  CoreRecord* core_ = nullptr;  // where it last looked
  Instant last_look_{};
  std::int64_t stride_ = 0;  // safe points from the last look at the clock to the next; 0 if there was none
  Duration section_ = 10us;  // the usual time between safe points
  Instant running_since_{};
  Instant hurry_seen_{};
  Instant last_offer_{};
  Instant next_policy_check_{};
  bool real_time_ = false;

  bool met_rival_ = false;
  bool idles_briefly_ = false;
  bool reads_briefly_ = false;      // its last busy spell was shorter than a free run
  std::optional<Duration> spell_;   // the time in sections of the present one
  Timetable* timetable_ = nullptr;  // while it has a turn there
  Timetable::Turn turn_;
  const Timetable* last_timetable_ = nullptr;
  Duration last_wait_{};

  SleepHabit habit_;

  Ticks ticks_;
  Instant tick_{};
  long preemptions_ = 0;                // the kernel's count, at the last long gap
  std::array<Instant, 2> preempted_{};  // the last two times, newest first
};

}  // namespace gracetree::host
