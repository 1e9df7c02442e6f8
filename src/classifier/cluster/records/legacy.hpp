// The records and snapshots that releases 0.1.0 to 0.3.0 stored. Nothing writes them now.
#pragma once

#include <vector>

#include "classifier/cluster/records/wire.hpp"
#include "classifier/cluster/replica/rule_store.hpp"

namespace gracetree::classifier {

inline constexpr int kLegacyFormat = 1;

// The rules of a snapshot, in order of key. Throws FormatError.
std::vector<NewRule> decode_legacy_snapshot(std::string_view bytes);
// The same rules as an image of revision 0.
std::string image_of_legacy_snapshot(std::istream& in);

// Applies a stored record as its release did: an edit at a time, skipping those that fail, and with room for
// a million rules. The revision stays, so that a table that was upgraded in place agrees with one that
// replays the log. The caller is in a batch.
void apply_legacy_record(const cluster::Record& record, const Domain& domain, RuleStore& store);

// Gives the heap the room that those releases' table and replica took, as far as it is no longer needed.
void give_up_legacy_regions(const Domain& domain);

}  // namespace gracetree::classifier
