// What the kernel says of other threads and processes. Each call gives nothing, or 0, for one that has gone.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

namespace gracetree::workload {

struct ThreadStatus {
  bool sleeping = false;
  std::uint64_t context_switches = 0;  // voluntary or not
};

std::optional<ThreadStatus> thread_status(pid_t process, pid_t thread);
std::chrono::nanoseconds cpu_time(pid_t process, pid_t thread);
std::vector<pid_t> threads_of(pid_t process);
// Resident memory that is the process's alone, with its page tables.
std::uint64_t private_memory(pid_t process);

}  // namespace gracetree::workload
