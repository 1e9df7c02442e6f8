#include "host/os/threads.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

namespace gracetree::host {
namespace {

// The kernel's struct sched_attr, which glibc does not declare.
struct Scheduling {
  std::uint32_t size = sizeof(Scheduling);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime = 0;
  std::uint64_t deadline = 0;
  std::uint64_t period = 0;
};

std::optional<Scheduling> own_scheduling() {
  Scheduling scheduling;
  if (syscall(SYS_sched_getattr, 0, &scheduling, sizeof scheduling, 0) != 0) return std::nullopt;
  return scheduling;
}

bool change_policy(Scheduling scheduling, Policy policy) {
  scheduling.policy = policy.batch ? SCHED_BATCH : SCHED_OTHER;
  scheduling.runtime = static_cast<std::uint64_t>(policy.slice.count());
  return syscall(SYS_sched_setattr, 0, &scheduling, 0) == 0;
}

}  // namespace

std::uint64_t own_id_space() noexcept {
  struct stat status {};
  return stat("/proc/thread-self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

bool thread_is_gone(ThreadId id) noexcept { return tgkill(id.process, id.thread, 0) != 0 && errno == ESRCH; }

void make_robust(pthread_mutex_t& mutex) noexcept {
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&mutex, &robust);
  pthread_mutexattr_destroy(&robust);
}

bool is_real_time() noexcept {
  const int policy = sched_getscheduler(0) & ~SCHED_RESET_ON_FORK;
  return policy == SCHED_FIFO || policy == SCHED_RR;
}

long preemptions() noexcept {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

long sleeps() noexcept {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

std::optional<Policy> request_long_slice(Duration slice) noexcept {
  const std::optional<Scheduling> found = own_scheduling();
  if (!found || (found->policy != SCHED_OTHER && found->policy != SCHED_BATCH)) return std::nullopt;
  const Policy earlier = found->policy == SCHED_BATCH ? Policy{true, Duration{found->runtime}} : Policy{};
  if ((earlier.batch && earlier.slice == slice) || !change_policy(*found, {true, slice})) return std::nullopt;
  return earlier;
}

void request_short_slice() noexcept {
  constexpr std::uint64_t kResetOnFork = 1;
  std::optional<Scheduling> found = own_scheduling();
  if (!found || found->policy != SCHED_OTHER) return;
  // The threads that this one starts get the usual slice, unless that would cost them a raised priority.
  if (found->nice >= 0) found->flags |= kResetOnFork;
  change_policy(*found, {.slice = std::chrono::microseconds(300)});
}

void take_usual_slice() noexcept {
  const std::optional<Scheduling> found = own_scheduling();
  if (found && found->policy == SCHED_OTHER) change_policy(*found, {});
}

void drop_long_slice(Policy earlier) noexcept {
  const std::optional<Scheduling> found = own_scheduling();
  if (found && found->policy == SCHED_BATCH) change_policy(*found, earlier);
}

}  // namespace gracetree::host
