// When a processor leaves its section for the scheduler's sake.
//
// A reader that is interrupted in a section holds every grace period meanwhile, and one that is preempted
// there holds them for a whole scheduler round. So:
//  - Every processor waits outside its section for each of the kernel's ticks, and for the hypervisor's.
//  - One that shares its core yields it at a tick, with most of its slice unused. If a thread that wakes
//    takes the core in mid-turn, the reader is therefore still first in line afterwards.
//  - If one is passed over all the same, those on its core yield until it has run.
//  - On a core that a writer needs, turns are short, since each yield leaves the writer a slice.
#pragma once

#include "host/read/ticks.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::host {

class CoreSharing {
 public:
  // The processor counts `countdown` down at each safe point, and calls should_pause() when it runs out.
  CoreSharing(Tracker& tracker, ActorId id, std::int64_t& countdown);

  // True once for each request that the core's processors yield.
  bool hurried(unsigned core) noexcept {
    const Instant asked = std::max(cores_[core].hurried.load(kAcquire), everyone_.load(kRelaxed));
    return asked > hurry_seen_ && heed(asked, core);
  }
  bool should_pause(unsigned core) noexcept {
    must_yield_ = hurried(core);
    return must_yield_ || (countdown_ <= 0 && look(core));
  }

  // These are called outside every section.
  void pause() noexcept;
  // Before going busy.
  void arrive() noexcept;
  // A yield for a thread that has only guards, and so no countdown.
  void step_aside() noexcept;
  // Forgets that the core is shared.
  void reset() noexcept;

  Duration time_yielded() const noexcept { return yielded_; }

 private:
  bool crowded() const noexcept { return lone_yields_left_ > 0; }
  bool call_off(Instant asked, unsigned core) noexcept;
  bool heed(Instant asked, unsigned core) noexcept;
  bool look(unsigned core) noexcept;
  Instant turn_ends(unsigned core) const noexcept;
  void plan_stops(Instant time) noexcept;
  Instant next_stop() const noexcept { return std::min(tick_, beat_.due); }
  bool stop_is_near() const noexcept;
  void count_down(unsigned core) noexcept;
  void yield() noexcept;
  std::int64_t yield_once() noexcept;
  bool displaced_neighbour(unsigned core) noexcept;
  bool must_make_way() noexcept;
  bool keep_order(bool making_way) noexcept;

  const Core* cores_;
  const std::atomic<Instant>& everyone_;
  Instant hurry_seen_{};
  std::int64_t& countdown_;
  bool must_yield_ = false;
  std::optional<Policy> before_long_slice_;  // while the thread has that slice
  Sharing policy_;
  ActorId id_;
  Tracker& tracker_;
  std::int64_t stride_ = 0;  // safe points from the last look at the clock to the next; 0 if there was none
  Duration section_ = 10us;  // the usual time between safe points
  Instant last_look_{};
  Ticks ticks_;
  Instant tick_{};
  Beats::Beat beat_;
  int lone_yields_left_ = 0;
  Instant turn_began_{};
  Instant next_trial_{};
  Instant mark_seen_{};  // the last Core::line_moved that this thread set or yielded for
  Duration turn_;
  Duration short_turn_;
  Duration yielded_{};
};

}  // namespace gracetree::host
