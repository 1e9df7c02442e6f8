// What a change counts for against the cap on retired bytes.
//
// The heap holds the table as of the last free, and all that has been allocated since. So it is the new
// blocks that must fit under the cap, which bounds insertions too while frees are held. An edit that retires
// more than it allocates counts for the rest as well.
#pragma once

#include <functional>
#include <map>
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

// The longest of the two parts of a rule's details, which replacements give separately.
struct DetailParts {
  std::uint32_t terms = 0;  // all but the comment
  std::uint32_t comment = 0;

  static DetailParts of(const PackedDetails* details);
  void raise(const DetailParts& other);
  std::uint32_t joined_block() const { return kMinRuleBytes + terms + comment; }
};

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
    DetailParts parts;
    bool may_join = false;
  };
  using Blocks = std::vector<Block>;

  Blocks add(std::span<const RuleEdit> edits);
  void remove(const Blocks& added);
  std::uint32_t largest() const { return largest_; }
  std::uint32_t largest(std::uint32_t number) const;
  bool may_join() const { return joins_ != 0; }
  DetailParts parts(std::uint32_t number) const;

 private:
  using BytesByNumber = std::multiset<std::pair<std::uint32_t, std::uint32_t>>;
  static std::uint32_t largest_in(const BytesByNumber& all, std::uint32_t number);

  mutable std::mutex mutex_;
  BytesByNumber blocks_, terms_, comments_;
  std::multiset<std::uint32_t> sizes_;
  std::atomic<std::uint32_t> largest_ = 0;
  std::atomic<std::size_t> joins_ = 0;
};

// What a client's replacements may have given to rules, where it has not heard their verdicts.
class UnheardJoins {
 public:
  void add(std::uint32_t number, const DetailParts& parts);
  void clear();
  bool any() const { return any_; }
  DetailParts parts(std::uint32_t number) const;

 private:
  static constexpr std::size_t kMostNumbers = 1 << 18;

  mutable std::mutex mutex_;
  std::map<std::uint32_t, DetailParts> by_number_;
  DetailParts of_the_rest_;  // once kMostNumbers are noted
  std::atomic<bool> any_ = false;
};

}  // namespace gracetree::classifier
