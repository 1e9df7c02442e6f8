// Whether the members on this machine are alive and ready, for `status --check`, /healthz and /readyz.
//
// Only their own agents are asked. A host that has lost the root still serves its readers, so it stays ready:
// otherwise an outage of the coordinators would take every host out of service.
#pragma once

#include "cli/cluster_options.hpp"

namespace gracetree::cli {

struct Health {
  std::string name;
  bool alive = false;   // Its agent answers.
  std::string problem;  // Why it is not ready. Empty if it is.

  [[nodiscard]] bool is_ready() const { return problem.empty(); }
};

// Of the member that --host names, or else of each that has a folder on this machine. If there is none, it
// gives one entry that says so. Throws cluster::Error if the cluster file or the name is wrong.
std::vector<Health> health_of(const ClusterOptions& options);

// Lines for standard error after a change through this host was refused for want of a root: what the host and
// the coordinators that answer at once have to say.
std::string why_no_root(const cluster::Config& config, cluster::MemberIndex host);

// A line for each member.
std::string readable_text(std::span<const Health> members);

}  // namespace gracetree::cli
