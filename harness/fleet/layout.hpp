// Who does what in a run. Every member works this out alike from the workload, so nobody has to be told.
#pragma once

#include <cstdint>
#include <vector>

#include "gracetree/cluster_config.hpp"
#include "harness/runner/workload.hpp"

namespace gracetree::fleet {

using cluster::MemberIndex;

using workload::kRecovery;
inline constexpr MemberIndex kMaxMembers = 4'096;

// The member of each writer, drawn from the seed, in rising order.
std::vector<MemberIndex> members_of_writers(const workload::Workload& workload);
std::vector<std::uint32_t> writers_on(const workload::Workload& workload, MemberIndex member);

// The readers of one host, as a workload of their own with no writers and no faults.
workload::Workload host_share(const workload::Workload& workload, std::uint32_t host);

inline bool hits_agents(const workload::Fault& fault) {
  return hits_hosts(fault.kind) || fault.target == workload::FaultTarget::kTracker ||
         fault.target == workload::FaultTarget::kRoot;
}

// The part of a fault that falls on one member.
struct Hit {
  MemberIndex member = 0;
  workload::Fault fault;  // `count` and `index` are local to the member
};

// Draws from the seed. `root` matters only to faults that aim at it.
std::vector<Hit> draw_hits(const workload::Workload& workload, std::size_t fault, MemberIndex root);

// Times count from the start of the first phase. Those after the end belong to the last phase.
std::size_t phase_at(const workload::Workload& workload, workload::Duration time);
// Whether a fault, or the recovery from one, is under way.
bool is_disturbed(const workload::Workload& workload, workload::Duration time);

// Throws BadWorkload for what several hosts cannot run.
void check_runnable(const workload::Workload& workload);

}  // namespace gracetree::fleet
