// Copies the blocks of a host's table out of the spans that a Tidier has closed.
#pragma once

#include "classifier/cluster/replica/rule_store.hpp"

namespace gracetree::classifier {

// As RuleStore::move_some(), for a caller that keeps all other changes from the table. True if the table now
// wants compiling.
bool move_blocks(const Table& table, Move& move);

}  // namespace gracetree::classifier
