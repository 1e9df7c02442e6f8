// Gathers a replica's rules at the bottom of its heap, under readers, and with no memory but the holes
// themselves.
//
// The room counts what the log decides. But a new version goes wherever this member has a free block, so
// after frees have been held the rules may lie thinly over more spans than were counted, and leave no run for
// an index.
#pragma once

#include "classifier/cluster/replica/rule_store.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {

// For the table's only writer, outside sections. The spans come free after a grace period of this host's.
void pack_rules(const Table& table, Processor& processor, SharedState& shared, Packing which);

// Undoes what a packing that was killed has left. It must come before the table is next switched.
void free_fillers(const Domain& domain, SharedState& shared);

}  // namespace gracetree::classifier
