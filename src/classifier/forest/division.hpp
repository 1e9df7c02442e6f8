// Which of a table's rules are left to hashing. For millions of rules of a few shapes, the index is as quick
// as a forest, and takes no more memory.
#pragma once

#include "classifier/index/index.hpp"

namespace gracetree::classifier {

// False if the index has few tuples, and no key with many rules.
bool gains_from_forest(const Index& index, std::uint64_t rules);

class Division {
 public:
  // Nothing if the table is best without a forest. The caller is in a read section.
  static std::optional<Division> of(const Index& index, std::uint64_t rules);

  std::span<const HashedTuple> hashed() const { return std::span(hashed_).first(count_); }
  bool is_hashed(const Index& index, Ref held) const;

 private:
  std::uint32_t count_ = 0;
  std::array<HashedTuple, 8> hashed_;
};

// A forest takes all the rules of a table that has no more than this. Tests lower it.
inline std::uint64_t most_rules_undivided = 1 << 18;

}  // namespace gracetree::classifier
