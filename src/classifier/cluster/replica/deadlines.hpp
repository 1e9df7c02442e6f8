// Which of a table's rules expire next. A coordinator keeps this in private memory, from the table's last
// load or restore on, or else from when it first became the root.
//
// An entry is a hint: the rule is looked up when its entry comes due. So a deletion or a renewal need not
// find the old entry.
#pragma once

#include "classifier/cluster/replica/rule_store.hpp"

namespace gracetree::classifier {

// So many delay other changes by about a millisecond.
inline constexpr std::size_t kRulesInExpiry = 1024;

// Nothing if there are no keys.
std::optional<cluster::Proposal> propose_expiry(TableId table, std::span<const RuleKey> keys);

class Deadlines {
 public:
  // Reads the whole table if any rules have deadlines, outside a batch. The other calls are for use within
  // one, but for next().
  Deadlines(RuleStore& store, std::uint32_t deadlines);
  // For a table that was just built with these.
  Deadlines(const RuleStore& store, std::vector<DueKey> all);

  // After a change, which has left so many rules with deadlines.
  void note(std::span<const Step> steps, std::uint32_t deadlines);
  Deadline next() const { return heap_.empty() ? kNever : heap_.front().due; }
  // Up to `most` rules that have expired. Each comes due again a little later, in case its record is lost.
  std::vector<RuleKey> take_due(LogTime now, std::size_t most);
  const std::vector<DueKey>& entries() const { return heap_; }

 private:
  Deadline deadline_of(const RuleKey& key) const;
  void push(const DueKey& entry);

  const RuleStore& store_;
  std::vector<DueKey> heap_;  // the earliest first
};

}  // namespace gracetree::classifier
