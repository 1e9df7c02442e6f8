// Keeps the program's code that library threads run from running beside its static destructors.
//
// The gate closes as exit() begins, and that waits up to 1 s for those who are through it. If another thread
// than the first calls exit(), the gate closes later: after the destructors of what was made since
// watch_exit().
// From then on the code runs only for a barrier in this process. Nothing tells an exit that waits for the
// code in another way from one that is only slow, so both are reported and neither opens the gate.
#pragma once

namespace gracetree::host {

// Before the first ExitPass.
void watch_exit() noexcept;
// Does nothing on any other thread. It is needed if another loaded the library, and until then the first
// counts as any other.
void watch_first_thread() noexcept;
bool exit_has_begun() noexcept;
// Whether it began over 2 s ago, and so may be waiting for what the gate holds back.
bool exit_is_slow() noexcept;
// For a thread whose work the gate holds back. Says so on standard error, once, if the exit is slow.
void explain_slow_exit() noexcept;

// One thread's passage, for as long as it lives.
class ExitPass {
 public:
  ExitPass() noexcept;
  ~ExitPass();
  ExitPass(const ExitPass&) = delete;
  ExitPass& operator=(const ExitPass&) = delete;

  // `is_awaited` tells whether a barrier waits for the code, and is called only if the gate had closed.
  bool admits(const auto& is_awaited) const noexcept { return valid_ || is_awaited(); }

 private:
  bool valid_;
};

}  // namespace gracetree::host
