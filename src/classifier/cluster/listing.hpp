// Reads a whole table as it stood at one revision, while its replica goes on changing it.
#pragma once

#include <chrono>

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// No section lasts for more than about a millisecond. Throws cluster::Error if the host admits no reader for
// `timeout`, or if loads make it start again for that long.
RuleClient::Listing list_rules(const Table& table, std::chrono::milliseconds timeout,
                               Admission admission = Admission::members_only);

// Pairs lines with rules by their matches, as a load does.
LoadPreview compare(RuleClient::Listing listing, std::span<const RuleLine> lines);

}  // namespace gracetree::classifier
