// A member's table as another process sees it. A coordinator's may be compact, and so no Table.
#pragma once

#include "gracetree/classifier/table.hpp"

namespace gracetree::fleet {

classifier::Totals stored_totals(const Domain& domain);
// Only once changes have stopped.
classifier::TableSummary stored_summary(const Domain& domain);

}  // namespace gracetree::fleet
