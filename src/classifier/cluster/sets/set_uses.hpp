// What a table's replica must do about the sets that its rules name.
#pragma once

#include "classifier/cluster/replica/shared_state.hpp"

namespace gracetree::classifier {

// Whether rules with these terms may enter a table at this record.
Rejection judge_terms(const Domain& domain, const AddressTerms& terms, const cluster::Record& record);
// The set for lack of which this member refused the switch at that position. Empty if it no longer knows.
std::string set_missed_at(const Domain& domain, cluster::Position position);

// Comes before a run of edits that may follow a change of a set. It gives the first a new epoch, so that a
// lookup which still has the earlier sets sees none of them.
inline void part_from_set_changes(TableHeader& header) {
  if (header.sets.load(std::memory_order_relaxed) != 0) [[unlikely]]
    host::raise(header.staging_until, header.load_phase().epoch() + 1);
}

}  // namespace gracetree::classifier
