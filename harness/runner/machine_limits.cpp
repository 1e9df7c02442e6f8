#include "harness/runner/machine_limits.hpp"

#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>

#include "host/os/os.hpp"

namespace gracetree::workload {
namespace {

constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

// A limit that the kernel publishes as a number. It is absent, or says "max", where there is none.
std::uint64_t limit_in(const char* path) {
  std::uint64_t limit = 0;
  return std::ifstream(path) >> limit ? limit : kUnlimited;
}

}  // namespace

CoreMask::CoreMask(std::span<const int> cores) {
  for (const int core : cores) CPU_SET_S(core, sizeof sets_, sets_.data());
}

bool CoreMask::apply() const noexcept { return sched_setaffinity(0, sizeof sets_, sets_.data()) == 0; }

std::vector<int> allowed_cores() {
  const std::vector<unsigned> cores = host::allowed_cores();
  return {cores.begin(), cores.end()};
}

void run_on(std::span<const int> cores) {
  if (!CoreMask(cores).apply()) host::throw_errno("cannot choose this thread's cores", errno);
}

std::uint64_t available_memory() {
  std::ifstream meminfo("/proc/meminfo");
  std::uint64_t kibibytes = 0;
  for (std::string word; meminfo >> word;) {
    if (word == "MemAvailable:") meminfo >> kibibytes;
  }
  return std::min(kibibytes * 1024, limit_in("/sys/fs/cgroup/memory.max"));
}

std::uint64_t available_shared_memory() {
  return std::min<std::uint64_t>(std::filesystem::space("/dev/shm").available, available_memory());
}

std::uint64_t available_threads() {
  rlimit user{};
  getrlimit(RLIMIT_NPROC, &user);
  struct sysinfo system {};
  sysinfo(&system);
  const std::uint64_t limit = std::min({limit_in("/proc/sys/kernel/threads-max"),
                                        limit_in("/proc/sys/kernel/pid_max"), std::uint64_t{user.rlim_cur}});
  return std::min(limit - std::min<std::uint64_t>(limit, system.procs), limit_in("/sys/fs/cgroup/pids.max"));
}

}  // namespace gracetree::workload
