// How long a thread or process has run, and waited for a core.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <fstream>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {

struct CoreTimes {
  std::chrono::nanoseconds ran{};
  std::chrono::nanoseconds waited{};
  std::int64_t turns = 0;
};

/// Of the thread that has this folder in /proc. Zero if there is none.
inline CoreTimes core_times_of_thread(const fs::path& folder) {
  std::int64_t ran = 0;
  std::int64_t waited = 0;
  std::int64_t turns = 0;
  std::ifstream(folder / "schedstat") >> ran >> waited >> turns;
  return {std::chrono::nanoseconds(ran), std::chrono::nanoseconds(waited), turns};
}

/// Summed over its threads. Zero if there is no such process.
inline CoreTimes core_times_of(pid_t process) {
  CoreTimes total;
  std::error_code failed;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process), failed), end; thread != end;
       thread.increment(failed)) {
    const CoreTimes times = core_times_of_thread(thread->path());
    total.ran += times.ran;
    total.waited += times.waited;
    total.turns += times.turns;
  }
  return total;
}

}  // namespace gracetree::cluster
