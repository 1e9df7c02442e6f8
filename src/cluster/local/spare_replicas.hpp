// Tells which of this machine's replicas hold nothing that the coordinators' disks lack.
#pragma once

#include <map>
#include <set>

#include "cluster/store/log_extent.hpp"
#include "gracetree/cluster_config.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

struct Confirmation {
  std::set<MemberIndex> replicas;
  std::uint64_t batches = 0;  ///< The most that any of them had applied.
  /// The coordinators that said that their disks can rebuild the data.
  std::set<MemberIndex> holders;
  /// For each holder that ran on this machine, what its etcd said, if anything.
  std::map<MemberIndex, std::optional<LogExtent>> extents;

  /// Once this machine's agents have stopped. An agent knows only of the damage that it has met, so this
  /// reads the holders' files and logs again where they are here, and forgets the
  /// replicas unless some holder is left.
  void check_files(const Config& config);
};

/// Finds the replicas for which a root, asked through an agent of this machine, confirms both that the log
/// extends that very replica and that a coordinator can rebuild the data. Any failure only leaves some out.
///
/// An agent applies nothing but committed batches that extend its replica, so the answer lasts while it runs
/// on.
Confirmation confirm_replicas(const Config& config);

/// For a domain whose agent has stopped.
bool has_applied_nothing(const Domain& domain);

}  // namespace gracetree::cluster
