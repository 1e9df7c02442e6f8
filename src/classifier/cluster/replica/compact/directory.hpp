// Finds the leaf for a key. It takes 16 bytes of private memory for each leaf, and each agent makes its own.
#pragma once

#include <vector>

#include "classifier/cluster/replica/compact/layout.hpp"

namespace gracetree::classifier::compact {

class Directory {
 public:
  bool empty() const { return groups_.empty(); }
  Leaf& leaf_for(const RuleKey& key) const;
  // Makes leaf_for() and Leaf::find() quick for up to kMostFetched numbers, by overlapping their cache
  // misses.
  static constexpr std::size_t kMostFetched = Writer::kEditsPrefetched;
  void prefetch(std::span<const std::uint32_t> numbers);
  std::vector<const Leaf*> in_order() const;
  // Null for the first.
  Leaf* before(const Leaf& leaf) const;

  // The first leaf comes first, and is never erased.
  void insert(Leaf& leaf);
  void erase(const Leaf& leaf);
  // Puts the leaf in place of the one with the same `low`. That one must still be readable.
  void replace(Leaf& leaf);

 private:
  struct Entry {
    std::uint32_t number;  // that of the leaf's `low`, so that a search reads few leaves
    Leaf* leaf;
  };
  // What prefetch() has found.
  struct Hint {
    Leaf* leaf;  // for every key with the number, or null
    std::uint32_t number;
    std::uint64_t version;
  };
  static constexpr unsigned kHintBits = 10;
  struct Position {
    std::size_t group, entry;
  };

  // These two give the last entry whose number is at most this one. The first entry's is.
  static const Entry* last_up_to(std::span<const Entry> entries, std::uint32_t number);
  static const Entry* search_from(std::span<const Entry> entries, const Entry* guess, std::uint32_t number);
  static std::size_t search(const std::vector<Entry>& entries, const RuleKey& key);
  Position position_of(const RuleKey& key) const;
  static std::size_t hint_for(std::uint32_t number) { return number * 0x9E37'79B1U >> (32 - kHintBits); }

  std::vector<std::vector<Entry>> groups_;
  std::vector<Entry> firsts_;  // of each group
  std::vector<Hint> hints_;
  std::uint64_t version_ = 0;  // rises whenever the leaves change
};

}  // namespace gracetree::classifier::compact
