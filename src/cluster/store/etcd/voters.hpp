// The coordinators that run etcd, and where their members listen.
#pragma once

#include "cluster/store/etcd/types.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

struct Voters {
  VoterList list;
  std::map<Coordinator, Member> members;  ///< The removed ones too. Each has its id.
  /// etcd is about to take over a lone coordinator's log, so empty disks may found it at any time.
  bool awaits_lone_log = false;

  /// Those of a cluster file whose coordinators have never changed.
  static Voters of(const Config& config);
  /// Says whose each member is.
  [[nodiscard]] Members identify(Members listed) const;
};

}  // namespace gracetree::cluster::etcd
