// Tells which of this machine's replicas hold nothing that the coordinators' disks lack.
#pragma once

#include <set>

#include "gracetree/cluster_config.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// The members for whose replicas a root, asked through an agent of this machine, confirms both that the log
/// extends that very replica and that a coordinator can rebuild the data. Any failure only leaves members
/// out.
///
/// An agent applies nothing but committed batches that extend its replica, so the answer lasts while it runs
/// on.
std::set<MemberIndex> confirm_replicas(const Config& config);

/// For a domain whose agent has stopped.
bool has_applied_nothing(const Domain& domain);

}  // namespace gracetree::cluster
