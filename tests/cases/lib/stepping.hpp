// Pausing a child of fork() at a chosen point. The child has one thread, and calls wait_for_tracer() first.
#pragma once

#include <sys/ptrace.h>
#include <sys/syscall.h>

#include "case.hpp"

inline void wait_for_tracer() {
  if (ptrace(PTRACE_TRACEME, 0, 0, 0) != 0) set_up_failed("ptrace");
  raise(SIGSTOP);
}
// False if the child has ended instead.
inline bool stopped(pid_t child) {
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFSTOPPED(status);
}
inline bool step(pid_t child) { return ptrace(PTRACE_SINGLESTEP, child, 0, 0) == 0 && stopped(child); }
template <class Test>
bool step_until(pid_t child, Test test) {
  for (int steps = 0; steps < 2'000'000; ++steps) {
    if (test()) return true;
    if (!step(child)) return false;
  }
  return false;
}
// Leaves the child stopped at the entry of that system call.
inline bool run_to_call(pid_t child, long number) {
  ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESYSGOOD);
  while (ptrace(PTRACE_SYSCALL, child, 0, 0) == 0 && stopped(child)) {
    __ptrace_syscall_info info{};
    ptrace(PTRACE_GET_SYSCALL_INFO, child, sizeof info, &info);
    if (info.op == PTRACE_SYSCALL_INFO_ENTRY && static_cast<long>(info.entry.nr) == number) return true;
  }
  return false;
}
inline void resume(pid_t child) { ptrace(PTRACE_DETACH, child, 0, 0); }

template <class Test>
bool within(std::chrono::milliseconds limit, Test test) {
  for (const long begin = now_us(); now_us() - begin < limit / 1us; usleep(1000)) {
    if (test()) return true;
  }
  return test();
}
