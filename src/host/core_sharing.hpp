// When a processor yields its core.
//
// A reader that is preempted inside a section holds every grace period until it runs again, which takes a
// whole scheduler round. So a processor that shares its core gives it up by itself, outside any section,
// before the kernel would take it. If one is preempted all the same, those on its core yield until it has
// run, which takes about a millisecond at most. A processor learns that it shares a core when a yield takes a
// while.
#pragma once

#include "host/tracker.hpp"

namespace gracetree::host {

class CoreSharing {
 public:
  // The processor counts `countdown` down at each safe point, and calls should_yield() when it runs out.
  CoreSharing(Tracker& tracker, ActorId id, std::int64_t& countdown);

  bool crowded() const noexcept { return lone_yields_left_ > 0; }
  // True once for each request that the core's processors yield.
  bool hurried(unsigned core) noexcept {
    const Instant asked = std::max(cores_[core].hurried.load(kAcquire), everyone_.load(kRelaxed));
    return asked > hurry_seen_ && heed(asked, core);
  }
  bool should_yield(unsigned core) noexcept { return hurried(core) || (countdown_ <= 0 && turn_over()); }

  // These are called outside every section.
  void yield() noexcept;
  // Before going busy.
  void arrive() noexcept;
  // A yield for a thread that has only guards, and so no timer.
  void step_aside() noexcept;
  // Forgets that the core is shared.
  void reset() noexcept;

  Duration time_yielded() const noexcept { return yielded_; }

 private:
  bool call_off(Instant asked, unsigned core) noexcept;
  bool heed(Instant asked, unsigned core) noexcept;
  bool turn_over() noexcept;
  bool must_make_way() noexcept;

  const Core* cores_;
  const std::atomic<Instant>& everyone_;
  Instant hurry_seen_{};
  std::int64_t& countdown_;
  Tracker& tracker_;
  ActorId id_;
  Sharing policy_;
  std::int64_t stride_ = 1;  // safe points between looks at the clock
  int lone_yields_left_ = 0;
  bool long_slice_ = false;
  Duration turn_;
  Instant turn_ends_{};
  Instant next_trial_{};
  Instant last_look_{};
  Instant last_arrival_{};
  Duration yielded_{};
};

}  // namespace gracetree::host
