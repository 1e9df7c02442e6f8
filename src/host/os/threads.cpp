#include "host/os/threads.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <thread>

#include "host/os/cancellation.hpp"
#include "host/os/files.hpp"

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

std::string read_task_file(ThreadId id, const char* name) {
  return read_small_file("/proc/" + std::to_string(id.process) + "/task/" + std::to_string(id.thread) + "/" +
                         name)
      .value_or("");
}

ThreadState listed_state(ThreadId id) {
  const std::string stat = read_task_file(id, "stat");
  const std::size_t name_end = stat.rfind(") ");
  if (name_end == std::string::npos) return ThreadState::unknown;
  switch (stat[name_end + 2]) {
    case 'R':
      return ThreadState::runnable;
    case 'T':
    case 't':
      return ThreadState::stopped;
    case 'Z':
    case 'X':
      return ThreadState::gone;
    default:
      return ThreadState::sleeping;
  }
}

std::uint64_t time_on_core(ThreadId id) {
  return std::strtoull(read_task_file(id, "schedstat").c_str(), nullptr, 10);
}

}  // namespace

std::uint64_t own_id_space() noexcept {
  struct stat status {};
  return stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

bool thread_is_gone(ThreadId id) noexcept { return tgkill(id.process, id.thread, 0) != 0 && errno == ESRCH; }

std::vector<ThreadState> thread_states(const std::vector<ThreadId>& threads) {
  const CancellationHeld held;
  std::vector<ThreadState> states;
  std::vector<std::pair<std::size_t, std::uint64_t>> runnable;
  for (const ThreadId id : threads) {
    states.push_back(listed_state(id));
    if (states.back() == ThreadState::runnable) runnable.emplace_back(states.size() - 1, time_on_core(id));
  }
  if (!runnable.empty()) std::this_thread::sleep_for(11ms);  // longer than any scheduler tick
  for (const auto& [index, before] : runnable) {
    if (time_on_core(threads[index]) != before) states[index] = ThreadState::running;
  }
  return states;
}

long preemptions() noexcept {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

std::optional<Policy> request_long_slice(Duration slice) noexcept {
  const std::optional<Scheduling> found = own_scheduling();
  if (!found || (found->policy != SCHED_OTHER && found->policy != SCHED_BATCH)) return std::nullopt;
  const Policy earlier = found->policy == SCHED_BATCH ? Policy{true, Duration{found->runtime}} : Policy{};
  if ((earlier.batch && earlier.slice == slice) || !change_policy(*found, {true, slice})) return std::nullopt;
  return earlier;
}

void drop_long_slice(Policy earlier) noexcept {
  const std::optional<Scheduling> found = own_scheduling();
  if (found && found->policy == SCHED_BATCH) change_policy(*found, earlier);
}

}  // namespace gracetree::host
