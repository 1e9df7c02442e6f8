// A process keeps its parent's signal settings, umask, limits and timers across exec(). This undoes those
// that would break a command. What the agent starts in turn gets default signal settings from cluster::Child.
#pragma once

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

namespace gracetree::cli {

// Otherwise the next file to be opened, such as a table's segment, would stand in for a closed stream, and
// messages would be written into it. Input and output still fail as closed ones do, and messages are dropped.
inline bool occupy_closed_streams() {
  return std::ranges::all_of(
      std::initializer_list<int>{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}, [](int stream) {
        return fcntl(stream, F_GETFD) >= 0 ||
               open("/dev/null", stream == STDOUT_FILENO ? O_RDONLY : O_WRONLY) == stream;
      });
}

// glibc gives every thread a stack as large as the limit, which is meant for the first thread alone.
inline void use_ordinary_stacks() {
  constexpr rlim_t kStackBytes = 8 << 20;
  if (rlimit limit{}; getrlimit(RLIMIT_STACK, &limit) == 0 && limit.rlim_cur < kStackBytes) {
    limit.rlim_cur = std::min(kStackBytes, limit.rlim_max);
    setrlimit(RLIMIT_STACK, &limit);
  }
  if (pthread_attr_t attributes; pthread_getattr_default_np(&attributes) == 0) {
    pthread_attr_setstacksize(&attributes, kStackBytes);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
  }
}

// For every command, before it starts a thread. False if a closed stream cannot be replaced.
inline bool mend_inherited_settings() {
  std::signal(SIGCHLD, SIG_DFL);  // While it is ignored, the kernel throws away each child's exit status.
  umask(umask(0) & (S_IRWXG | S_IRWXO));  // The owner must be able to use the files that it makes.
  use_ordinary_stacks();
  return occupy_closed_streams();
}

// For a command that runs until it is told to stop. A parent's timer was meant for the parent. A log's reader
// that has gone, or a file that has reached its limit, must fail the write and not end the process.
inline void become_service() {
  for (const auto timer : {ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF}) {
    const itimerval never{};
    setitimer(timer, &never, nullptr);
  }
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

}  // namespace gracetree::cli
