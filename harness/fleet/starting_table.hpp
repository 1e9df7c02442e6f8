// Gives a cluster the table that a workload starts with.
#pragma once

#include <stop_token>

#include "harness/fleet/part.hpp"
#include "harness/runner/job.hpp"

namespace gracetree::fleet {

// Loads it through this host, as an operator would, unless the cluster has a table already.
void load_starting_table(const Part& part, const workload::TableSource& source, const std::stop_token& stop);

}  // namespace gracetree::fleet
