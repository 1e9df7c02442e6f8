// Proposes expiries while the replica is busy with a switch, and so can look up no rule.
//
// It proposes each deadline once: those that the tables had, those of the loaded file, and those that the
// waiting records state. Some will have been renewed or rejected, which does no harm, since an expiry deletes
// only what is due when it is applied. After the switch, the replica proposes whatever is left.
#pragma once

#include <map>
#include <queue>

#include "classifier/cluster/replica/deadlines.hpp"

namespace gracetree::classifier {

class ExpiryLookout final : public cluster::Lookout {
 public:
  // Gives the loaded file's deadlines, or null while it is being built.
  using Loaded = std::function<std::shared_ptr<const std::vector<DueKey>>()>;

  ExpiryLookout(TableId switching, Loaded loaded) : switching_(switching), loaded_(std::move(loaded)) {}

  void add(TableId table, std::span<const DueKey> deadlines);
  void foresee(const cluster::Record& record) override;
  std::optional<cluster::Proposal> propose(LogTime now) override;

 private:
  using Queue = std::priority_queue<DueKey, std::vector<DueKey>, std::greater<>>;

  const TableId switching_;
  Loaded loaded_;  // empty once it has given them
  std::map<TableId, Queue> queues_;
  TableId last_asked_ = kMainTable;
  std::vector<RuleEdit> edits_;
};

}  // namespace gracetree::classifier
