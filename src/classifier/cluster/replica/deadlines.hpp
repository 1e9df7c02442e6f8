// Which of a table's rules expire next. Only a replica that has been the root's keeps this, in private
// memory.
//
// An entry is a hint: the rule is looked up when its entry comes due. So a deletion or a renewal need not
// find the old entry.
#pragma once

#include "classifier/cluster/replica/rule_store.hpp"

namespace gracetree::classifier {

class Deadlines {
 public:
  // Reads the whole table if any rules have deadlines, outside a batch. The other calls are for use within
  // one, but for next().
  Deadlines(RuleStore& store, std::uint32_t deadlines);

  // After a change, which has left so many rules with deadlines.
  void note(std::span<const Step> steps, std::uint32_t deadlines);
  Deadline next() const { return heap_.empty() ? kNever : heap_.front().due; }
  // Up to `most` rules that have expired. Each comes due again a little later, in case its record is lost.
  std::vector<RuleKey> take_due(LogTime now, std::size_t most);

 private:
  struct Entry {
    Deadline due;
    RuleKey key;

    auto operator<=>(const Entry&) const = default;
  };

  Deadline deadline_of(const RuleKey& key) const;
  void push(const Entry& entry);

  const RuleStore& store_;
  std::vector<Entry> heap_;  // the earliest first
};

}  // namespace gracetree::classifier
