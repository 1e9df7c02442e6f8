// Tables of earlier releases. An *earlier table* is one of format 1 or 2, which lies in regions of its own.
// Those two differ only in a sieve that is not read here.
#pragma once

#include "gracetree/classifier/table.hpp"

namespace gracetree::classifier {

bool has_earlier_table(const Domain& domain);
// The earlier index is a region, and so outlasts the upgrade. Empty if the domain has had no such table.
std::span<std::byte> earlier_index(const Domain& domain);
// After the upgrade: lets the heap use that region's spans.
void annex_earlier_index(const Domain& domain);

// Brings `table` to the present format, and moves the earlier table's rules into it, if the domain has any.
// The revision stays as it is.
void upgrade(const Table& table);

}  // namespace gracetree::classifier
