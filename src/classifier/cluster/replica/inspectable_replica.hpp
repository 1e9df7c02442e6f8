// What make_replica() gives, as a replay sees it.
#pragma once

#include "gracetree/classifier/builder.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::classifier {

class InspectableReplica : public cluster::Replica {
 public:
  // For the applier's thread, between two records. None if there is no such table.
  virtual std::vector<NewRule> rules_numbered(TableId table, std::uint32_t number) = 0;
  // kMinRuleBytes if the table has no rule, or does not count its sizes.
  virtual std::uint32_t smallest_block(TableId table) = 0;
};

}  // namespace gracetree::classifier
