// Lets etcd's links to its peers recover from a partition as quickly as the agents' do.
#pragma once

#include <sys/types.h>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

/// Shuts down the connections that the child `process` has dialled, or is dialling, to `peer`'s etcd, so that
/// it dials afresh. Otherwise TCP backs off for as long as the partition has lasted, and etcd waits 5 s
/// before it gives up. Throws if the kernel refuses.
void make_redial(pid_t process, const Member& peer);

}  // namespace gracetree::cluster::etcd
