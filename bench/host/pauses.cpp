// The floor under every tracker's latency: the pauses that the kernel and the hypervisor deal spinning
// threads.
//
// A thread on each core but the last eighth records the gaps in its clock. A grace period that starts at some
// moment cannot end until every pause in progress has. This prints that wait over all moments, in
// microseconds, as JSON: once for readers that are always in a section, and once for readers that sit out the
// kernel's ticks.
#include <algorithm>
#include <cstdio>
#include <utility>

#include "harness/runner/histogram.hpp"
#include "harness/runner/machine_limits.hpp"
#include "host/read/ticks.hpp"

namespace {

using namespace gracetree;
using namespace gracetree::host;

constexpr Duration kLength = 3s;
constexpr Duration kShortestPause = 2us;
constexpr std::size_t kMostPauses = 200'000;  // on one core

struct Pause {
  Instant begin;
  Instant end;
};

void record(int core, Instant begin, std::vector<Pause>& pauses) {
  workload::run_on({&core, 1});
  pauses.resize(kMostPauses);  // touches the memory
  pauses.clear();
  for (Instant time = now(); time < begin + kLength && pauses.size() < kMostPauses;) {
    const Instant before = std::exchange(time, now());
    if (time - before >= kShortestPause && before >= begin) pauses.push_back({before, time});
  }
}

// `pauses` is sorted by beginning.
workload::Percentiles waits(const std::vector<Pause>& pauses, Instant begin) {
  workload::Histogram histogram;
  Instant held_until{};
  auto next = pauses.begin();
  for (Instant time = begin; time < begin + kLength; time += 1us) {
    for (; next != pauses.end() && next->begin <= time; ++next) held_until = std::max(held_until, next->end);
    histogram.record((held_until - time).count());
  }
  return histogram.percentiles();
}

}  // namespace

int main() {
  std::vector<int> cores = workload::allowed_cores();
  cores.resize(cores.size() - cores.size() / 8);  // as in a run, so that other work has somewhere to go
  const Instant begin = now() + 200ms;
  std::vector<std::vector<Pause>> by_core(cores.size());
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < cores.size(); ++index)
    threads.emplace_back(record, cores[index], begin, std::ref(by_core[index]));
  threads.clear();

  std::vector<Pause> pauses;
  for (const std::vector<Pause>& own : by_core) pauses.insert(pauses.end(), own.begin(), own.end());
  std::ranges::sort(pauses, {}, &Pause::begin);
  const workload::Percentiles all = waits(pauses, begin);
  std::erase_if(pauses, [ticks = Ticks{}](const Pause& pause) {
    return ticks.after(pause.begin - Ticks::kEarliest) < pause.begin + Ticks::kEarliest;
  });
  const workload::Percentiles untimely = waits(pauses, begin);
  std::printf(
      R"({"cores": %zu, "wait_us": {"p99": %.0f, "p999": %.0f}, "without_ticks_us": {"p99": %.0f, "p999": %.0f}})"
      "\n",
      cores.size(), all.p99, all.p999, untimely.p99, untimely.p999);
}
