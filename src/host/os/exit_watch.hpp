// Tells an exit that waits for the code which the gate holds back from one that is only slow.
//
// After 2 s, an exit is stuck if the program's other threads are blocked, and the exiting thread is blocked
// too or polls. A thread polls if it goes round a loop and comes back to the same stack and registers.
//
// No such sign tells a wait that another thread or a deadline will end from a wait that only a closure can
// end. So an exit also counts as stuck once it has waited for 15 s in all, or has lasted 90 s. Work is no
// waiting, and nor is a sleep past its first second.
#pragma once

#include <sys/types.h>

#include <array>
#include <optional>

#include "host/os/clock.hpp"
#include "host/os/thread_probe.hpp"

namespace gracetree::host {

inline constexpr Duration kExitIsSlowAfter = 2s;

class ExitWatch {
 public:
  // Watches the caller, which is in exit().
  ExitWatch() noexcept;

  // To be called often, by one thread at a time.
  bool is_stuck(bool children_are_blocked) noexcept;

 private:
  struct Sample {
    Instant time;
    std::uint64_t sleeps = 0;
    Duration cpu_time{};
    std::string io_counts;
    std::string stack;

    bool has_looped_since(const Sample& earlier) const noexcept;
  };

  Sample sample() const;
  bool is_unchanged(const Sample& current, const Sample& earlier) const;
  void look(bool children_are_blocked);
  void count_waiting(const Sample& current);
  bool computes() const;
  void probe(const Sample& current);

  pid_t thread_;
  clockid_t cpu_clock_{};
  std::uintptr_t frame_;
  Instant begun_ = now();

  Sample last_{.time = begun_};
  Instant woke_ = begun_;
  Duration waited_{};
  Instant stuck_until_;

  Sample steady_;  // the first sample with the present stack
  Sample probed_;  // that one, or the sample before the latest probe
  std::array<std::optional<Registers>, 6> registers_{};
  std::size_t depth_ = SIZE_MAX;  // of the stack that is compared, since a probe writes below it
  std::size_t probes_ = 0;
  bool polls_ = false;  // with that stack
};

}  // namespace gracetree::host
