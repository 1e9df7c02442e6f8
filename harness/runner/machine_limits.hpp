// What this machine offers a run.
#pragma once

#include <sched.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace gracetree::workload {

inline constexpr std::size_t kMaxCores = 8192;

class CoreMask {
 public:
  explicit CoreMask(std::span<const int> cores);
  // Moves the calling thread onto these cores. It is async-signal-safe.
  bool apply() const noexcept;

 private:
  std::array<cpu_set_t, kMaxCores / CPU_SETSIZE> sets_{};
};

// The cores that the calling thread may run on.
std::vector<int> allowed_cores();
// Moves the calling thread onto `cores`. Threads and processes that it starts inherit them.
void run_on(std::span<const int> cores);

// Memory that can be had without swapping, within the control group's limit.
std::uint64_t available_memory();
// Room left for shared-memory segments.
std::uint64_t available_shared_memory();
// How many more threads the system will start.
std::uint64_t available_threads();

}  // namespace gracetree::workload
