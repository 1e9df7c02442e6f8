// Keeps the program's code that library threads run from running beside its static destructors.
//
// The gate closes as exit() begins, and that waits up to 1 s for those who are through it. If another thread
// than the first calls exit(), the gate closes later: after the destructors of what was made since
// watch_exit().
// An exit that is not over after 2 s may be waiting for that code, so the gate then opens again.
#pragma once

namespace gracetree::host {

// Before the first ExitPass.
void watch_exit() noexcept;
// Does nothing on any other thread. It is needed if another loaded the library, and until then the first
// counts as any other.
void watch_first_thread() noexcept;
bool exit_has_begun() noexcept;

// One thread's passage, for as long as it lives.
class ExitPass {
 public:
  ExitPass() noexcept;
  ~ExitPass();
  ExitPass(const ExitPass&) = delete;
  ExitPass& operator=(const ExitPass&) = delete;

  // False if the gate had closed.
  bool valid() const noexcept { return valid_; }

 private:
  bool valid_;
};

}  // namespace gracetree::host
