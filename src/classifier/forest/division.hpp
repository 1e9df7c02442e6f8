// Which of a table's rules are left to hashing. For millions of rules of a few shapes, the index is as quick
// as a forest, and takes no more memory.
#pragma once

#include "classifier/forest/prefix_sieve.hpp"
#include "classifier/index/index.hpp"

namespace gracetree::classifier {

// False if the index has few tuples and no key with many rules, unless it is a long list of prefixes.
bool gains_from_forest(const Index& index, std::uint64_t rules);

class Division {
 public:
  // Nothing if the table is best without a forest. The caller is in a read section.
  static std::optional<Division> of(const Index& index, std::uint64_t rules);

  std::span<const HashedTuple> hashed() const { return std::span(hashed_).first(count_); }
  // Whether a crowd has formed since, which may be in a hashed tuple.
  bool is_outdated(const Index& index) const { return count_ != 0 && !had_crowd_ && index.header->has_crowd; }
  PrefixSieve::Shape sieve() const { return sieve_; }
  // The place of the rule's tuple in hashed(), or nothing if the rule belongs in the trees.
  std::optional<unsigned> place_of(const Index& index, Ref held) const;

 private:
  static std::optional<Division> choose(const Index& index, std::uint64_t rules);
  static std::optional<Division> of_prefixes(const Index& index, std::uint64_t rules);
  static std::optional<Division> of_common_shapes(const Index& index, std::uint64_t rules);

  PrefixSieve::Shape sieve_;
  bool had_crowd_ = false;
  std::uint32_t count_ = 0;
  std::array<HashedTuple, 8 * sizeof(HashedSet)> hashed_;
};

// A forest takes all the rules of a table that has no more than this. Tests lower it.
inline std::uint64_t most_rules_undivided = 1 << 18;

}  // namespace gracetree::classifier
