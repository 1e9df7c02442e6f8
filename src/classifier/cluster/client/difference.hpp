// The edits that would give a table the rules that a load of some lines would give it.
#pragma once

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// As RuleClient::diff(). The lines are in order of key, and `now` is by the root's clock.
std::vector<RuleEdit> edits_between(const RuleClient::Listing& listing, std::span<const RuleLine> lines,
                                    LogTime now);

}  // namespace gracetree::classifier
