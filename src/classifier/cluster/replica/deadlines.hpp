// Which of a table's rules expire next. A coordinator keeps this in private memory, from the table's last
// load or restore on, or else from when it first became the root. A host keeps it once it has been a deputy.
//
// An entry is a hint: the rule is looked up when its entry comes due. So a deletion or a renewal need not
// find the old entry.
#pragma once

#include "classifier/cluster/replica/rule_store.hpp"

namespace gracetree::classifier {

// So many delay other changes by about a millisecond.
inline constexpr std::size_t kRulesInExpiry = 1024;

// The rules of one expiry's record.
class Expiry {
 public:
  bool empty() const { return keys_.empty(); }
  bool is_full() const { return keys_.size() == kRulesInExpiry || bytes_ >= kBytes; }
  void add(const RuleKey& key, std::uint32_t bytes);
  // Nothing if it is empty.
  std::optional<cluster::Proposal> proposal(TableId table) const;

 private:
  // The root logs a record of any size while nothing else is held, so each must be small beside the cap.
  static constexpr std::uint32_t kBytes = 256 << 10;

  std::vector<RuleKey> keys_;
  std::uint32_t bytes_ = 0;
};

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
  // Some rules that have expired. Each comes due again a little later, in case its record is lost.
  Expiry take_due(LogTime now);
  const std::vector<DueKey>& entries() const { return heap_; }

 private:
  // The rule's deadline and block as they are now.
  DueKey look_up(const RuleKey& key) const;
  void push(const DueKey& entry);

  const RuleStore& store_;
  std::vector<DueKey> heap_;  // the earliest first
};

}  // namespace gracetree::classifier
