#include "host/os/os.hpp"

#include <fcntl.h>
#include <hwloc.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <system_error>

#include "gracetree/types.hpp"

namespace gracetree::host {
namespace {

constexpr unsigned kMaxCores = 8192;
using CoreSet = std::array<cpu_set_t, kMaxCores / CPU_SETSIZE>;

timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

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
  std::ifstream file("/proc/" + std::to_string(id.process) + "/task/" + std::to_string(id.thread) + "/" +
                     name);
  std::string text;
  std::getline(file, text, '\0');
  return text;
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

void learn_clock_offset() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  for (std::int64_t seconds = 0, nanoseconds = 0; offsets >> clock >> seconds >> nanoseconds;) {
    if (clock == "monotonic") clock_offset = std::chrono::seconds{seconds} + Duration{nanoseconds};
  }
}

void futex_wait(Futex& futex, std::uint32_t seen, Duration limit) noexcept {
  const timespec timeout = to_timespec(limit);
  syscall(SYS_futex, &futex, FUTEX_WAIT, seen, &timeout, nullptr, 0);
}

int futex_signal(Futex& futex, int count) noexcept {
  futex.fetch_add(1);
  return static_cast<int>(syscall(SYS_futex, &futex, FUTEX_WAKE, count, nullptr, nullptr, 0));
}

void back_off(Duration waited, Duration remaining) noexcept {
  const timespec pause = to_timespec(std::min(remaining, std::clamp<Duration>(waited / 8, 10us, 10ms)));
  nanosleep(&pause, nullptr);
}

Duration tick_period() noexcept {
  timespec period{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &period);
  return std::max<Duration>(Duration{period.tv_nsec}, 1ms);
}

Duration thread_cpu_time() noexcept {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

BootId boot_id() {
  BootId id{};
  std::ifstream("/proc/sys/kernel/random/boot_id").read(id.data(), id.size());
  return id;
}

std::uint64_t own_id_space() noexcept {
  struct stat status {};
  return stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

bool thread_is_gone(ThreadId id) noexcept { return tgkill(id.process, id.thread, 0) != 0 && errno == ESRCH; }

std::vector<ThreadState> thread_states(const std::vector<ThreadId>& threads) {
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

std::vector<unsigned> allowed_cores() {
  CoreSet set{};
  if (sched_getaffinity(0, sizeof set, set.data()) != 0)
    throw_errno("cannot read this thread's cores", errno);
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < kMaxCores; ++core) {
    if (CPU_ISSET_S(core, sizeof set, set.data())) cores.push_back(core);
  }
  return cores;
}

const std::vector<unsigned>& cores_in_topology_order() {
  // Never destroyed, since a static destructor may open a domain.
  static const auto* const order = [] {
    hwloc_topology_t topology = nullptr;
    if (hwloc_topology_init(&topology) != 0) throw_errno("cannot read the machine's topology", errno);
    hwloc_topology_set_flags(
        topology, HWLOC_TOPOLOGY_FLAG_INCLUDE_DISALLOWED | HWLOC_TOPOLOGY_FLAG_DONT_CHANGE_BINDING);
    std::vector<unsigned> cores;
    if (hwloc_topology_load(topology) == 0) {
      hwloc_obj_t core = nullptr;
      while ((core = hwloc_get_next_obj_by_type(topology, HWLOC_OBJ_PU, core)) != nullptr) {
        cores.push_back(core->os_index);
      }
    }
    hwloc_topology_destroy(topology);
    if (cores.empty()) throw Error("cannot read the machine's topology: hwloc found no cores");
    return new std::vector(std::move(cores));
  }();
  return *order;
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

void plug_closed_streams() noexcept {
  for (int plug = 0; plug >= 0 && plug <= STDERR_FILENO;) {
    plug = open("/", O_PATH | O_CLOEXEC);
    if (plug > STDERR_FILENO) close(plug);
  }
}

void throw_errno(const std::string& what, int error) {
  throw Error(what + ": " + std::generic_category().message(error));
}

void die(const char* message) noexcept {
  for (const std::string_view part : {"gracetree: ", message, "\n"}) {
    if (write(STDERR_FILENO, part.data(), part.size()) < 0) break;
  }
  std::abort();
}

}  // namespace gracetree::host
