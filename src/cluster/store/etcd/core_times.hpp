// How long a process has run, and waited for a core.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <fstream>

#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {

/// Summed over its threads.
struct CoreTimes {
  std::chrono::nanoseconds ran{};
  std::chrono::nanoseconds waited{};
};

/// Zero if there is no such process.
inline CoreTimes core_times_of(pid_t process) {
  CoreTimes total;
  std::error_code failed;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process), failed), end; thread != end;
       thread.increment(failed)) {
    std::int64_t ran = 0;
    std::int64_t waited = 0;
    std::ifstream(thread->path() / "schedstat") >> ran >> waited;
    total.ran += std::chrono::nanoseconds(ran);
    total.waited += std::chrono::nanoseconds(waited);
  }
  return total;
}

}  // namespace gracetree::cluster::etcd
