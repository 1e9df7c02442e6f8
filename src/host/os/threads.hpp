// What the kernel says of threads, and how it schedules them.
#pragma once

#include <pthread.h>

#include <csignal>
#include <optional>

#include "host/os/clock.hpp"

namespace gracetree::host {

struct ThreadId {
  int process;
  int thread;

  auto operator<=>(const ThreadId&) const = default;
};

// Names the calling process's pid namespace. 0 if it is unknown.
std::uint64_t own_id_space() noexcept;
// True only if the kernel has no such thread. Wakes nobody.
bool thread_is_gone(ThreadId id) noexcept;

// Makes a mutex for shared memory, which the kernel marks if its holder dies.
void make_robust(pthread_mutex_t& mutex) noexcept;

// Blocks the calling thread's signals for as long as it lives. SIGSYS stays as it was, since a seccomp trap
// that is blocked ends the process.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    sigfillset(&all);
    sigdelset(&all, SIGSYS);
    pthread_sigmask(SIG_BLOCK, &all, &before_);
  }
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }
  SignalsBlocked(const SignalsBlocked&) = delete;
  SignalsBlocked& operator=(const SignalsBlocked&) = delete;

 private:
  sigset_t before_{};
};

// Whether the calling thread has a real-time policy.
bool is_real_time() noexcept;
// How often the kernel has taken the core from the calling thread.
long preemptions() noexcept;
// How often the calling thread has blocked.
long sleeps() noexcept;

// How a thread is scheduled. A slice of 0 is the usual one.
struct Policy {
  bool batch = false;
  Duration slice{};
};
// Gives the calling thread SCHED_BATCH with this slice, and returns what it had. Does nothing if it has both
// already, or a policy other than that and the ordinary one.
std::optional<Policy> request_long_slice(Duration slice) noexcept;
// Does nothing unless the thread has SCHED_BATCH.
void drop_long_slice(Policy earlier = {}) noexcept;
// A new thread has its starter's slice, and a change of policy alone leaves that.
void take_usual_slice() noexcept;
// For a thread that others wait for, and that soon sleeps again. Since Linux 6.12, such a slice lets it take
// a busy core when it wakes, with no larger share of that core. Does nothing unless it has the ordinary
// policy.
void request_short_slice() noexcept;

}  // namespace gracetree::host
