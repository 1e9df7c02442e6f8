#include "workload/machine_limits.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>
#include <system_error>

namespace gracetree::workload {
namespace {

constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

// A limit that the kernel publishes as a number. It is absent, or says "max", where there is none.
std::uint64_t limit_in(const char* path) {
  std::uint64_t limit = 0;
  return std::ifstream(path) >> limit ? limit : kUnlimited;
}

}  // namespace

std::vector<int> allowed_cores() {
  cpu_set_t set;
  if (sched_getaffinity(0, sizeof set, &set) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_getaffinity");
  }
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void run_on(std::span<const int> cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  if (sched_setaffinity(0, sizeof set, &set) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_setaffinity");
  }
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
