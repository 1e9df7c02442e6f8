// What the rows of gracetree-wide share.
#pragma once

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <ctime>
#include <functional>
#include <string>
#include <vector>

#include "gracetree/gracetree.hpp"

namespace gracetree::bench {

inline std::int64_t clock_ns(clockid_t id = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(id, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

inline void spin_for(std::int64_t ns) {
  if (ns == 0) return;
  for (const std::int64_t end = clock_ns() + ns; clock_ns() < end;) continue;
}

// Three quarters of the cores read. Writers take the next ones, and housekeepers the last two.
class CorePlan {
 public:
  CorePlan() {
    cpu_set_t set;
    sched_getaffinity(0, sizeof set, &set);
    for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
      if (CPU_ISSET(core, &set)) cores_.push_back(core);
    }
  }
  unsigned readers() const { return std::max<unsigned>(1, cores_.size() * 3 / 4); }
  void pin_reader(unsigned index) const { pin(index); }
  void pin_writer(unsigned index) const { pin(readers() + index); }

  Options options(unsigned processors) const {
    Options options;
    options.max_processors = processors;
    options.log_reports = false;
    options.housekeeping_cores.assign(cores_.end() - std::min<std::ptrdiff_t>(2, std::ssize(cores_)),
                                      cores_.end());
    return options;
  }

 private:
  void pin(unsigned index) const {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(cores_[index % cores_.size()], &set);
    sched_setaffinity(0, sizeof set, &set);
  }

  std::vector<unsigned> cores_;
};

inline double quantile(std::vector<double>& values, double share) {
  const auto nth = values.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(values.size()));
  std::nth_element(values.begin(), nth, values.end());
  return *nth;
}

using Figures = std::vector<std::pair<const char*, double>>;

struct Row {
  std::string name;
  std::vector<std::pair<const char*, std::function<Figures(const CorePlan&, double seconds)>>> contenders;
};

std::vector<Row> retirement_rows();
std::vector<Row> call_rows();

}  // namespace gracetree::bench
