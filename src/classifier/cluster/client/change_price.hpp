// What a change counts for against the cap on retired bytes.
//
// The heap holds the table as of the last free, and all that has been allocated since. So it is the new
// blocks that must fit under the cap, which bounds insertions too while frees are held. An edit that retires
// more than it allocates counts for the rest as well.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

struct ChangePrice {
  std::uint32_t assumed_block = kMinRuleBytes;  // These two are as in Conditions.
  std::uint32_t counted_beyond = 0;
  std::uint64_t allocated = 0;
  std::uint64_t retired_beyond = 0;
};

// The largest block that the edits themselves give a rule.
std::uint32_t largest_given(std::span<const RuleEdit> edits);

// A replacement can join a new match to a kept comment, or the reverse. A later edit then finds a block that
// is up to a comment larger than any that the table has or an edit gives, however many such joins precede it.
bool may_join(const RuleEdit& edit);
std::uint32_t grown(std::uint32_t block);

// Takes each rule to have a block of `largest`, which is at least largest_given().
ChangePrice price_alike(std::span<const RuleEdit> edits, std::uint32_t largest);

// `block_of` gives the largest block of the rules that have a number before the change.
ChangePrice price_each(std::span<const RuleEdit> edits,
                       const std::function<std::uint32_t(std::uint32_t number)>& block_of);

// The blocks that a client's changes give to rules, from when each is sent until this host has applied it.
class BlocksOnTheirWay {
 public:
  struct Block {
    std::uint32_t number = 0;
    std::uint32_t bytes = 0;  // by the edit alone
    bool may_join = false;
  };
  using Blocks = std::vector<Block>;

  Blocks add(std::span<const RuleEdit> edits);
  void remove(const Blocks& added);
  std::uint32_t largest() const { return largest_; }
  std::uint32_t largest(std::uint32_t number) const;
  bool may_join() const { return joins_ != 0; }
  bool may_join(std::uint32_t number) const;

 private:
  mutable std::mutex mutex_;
  std::multiset<std::pair<std::uint32_t, std::uint32_t>> blocks_;  // numbers and bytes
  std::multiset<std::uint32_t> joining_;                           // numbers
  std::multiset<std::uint32_t> sizes_;
  std::atomic<std::uint32_t> largest_ = 0;
  std::atomic<std::size_t> joins_ = 0;
};

}  // namespace gracetree::classifier
