// Spares a lone etcd member its election timeout.
#pragma once

#include "cluster/store/etcd/command_line.hpp"

namespace gracetree::cluster::etcd {

/// For a member that was started alone, and so has no rival. If it lists one voter, tells it to campaign now
/// and returns true. The list changes while the member replays its log, so a repeat may be needed, and is
/// harmless. Does not throw.
bool hasten_election(const Config& config, MemberIndex self, Release release);

}  // namespace gracetree::cluster::etcd
