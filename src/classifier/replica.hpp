// The classifier as a cluster's replicated state. Submit records made with codec.hpp, and read with
// Table::open(domain) on any host. Nothing else may edit a replica's table.
#pragma once

#include <memory>

#include "classifier/codec.hpp"
#include "classifier/fill.hpp"
#include "classifier/writer.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::classifier {

// The name of the processor that applies records. It is idle between calls.
inline constexpr std::string_view kReplicaProcessorName = "replica";

// `base` and `headroom` must be the same on every member.
struct ReplicaOptions {
  // The rules that the table starts with. Each member generates them, and snapshots hold only differences.
  std::optional<GeneratorSpec> base;
  // Room for rules beyond the base, at 24 bytes of index each. By default a million, or 1,024 with a base.
  std::optional<std::uint32_t> headroom;
  unsigned fill_threads = 0;
  std::function<void(std::uint64_t done, std::uint64_t total)> fill_progress;

  // Called just before each swap, with the tags of the versions that it
  // unlinks and publishes (0 for none). The call is repeated if the agent dies between it and the swap.
  std::function<void(cluster::Position, std::uint64_t old_tag, std::uint64_t new_tag)> before_edit;
};

// Creates and fills the domain's table, or takes over the one that an earlier agent left.
// Each free carries the Note {position, old tag}. Those made by a restore have position 0.
std::unique_ptr<cluster::Replica> make_replica(const Domain& domain, ReplicaOptions options = {});

// Why this member's replica skipped an edit of the record at `position`, if it did; a malformed record
// gives kRefused. Only the last 1,024 such records are remembered.
std::optional<Outcome> rejection_at(const Domain& domain, cluster::Position position);

}  // namespace gracetree::classifier
