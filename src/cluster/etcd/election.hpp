// Spares a lone etcd member its election timeout.
#pragma once

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

/// If this coordinator's member is its cluster's only voter, tells it to
/// campaign now and returns true. That is the message by which Raft hands over leadership. A member may
/// campaign at any time, so this can only save time. Does not throw.
bool hasten_election(const Config& config, MemberIndex self);

}  // namespace gracetree::cluster::etcd
