// A replica in this process's own memory, on which a backup or a coordinator's history is replayed.
#pragma once

#include "classifier/cluster/replica/inspectable_replica.hpp"
#include "cluster/config/keys.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

class ScratchReplica {
 public:
  // `heap_bytes` is the cluster's. Memory is taken only as it is used.
  explicit ScratchReplica(std::uint64_t heap_bytes)
      : domain_(make_domain(heap_bytes)), replica_(make_replica(domain_, {.compact = true})) {}

  InspectableReplica& replica() { return dynamic_cast<InspectableReplica&>(*replica_); }
  const Domain& domain() const { return domain_; }

 private:
  static Domain make_domain(std::uint64_t heap_bytes) {
    const std::uint64_t bytes =
        2 * std::clamp(heap_bytes, cluster::kHeapKey.least, cluster::kHeapKey.most / 2);
    return Domain::anonymous({.heap_bytes = bytes, .retired_limit = bytes, .log_reports = false});
  }

  Domain domain_;
  std::unique_ptr<cluster::Replica> replica_;
};

}  // namespace gracetree::classifier
