// Looks for damage in one etcd member's copy of the log. etcd's database has no checksums of its own, and a
// member that joins is sent a copy of that file.
#pragma once

#include "cluster/store/etcd/supervisor.hpp"

namespace gracetree::cluster {

/// As etcd::Supervisor::FindDamage.
std::string find_damage(std::uint64_t cluster_id, etcd::Client& client, bool is_alone);
/// As etcd::Supervisor::IsLogLost.
bool is_log_lost(etcd::Client& client);
/// The end of the batches that have left etcd, of a log that reaches `head`.
protocol::LogPoint last_evicted(etcd::Client& client, const protocol::LogPoint& head);

}  // namespace gracetree::cluster
