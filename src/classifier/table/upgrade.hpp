// Tables of formats 1 and 2, which differ only in a sieve that is not read here.
#pragma once

#include "gracetree/classifier/table.hpp"

namespace gracetree::classifier {

bool has_earlier_table(const Domain& domain);
// It is a region, and so outlasts the upgrade. Empty if the domain has had no such table.
std::span<std::byte> earlier_index(const Domain& domain);
// After the upgrade: lets the heap use that region's spans.
void annex_earlier_index(const Domain& domain);

// Moves the earlier table's rules, if the domain has any, into `table`. The revision stays as it is.
void upgrade(const Table& table);

}  // namespace gracetree::classifier
