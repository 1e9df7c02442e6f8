// Runs another thread an instruction at a time, as a debugger would.
//
// A pause or a kill that is dealt by the clock nearly always lands where a thread spends its time. Counting
// instructions makes a window of two of them as likely to be hit as any other.
#pragma once

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <optional>

namespace gracetree::audit {

// Waits for a traced thread to stop. Gives the signal that it must then receive, or nothing if it has ended.
inline std::optional<long> await_stop(pid_t thread) {
  int status = 0;
  if (::waitpid(thread, &status, __WALL) < 0 || !WIFSTOPPED(status)) return std::nullopt;
  const int signal = WSTOPSIG(status);
  return signal == SIGTRAP || signal == SIGSTOP ? 0 : signal;
}

inline std::optional<long> step(pid_t thread, long signal) {
  ::ptrace(PTRACE_SINGLESTEP, thread, nullptr, signal);
  return await_stop(thread);
}

}  // namespace gracetree::audit
