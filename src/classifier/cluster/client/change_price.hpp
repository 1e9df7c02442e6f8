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

// Takes each rule to have a block of `largest`, which is at least largest_given().
ChangePrice price_alike(std::span<const RuleEdit> edits, std::uint32_t largest);

// `block_of` gives the largest block of the rules that have a number before the change.
ChangePrice price_each(std::span<const RuleEdit> edits,
                       const std::function<std::uint32_t(std::uint32_t number)>& block_of);

// The blocks that a client's changes give to rules, from when each is sent until this host has applied it.
class BlocksOnTheirWay {
 public:
  using Blocks = std::vector<std::pair<std::uint32_t, std::uint32_t>>;  // numbers and bytes

  Blocks add(std::span<const RuleEdit> edits);
  void remove(const Blocks& added);
  std::uint32_t largest() const { return largest_; }
  std::uint32_t largest(std::uint32_t number) const;

 private:
  mutable std::mutex mutex_;
  std::multiset<Blocks::value_type> blocks_;
  std::multiset<std::uint32_t> sizes_;
  std::atomic<std::uint32_t> largest_ = 0;
};

}  // namespace gracetree::classifier
