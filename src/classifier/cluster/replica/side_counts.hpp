// What a host has counted since it came to its side of a rollout.
//
// Both sides share a table's counters, so that a rule which stays keeps its count. A host notes all the
// counts when it comes to a side, and reports what they have gained since.
#pragma once

#include <span>

#include "gracetree/classifier/rollout.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::classifier {

// In the SharedState of a rollout's hidden table. Only the applier writes it.
struct StoredSideCounts {
  // Unless they were last noted for that side. Throws Error if memory is short.
  void start(const Domain& domain, TableId table, Side side);
  void drop(const Domain& domain);
  // For any thread of the agent: this host's answer to cluster::Client::add_up() for the hidden table.
  std::vector<cluster::Tally> tallies(const Domain& domain, TableId table, std::string_view host) const;

  Slot at_start;  // null, or a count of tallies and then the tallies
  std::atomic<std::uint8_t> side_plus_1;
};

// These two read the sums of all the hosts' answers.
std::optional<Side> side_of_host(std::span<const cluster::Tally> sums, std::string_view host);
std::vector<cluster::Tally> tallies_of_side(std::span<const cluster::Tally> sums, Side side);

}  // namespace gracetree::classifier
