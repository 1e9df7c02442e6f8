// Divides the cores that a run may use between its parts.
#pragma once

#include <vector>

#include "harness/runner/report.hpp"
#include "harness/runner/workload.hpp"

namespace gracetree::workload {

struct CorePlan {
  std::vector<int> readers;
  std::vector<int> writers;       // one each, to spin on; empty where they share the housekeepers'
  std::vector<int> housekeepers;  // also the launcher's
  std::vector<int> checker;
};

// Throws BadWorkload if machine.housekeeping_cores leaves readers no core.
CorePlan plan_cores(const Machine& machine, CheckLevel level, const std::vector<int>& cores);

}  // namespace gracetree::workload
