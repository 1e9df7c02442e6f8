// Ways for 146 spinning threads a core to share it, beside a thread that wakes there 27 times a second.
// For each: how long threads wait for a turn, and how often one loses its core in what would be a section.
// journal/preemption.md has the results.
#include <sched.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "harness/runner/machine_limits.hpp"
#include "host/read/ticks.hpp"

namespace {

using namespace gracetree;
using namespace gracetree::host;

struct Way {
  const char* name;
  bool sits_out_ticks;
  Duration slice;  // 0: the usual one
  int yields;      // after each turn
};

constexpr Duration kTurn = 4ms;
constexpr std::size_t kThreadsPerCore = 146;
constexpr std::array kWays{Way{"left to the kernel", false, 0ms, 0},
                           Way{"ticks sat out", true, 0ms, 0},
                           Way{"100 ms slice, one yield", false, 100ms, 1},
                           Way{"ticks, 20 ms slice, one yield", true, 20ms, 1},
                           Way{"ticks, 100 ms slice, one yield", true, 100ms, 1},
                           Way{"ticks, usual slice, two yields", true, 0ms, 2},
                           Way{"ticks, 20 ms slice, two yields", true, 20ms, 2},
                           Way{"ticks, 100 ms slice, two yields", true, 100ms, 2}};

struct Result {
  Duration longest_wait{};
  int preempted = 0;
};

Result spin(const Way& way, Instant settled, Instant end) {
  Result result;
  Ticks ticks;
  if (way.slice > 0ms) request_long_slice(way.slice);
  Instant time = now();
  Instant turn_began = time;
  while (time < end) {
    const Instant before = std::exchange(time, now());
    if (time - before > 3ms && before > settled) ++result.preempted;
    const Instant tick = ticks.after(time);
    const bool at_tick = way.sits_out_ticks && tick - time < 5us;
    if (at_tick) ticks.sit_out(tick, time);
    if (way.yields > 0 && (way.sits_out_ticks ? at_tick : time - turn_began >= kTurn)) {
      for (int count = 0; count < way.yields; ++count) sched_yield();
      turn_began = time = now();
    }
    result.longest_wait = std::max(result.longest_wait, time - before);
  }
  return result;
}

void run(const Way& way, const std::vector<int>& cores) {
  std::vector<Result> results(kThreadsPerCore * cores.size());
  const Instant begin = now() + 500ms;
  const Instant end = begin + 5s;
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < results.size() + cores.size(); ++index) {
    threads.emplace_back([&, index] {
      workload::run_on({&cores[index % cores.size()], 1});
      // The start matters: threads that arrive a turn apart share well in every way.
      std::this_thread::sleep_until(begin + index / cores.size() * kTurn / 16);
      if (index < results.size()) results[index] = spin(way, begin + 1500ms, end);
      while (now() < end) std::this_thread::sleep_for(37ms);
    });
  }
  threads.clear();
  std::ranges::sort(results, {}, &Result::longest_wait);
  int preempted = 0;
  for (const Result& result : results) preempted += result.preempted;
  std::printf("%-34s longest wait: median %4ld ms, worst %4ld ms; preempted %d\n", way.name,
              results[results.size() / 2].longest_wait / 1ms, results.back().longest_wait / 1ms, preempted);
}

}  // namespace

int main() {
  for (const Way& way : kWays) run(way, workload::allowed_cores());
}
