// Spreading work over the cores.
#pragma once

#include <sched.h>

#include <array>
#include <future>
#include <vector>

namespace gracetree::classifier {

// `wanted`, or if that is 0 the cores that this thread may use; but no more than `useful`, and at least 1.
inline unsigned threads_for(unsigned wanted, std::uint64_t useful) {
  std::array<cpu_set_t, 8> cores;  // Linux supports up to 8,192
  if (wanted == 0 && sched_getaffinity(0, sizeof cores, cores.data()) == 0)
    wanted = static_cast<unsigned>(CPU_COUNT_S(sizeof cores, cores.data()));
  return static_cast<unsigned>(std::max<std::uint64_t>(std::min<std::uint64_t>(wanted, useful), 1));
}

// Runs `work(part)` for each part at once. A part for which no thread can be had runs on the caller's.
template <typename Work>
void in_parallel(unsigned parts, Work work) {
  std::vector<std::future<void>> others;
  for (unsigned part = 1; part < parts; ++part)
    others.push_back(std::async(std::launch::async | std::launch::deferred, work, part));
  work(0);
  for (auto& other : others) other.get();
}

}  // namespace gracetree::classifier
