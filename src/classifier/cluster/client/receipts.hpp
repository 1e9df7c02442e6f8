// Turns outcomes and verdicts into receipts, with a sentence for an operator.
#pragma once

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// With the rejection's usual reason, unless there is another.
ChangeReceipt refusal(Rejection rejection, std::uint64_t revision, std::string reason = {});
// For a step whose host could not catch up first.
ChangeReceipt not_begun(const ChangeReceipt& catching_up);
// Puts the side that refused, if there is one, in front of the reason.
void name_side(ChangeReceipt& receipt);

}  // namespace gracetree::classifier
