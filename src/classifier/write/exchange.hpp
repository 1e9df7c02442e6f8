// Lets two tables of a domain trade their rules in constant time, under their readers. Only a sole writer may
// do it, and no compiler may be at work on either table.
//
// Both tables first lend their rules, and the caller stores the two answers where a successor finds them.
// Each table then adopts the other's, which may be repeated. Neither is edited until both have adopted.
#pragma once

#include "gracetree/classifier/table.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {

struct HeldRules {
  Ref root;
  Totals totals;
  // These three are as in the table's phase and workspace.
  std::uint64_t epoch = 0;
  std::uint64_t wear = 0;
  std::uint64_t debris = 0;
};

// Stores a published root, or null, in the slot, and retires nothing. For the slot's only writer.
void move_root(Processor& processor, Slot& slot, Ref root);

}  // namespace gracetree::classifier
