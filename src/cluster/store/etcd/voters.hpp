// The coordinators that run etcd, and where their members listen.
#pragma once

#include "cluster/store/etcd/types.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

struct Voters {
  VoterList list;
  std::map<Coordinator, Member> members;  ///< The removed ones too. Each has its id.
  /// This coordinator is listed, but runs no etcd yet.
  bool is_learner = false;

  /// Those of a cluster file whose coordinators have never changed.
  static Voters of(const Config& config);
  /// Each in turn.
  [[nodiscard]] const Member& voter(std::size_t turn) const {
    return members.at(
        std::next(list.names.begin(), static_cast<std::ptrdiff_t>(turn % list.names.size()))->first);
  }
  /// Says whose each member is.
  [[nodiscard]] Members identify(Members listed) const;
};

}  // namespace gracetree::cluster::etcd
