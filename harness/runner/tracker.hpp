// The seam between the runner and a grace period tracker.
//
// Every tracker uses the same table and heap, and the runner makes the swap. A tracker decides when the old
// version may go, and then calls Worker::free(). The read side is compiled into the loop of read sections
// through InlinedThread; all else goes through virtual calls.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "gracetree/processor.hpp"
#include "harness/runner/lookups.hpp"
#include "harness/runner/worker.hpp"

namespace gracetree::workload {

// One thread's registration. That thread makes, uses and destroys it. It starts idle, and is idle at its end.
class TrackedThread {
 public:
  TrackedThread() = default;
  TrackedThread(const TrackedThread&) = delete;
  TrackedThread& operator=(const TrackedThread&) = delete;
  virtual ~TrackedThread() = default;

  virtual void busy() = 0;
  virtual void idle() = 0;
  // Both are called on an idle thread, and leave it so.
  virtual void offline() {}
  virtual void online() {}

  // On a busy thread. end_section() includes the safe point, and any yielding.
  virtual void begin_section() = 0;
  virtual void end_section() = 0;
  virtual void read(Lookups& lookups, std::uint32_t sections) = 0;
  // A tracker whose readers only report safe points may fetch what it needs a little before.
  virtual void prepare_to_end() const = 0;
  // end_section() for each of a thread's registrations, which are all of this one's type.
  virtual void end_sections(std::span<TrackedThread* const> mates) = 0;

  // A writer's section, on an idle thread.
  virtual void enter() {
    busy();
    begin_section();
  }
  virtual void leave() {
    end_section();
    idle();
  }

  // In a signal handler: runs `body` under protection. Needed with Traits::interrupts.
  virtual void interrupt(const std::function<void()>& body) { body(); }

  // Takes over the free of a version, inside the section in which this thread unlinked it. Busy readers call
  // it too, when a phase has them replace rules. Not called with Traits::frees_in_domain.
  virtual void retire(const Retired& retired) = 0;
  // One bounded step toward this thread's frees, outside its sections. Returns how many still wait for
  // further calls: 0 for a tracker that frees on threads of its own.
  virtual std::size_t collect() { return 0; }
  // After the run, when every thread is idle: completes this thread's frees.
  virtual void drain() {
    while (collect() > 0) spin_hint();
  }

  // The time spent in the read side's slow paths since the last call, yielding apart.
  virtual Duration take_slow_path_time() { return {}; }
  // All the time so far for which safe points have held the thread, in yields and waits for its turn.
  virtual Duration time_held() const { return {}; }
  // The thread's processor in the domain, if the tracker has made one.
  virtual Processor* processor() { return nullptr; }
};

// `Derived` must be final, so that its begin_section() and end_section() are inlined here.
template <class Derived, class Base = TrackedThread>
class InlinedThread : public Base {
 public:
  using Base::Base;

  void read(Lookups& lookups, std::uint32_t sections) final {
    static_assert(std::is_final_v<Derived>);
    auto& self = static_cast<Derived&>(*this);
    lookups.draw();
    for (std::uint32_t left = sections; left-- > 0;) {
      self.begin_section();
      lookups.run();
      if constexpr (requires { self.prefetch_safe_point(); }) {
        prepare_to_end();
        if (left > 0) lookups.draw();
        self.end_section();
      } else {
        self.end_section();
        if (left > 0) lookups.draw();
      }
    }
  }

  void prepare_to_end() const final {
    const auto& self = static_cast<const Derived&>(*this);
    if constexpr (requires { self.prefetch_safe_point(); }) self.prefetch_safe_point();
  }
  void end_sections(std::span<TrackedThread* const> mates) final {
    for (TrackedThread* const mate : mates) static_cast<Derived*>(mate)->end_section();
  }
};

// One process's part of a tracker. It is made on the housekeeping cores, which any threads that it starts
// inherit, and their CPU time is charged to it. It is destroyed after its TrackedThreads, and must by then
// have completed every free.
class Tracker {
 public:
  enum class Role : std::uint8_t { kReader, kWriter };
  struct Identity {
    std::string name;
    std::uint32_t index = 0;  // processors first, then writers: below Plan::processors + Plan::writers
    Role role = Role::kReader;
  };

  virtual ~Tracker() = default;

  virtual std::unique_ptr<TrackedThread> attach(const Identity& identity) = 0;
  // Waits for a grace period. The calling thread is not attached.
  virtual void synchronize() = 0;
};

struct Traits {
  // Readers and writers must be threads of one process.
  bool one_process = false;
  // A thread can register only once, however many processors it carries.
  bool knows_only_threads = false;
  bool interrupts = false;
  // It is the domain's own tracker, so it takes every fault and expedited requests, and makes reports.
  bool native = false;
  // Old versions are retired by the swap itself, not through TrackedThread::retire().
  bool frees_in_domain = false;
  // A planted bug: a change of match is made as two changes.
  bool splits_changes = false;
};

struct TrackerType {
  std::string name;
  Traits traits;
  std::function<std::unique_ptr<Tracker>(const Worker&)> make;
};

// A static one of these adds a tracker to the program. `gracetree` itself is always there.
class TrackerRegistration {
 public:
  explicit TrackerRegistration(TrackerType type);
};

// Throws BadWorkload for an unknown name.
const TrackerType& find_tracker(std::string_view name);
std::vector<std::string> tracker_names();

// Estimates the time that a frequent, short step takes, by timing one of its thread's calls in 127.
class SampledTimer {
 public:
  // `excluded` gives a running total of time that is not to count.
  template <class Step, class Excluded>
  void run(Step step, Excluded excluded) {
    if (++calls_ % kPeriod != 0) return step();
    const Duration excluded_before = excluded();
    const Time first = Clock::now();
    const Time before = Clock::now();
    step();
    const Duration taken = Clock::now() - before - (before - first) - (excluded() - excluded_before);
    // Anything longer was preempted, and was not using the core.
    total_ += kPeriod * std::clamp<Duration>(taken, Duration::zero(), std::chrono::microseconds(50));
  }
  template <class Step>
  void run(Step step) {
    run(step, Duration::zero);
  }

  Duration take() { return std::exchange(total_, {}); }

 private:
  static constexpr std::uint32_t kPeriod = 127;  // prime, since steps come in pairs and in rounds

  static inline thread_local std::uint32_t calls_ = 0;
  Duration total_{};
};

}  // namespace gracetree::workload
