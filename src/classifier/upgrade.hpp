// Tables of formats 1 and 2, which differ only in a sieve that is not read here.
#pragma once

#include "gracetree/classifier/table.hpp"

namespace gracetree::classifier {

bool has_earlier_table(const Domain& domain);

// Moves the earlier table's rules, if the domain has any, into `table`. The revision stays as it is.
void upgrade(const Table& table);

}  // namespace gracetree::classifier
