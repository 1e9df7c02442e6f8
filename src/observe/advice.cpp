#include "observe/advice.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace gracetree::observe {
namespace {

using Advice = std::vector<std::string>;

std::string fence_command(const cluster::HostStatus& host) {
  return fmt::format("`gracetree host fence {} --incarnation {:016x}`", host.name, number(host.incarnation));
}

void add_for_no_root(Advice& advice, const std::vector<cluster::NodeStatus>& coordinators) {
  std::vector<std::string> away;
  for (const auto& coordinator : coordinators) {
    if (!coordinator.state.empty()) continue;
    away.push_back(coordinator.name);
    advice.push_back(
        fmt::format("start the agent of {}, or mend this member's link to it", coordinator.name));
  }
  if (away.empty() || 2 * away.size() >= coordinators.size()) return;
  for (const auto& coordinator : coordinators) {
    // Release 0.7.0 says it only in words.
    if (!coordinator.needs_vouch && coordinator.detail != "etcd has no quorum: waiting for " + away.front())
      continue;
    advice.push_back(
        fmt::format("if {0} cannot return, and the disk of {1} has not been rolled back, run `gracetree "
                    "coordinators vouch {1}`",
                    fmt::join(away, " and "), coordinator.name));
  }
}

void add_for_lost_log(Advice& advice, const cluster::Status& status) {
  if (status.log_lost.empty()) return;
  advice.emplace_back(
      "put the coordinators' newer disks back, as the runbook says, and do not reboot the hosts");
  for (const auto& copy : status.log_lost) {
    advice.push_back(
        fmt::format("if there are none, save the rules of {0} with `gracetree rules list --local --host {0}` "
                    "on its machine",
                    copy.name));
  }
}

// What the root has last said of the fencing programs, since the host fell silent.
std::string why_not_fenced(const cluster::HostStatus& host, const cluster::Status& status) {
  const std::string subject = fmt::format("incarnation {:016x}: ", number(host.incarnation));
  for (auto report = status.reports.rbegin(); report != status.reports.rend(); ++report) {
    if (report->host != host.name) continue;
    if (report->kind == "silent-host") break;
    if (report->kind == "not-fenced" && report->detail.starts_with(subject))
      return report->detail.substr(subject.size());
  }
  return {};
}

void add_for_silent_hosts(Advice& advice, const cluster::Status& status) {
  for (const auto& host : status.hosts) {
    if (!host.silent) continue;
    if (const std::string why = why_not_fenced(host, status); !why.empty())
      advice.push_back(fmt::format("{} has not been fenced: {}", host.name, why));
    const auto is_successor = [&](const auto& other) { return other.name == host.name && !other.silent; };
    advice.push_back(
        std::ranges::any_of(status.hosts, is_successor)
            ? fmt::format("{} has joined anew. If no machine still runs its earlier incarnation, run {}",
                          host.name, fence_command(host))
            : fmt::format("start the agent of {}, or mend its network. Only if its power is off, run {}",
                          host.name, fence_command(host)));
  }
}

}  // namespace

std::vector<std::string> advice_for(const Sample& sample) {
  const cluster::Status& status = *sample.cluster;
  Advice advice;
  if (status.local.state == "left")
    advice.push_back(
        fmt::format("to admit readers here again, run `gracetree host join {}`", status.local.name));
  if (!status.root) {
    add_for_no_root(advice, sample.coordinators);
    return advice;
  }
  add_for_lost_log(advice, status);
  for (const std::string& name : status.silent_coordinators)
    advice.push_back(fmt::format("start the agent of {}, or mend its network", name));
  add_for_silent_hosts(advice, status);
  if (status.feature_level < cluster::kNewestFeatureLevel)
    advice.emplace_back("the upgrade is not finished; `gracetree upgrade status` names the next step");
  return advice;
}

}  // namespace gracetree::observe
