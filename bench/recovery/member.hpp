#pragma once

#include "gracetree/cluster_config.hpp"

namespace gracetree::bench {

/// Runs an agent until it is killed. Its replica is a hash of every update, and its snapshot is that hash
/// followed by `snapshot_bytes` that follow from it, which a restore checks.
void run_member(const cluster::Config& config, cluster::MemberIndex member, std::uint64_t snapshot_bytes);

}  // namespace gracetree::bench
