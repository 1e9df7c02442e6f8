// Counts as hosts add them up. A host that is behind or ahead may have another counter under a name, so a
// tally's key is the hash of the name and the counter's first revision.
#pragma once

#include <map>

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// As local_counts() for each table that has counters, in one pass.
std::map<TableId, std::vector<RuleCount>> local_counts_by_table(const Domain& domain);

// This host's tallies, in order of key.
std::vector<cluster::Tally> local_tallies(const Domain& domain, TableId table);

// For each counter that this host has for the table, its part of the hosts' sums. In order of the rules'
// keys.
std::vector<RuleCount> counts_in(std::span<const cluster::Tally> sums, const Domain& domain, TableId table);

}  // namespace gracetree::classifier
