// Compares what the tracker reported with the faults that were injected, of which it was not told.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "harness/runner/report.hpp"

namespace gracetree::workload {

inline constexpr double kReportDeadlineSeconds = 2;

// A stretch, in seconds from the start of the first phase, in which a report on `name` is true.
struct Cause {
  std::string kind;
  std::string name;
  double from_s = 0;
  double until_s = 0;
  bool due = false;  // the report must come, within the deadline of `from_s`
};

// One sentence for each due report that was late or missing, and for each report that had no cause.
std::vector<std::string> judge_reports(std::span<const Cause> causes, std::span<const TrackerReport> reports);

}  // namespace gracetree::workload
