// The live table's block sizes, kept in the domain in step with its changes, wherever the agent is killed.
//
// Counting begins, on every replica alike, at the first record that is judged by it. Snapshots carry the
// counts from there on. So a table that an earlier release left agrees with one that replays the log.
#pragma once

#include <optional>

#include "classifier/cluster/replica/rule_store.hpp"
#include "classifier/cluster/replica/shared_state.hpp"

namespace gracetree::classifier {

// For the applier's thread.
class KeptSizes {
 public:
  KeptSizes(const RuleStore& store, SharedState& shared)
      : store_(store), shared_(shared), stored_(shared.sizes()) {}

  // Nothing until counting has begun. After a change that failed, it must be called before the next is made.
  const std::optional<BlockSizes>& get();
  void begin_counting();

  // Says what the sizes will be once the table has that revision. commit() follows if it then has.
  void propose(const std::optional<BlockSizes>& next, std::uint64_t revision);
  void commit();
  // For a change that is repeated whole if it is interrupted.
  void set(const std::optional<BlockSizes>& next);

 private:
  void use(unsigned copy);

  const RuleStore& store_;
  SharedState& shared_;
  StoredSizes& stored_;
  std::optional<BlockSizes> sizes_;
  bool known_ = false;
};

}  // namespace gracetree::classifier
