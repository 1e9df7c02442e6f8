// The records and snapshots that releases 0.1.0 to 0.3.0 stored. Nothing writes them now.
#pragma once

#include <vector>

#include "classifier/cluster/records/wire.hpp"
#include "gracetree/classifier/builder.hpp"
#include "gracetree/classifier/writer.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::classifier {

inline constexpr int kLegacyFormat = 1;

// The rules of a snapshot, in order of key. Throws FormatError.
std::vector<NewRule> decode_legacy_snapshot(std::string_view bytes);

// Applies a stored record as its release did: an edit at a time, skipping those that fail, and with room for
// a million rules. The revision stays, so that a table that was upgraded in place agrees with one that
// replays the log. Gives the first refusal, which is this member's own. The caller is in a read section.
Result apply_legacy_record(const cluster::Record& record, const Table& table, Writer& writer);

// Gives the heap the room that those releases' table and replica took, as far as it is no longer needed.
void give_up_legacy_regions(const Domain& domain);

}  // namespace gracetree::classifier
