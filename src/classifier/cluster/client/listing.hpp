// Reads a whole table as it stood at one revision, while its replica goes on changing it.
#pragma once

#include <chrono>

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// No section lasts for more than about a millisecond. Throws cluster::Error if the host admits no reader for
// `timeout`, if changes make it start again for that long and more than 16 times, if it cannot catch up with
// them in that time, or if a restore has emptied the table.
RuleClient::Listing list_rules(const Table& table, std::chrono::milliseconds timeout,
                               Admission admission = Admission::members_only);

// The domain of a member on this machine, whether or not its agent runs. Throws Error if it is another's.
Domain open_local_replica(const cluster::Config& config, const cluster::Member& member);

// As list_rules(), for a table of that domain.
RuleClient::Listing list_local_rules(const cluster::Config& config, const cluster::Member& member,
                                     std::chrono::milliseconds timeout, std::string_view name);

}  // namespace gracetree::classifier
