// Actions to be run at given times, on the thread that calls run_until().
#pragma once

#include <functional>
#include <map>

#include "harness/runner/clock.hpp"

namespace gracetree::workload {

class Timeline {
 public:
  using Action = std::function<void()>;

  void at(Time time, Action action) { actions_.emplace(time, std::move(action)); }

  // Calls `step` now and then once a period, until it returns true.
  void repeat(Clock::duration period, std::function<bool()> step) {
    if (step()) return;
    at(Clock::now() + period, [this, period, step = std::move(step)] { repeat(period, step); });
  }

  void run_until(Time end) {
    while (!actions_.empty() && actions_.begin()->first <= end) {
      const auto next = actions_.extract(actions_.begin());
      if (next.key() > Clock::now()) sleep_until(next.key());
      next.mapped()();
    }
    sleep_until(end);
  }

 private:
  std::multimap<Time, Action> actions_;
};

}  // namespace gracetree::workload
