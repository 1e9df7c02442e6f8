#include "harness/runner/judge.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace gracetree::workload {

std::vector<std::string> judge_reports(std::span<const Cause> causes,
                                       std::span<const TrackerReport> reports) {
  // A report may be on its way when its cause ends.
  constexpr double kDeliverySeconds = 0.5;
  struct Subject {
    std::vector<const Cause*> causes;
    std::vector<double> reported_at;
  };
  std::map<std::pair<std::string_view, std::string_view>, Subject> subjects;
  for (const Cause& cause : causes) subjects[{cause.kind, cause.name}].causes.push_back(&cause);

  std::vector<std::string> problems;
  for (const TrackerReport& report : reports) {
    Subject& subject = subjects[{report.kind, report.name}];
    subject.reported_at.push_back(report.at_s);
    const bool true_report = std::ranges::any_of(subject.causes, [&](const Cause* cause) {
      return cause->from_s <= report.at_s && report.at_s <= cause->until_s + kDeliverySeconds;
    });
    if (!true_report) {
      problems.push_back(
          fmt::format("false {} report on {} at {:.2f} s", report.kind, report.name, report.at_s));
    }
  }
  for (const Cause& cause : causes) {
    if (!cause.due) continue;
    const auto& times = subjects[{cause.kind, cause.name}].reported_at;
    const bool on_time = std::ranges::any_of(times, [&](double at_s) {
      return cause.from_s <= at_s && at_s <= cause.from_s + kReportDeadlineSeconds;
    });
    if (!on_time) {
      problems.push_back(fmt::format("no {} report on {} within {} s of {:.2f} s", cause.kind, cause.name,
                                     kReportDeadlineSeconds, cause.from_s));
    }
  }
  return problems;
}

}  // namespace gracetree::workload
