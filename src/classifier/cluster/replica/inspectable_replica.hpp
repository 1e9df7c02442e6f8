// What make_replica() gives, as a replay sees it.
#pragma once

#include "classifier/cluster/sets/set_record.hpp"
#include "gracetree/classifier/builder.hpp"
#include "gracetree/classifier/rollout.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::classifier {

class InspectableReplica : public cluster::Replica {
 public:
  // For the applier's thread, between two records. None if there is no such table. One that is in no
  // rollout stands for both sides.
  virtual std::vector<NewRule> rules_numbered(TableId table, Side side, std::uint32_t number) = 0;
  // Writes the image of one side, with this revision in place of its own.
  virtual void write_side(TableId table, Side side, std::uint64_t revision, std::ostream& out) = 0;
  // kMinRuleBytes if the table has no rule, or does not count its sizes.
  virtual std::uint32_t smallest_block(TableId table) = 0;
  virtual void observe_sets(SetObserver observer) = 0;
};

}  // namespace gracetree::classifier
