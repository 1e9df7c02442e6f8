// Choosing the tuple for a new rule. Any tuple that takes the rule gives right answers; the choice trades
// the number of tuples that a lookup searches against the number of rules that share a key.
#pragma once

#include "classifier/index.hpp"

namespace gracetree::classifier {

// Lists `tuple` unless it is there already or the list is full. Returns whether it is listed.
bool list_tuple(const Index& index, const Tuple& tuple);

// For a table of format 1: lets every packet through to the listed tuples.
void open_sieve(const Index& index);

// Picks a tuple for the rule, listing one if need be, and lowers its bound. Returns the rule's first probe.
Probe choose_home(const Index& index, const RuleKey& key);

// The same for a caller that knows a listed tuple which takes the rule.
Probe home_in(const Index& index, const RuleKey& key, unsigned tuple);

}  // namespace gracetree::classifier
