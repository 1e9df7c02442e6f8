// Finds the leaf for a key. It takes 16 bytes of private memory for each leaf, and each agent makes its own.
#pragma once

#include <vector>

#include "classifier/cluster/replica/compact/layout.hpp"

namespace gracetree::classifier::compact {

class Directory {
 public:
  bool empty() const { return groups_.empty(); }
  Leaf& leaf_for(const RuleKey& key) const;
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
  struct Position {
    std::size_t group, entry;
  };

  static std::size_t search(const std::vector<Entry>& entries, const RuleKey& key);
  Position position_of(const RuleKey& key) const;

  std::vector<std::vector<Entry>> groups_;
  std::vector<Entry> firsts_;  // of each group
};

}  // namespace gracetree::classifier::compact
