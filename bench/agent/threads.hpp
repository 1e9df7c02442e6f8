// What a process's threads have cost, as the scheduler counts it.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

namespace gracetree::bench {

struct ThreadCost {
  double seconds = 0;
  double turns = 0;  ///< Times that it was put on a core.
};

/// By the threads' name.
using ProcessCost = std::map<std::string, ThreadCost>;

ProcessCost cost_of(pid_t process);
/// Per cent of a core in all, then for each busy thread, with its turns a second.
std::string describe_cost(const ProcessCost& before, const ProcessCost& after, double seconds);

}  // namespace gracetree::bench
