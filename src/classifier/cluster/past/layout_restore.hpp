// The steps of a restore that bring back labels and rollouts. Each may be repeated after a kill.
//
// No selector is checked against the hosts, since a new cluster may get its hosts later.
#pragma once

#include "classifier/cluster/replica/inspectable_replica.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// A rollout is restored with one change for each of its selectors. So its stable side is loaded at this
// revision, and the table then ends at its own, unless rules expire meanwhile.
inline std::uint64_t first_restored_revision(const TableInfo& table) {
  return table.revision - table.staged_on.size();
}

class LayoutRestore {
 public:
  // The references must outlast it.
  LayoutRestore(const cluster::Config& config, cluster::MemberIndex host,
                const cluster::ClientOptions& options)
      : config_(config), host_(host), options_(options) {}

  // These give the first receipt that is not of success, if any.
  ChangeReceipt restore_labels(const HostLabels& labels) const;
  // `table` is as the backup has it, and its stable side has been loaded.
  ChangeReceipt restore_rollout(const TableInfo& table, InspectableReplica& backup) const;

 private:
  const cluster::Config& config_;
  const cluster::MemberIndex host_;
  const cluster::ClientOptions& options_;
};

}  // namespace gracetree::classifier
