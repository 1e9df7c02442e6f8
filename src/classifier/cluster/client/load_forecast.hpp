// What the replicas would make of a load's lines, if it were logged at a given time.
#pragma once

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// By the root's clock: when the last RuleClient::catch_up() that this table has seen was logged.
LogTime time_of_catch_up(const Table& table);

struct LineCounts {
  std::uint64_t expired = 0;
  std::uint32_t counters = 0;  // of the other lines
};

// Throws InputError if no line is left, unless that is allowed.
LineCounts count_lines(std::span<const RuleLine> lines, LogTime now, bool allow_empty);

// How many counters the table may have beside those of its host's other tables.
std::uint32_t counters_left_for(const Table& table);
// How much of `room` it may take beside those tables and their directory.
std::uint64_t room_left_for(const Table& table, std::uint64_t room);

// For each line, the rule that it would take after in a load; see resolve_line(). It is null for a line with
// a new match, and for one that has expired.
std::vector<const Rule*> find_partners(const RuleClient::Listing& listing, std::span<const RuleLine> lines,
                                       LogTime now);

// Pairs lines with rules by their matches, as a load does.
LoadPreview compare(const RuleClient::Listing& listing, std::span<const RuleLine> lines, LogTime now);

}  // namespace gracetree::classifier
