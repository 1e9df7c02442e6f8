// A table's compiled form: a few decision trees for each family of addresses, in one heap block. Each entry
// is in one tree, in every cell that it touches. Writers edit the trees in place; see follower.hpp.
//
// The index owns the rules, and can answer every lookup by itself. A forest only names a candidate, by its
// score and the position of its slot, and the lookup checks the rule that it finds there. So a replacement in
// place leaves the forest alone, and an entry that outlives its rule costs only time.
#pragma once

#include "classifier/forest/division.hpp"
#include "classifier/forest/set_signs.hpp"
#include "classifier/forest/tree.hpp"
#include "classifier/index/search.hpp"

namespace gracetree::classifier {

inline constexpr unsigned kMostTrees = 16;

struct alignas(64) Forest {
  static constexpr std::uint64_t kLost = UINT64_MAX / 4;
  // To insert or erase one rule's entries. A step reads one edge, leaf or lane.
  static constexpr std::uint64_t kStepsForRule = 512;

  // The roots in use come first, and have a target.
  using Roots = std::array<SharedEdge, kMostTrees>;

  template <std::size_t kWords>
  TreeMemory<kWords> memory() const {
    return {reinterpret_cast<std::byte*>(const_cast<Forest*>(this))};
  }
  // Its cells follow this header.
  PrefixSieve sieve() const {
    return {division.sieve(), reinterpret_cast<PrefixSieve::Cell*>(const_cast<Forest*>(this) + 1)};
  }
  // If has_set_signs. They follow the cells.
  const SetSigns& set_signs() const {
    return *reinterpret_cast<const SetSigns*>(reinterpret_cast<const std::byte*>(this + 1) +
                                              division.sieve().cells());
  }
  static constexpr std::size_t family_of(std::size_t words) { return words == kIpv4Words ? 0 : 1; }

  // Whether the forest has every rule of each epoch that began before this call.
  bool is_current() const { return missing.load() == 0; }
  bool is_lost() const { return missing.load() == kLost; }

  bool has_roots() const { return (roots[0][0].load().target | roots[1][0].load().target) != 0; }

  // Another index has other tuples, so a division is good only for its own.
  bool serves(const Index& index) const { return index_id == index.id() || division.hashed().empty(); }

  // Among many rules that no cut separates, an edit reads them all. So steps are counted, and edits may take
  // kStepsForRule on average. Past most_debt() a new plan is cheaper, and the forest takes no more edits.
  std::uint64_t most_debt() const { return (1 << 23) + planned_bytes / 16; }
  bool is_overworked() const { return debt.load(host::kRelaxed) > most_debt(); }
  void charge(std::uint64_t steps) { debt.store(debt.load(host::kRelaxed) + steps, host::kRelaxed); }
  void credit_rule() {
    if (!is_overworked())
      debt.store(std::max(debt.load(host::kRelaxed), kStepsForRule) - kStepsForRule, host::kRelaxed);
  }

  // Whether it is time for a new plan, since edits give worse trees.
  bool is_worn(const Index& index, std::uint64_t rules) const {
    constexpr std::uint64_t kFewBytes = 4096, kFewInsertions = 1 << 16;
    // A sieve keeps the cells of erased rules.
    const std::uint64_t most_insertions = (sieve() ? planned_rules / 2 : 2 * planned_rules) + kFewInsertions;
    return is_lost() || index_id != index.id() || has_strays || division.is_outdated(index) ||
           used_bytes > planned_bytes + planned_bytes / 4 + kFewBytes || insertions > most_insertions ||
           rules < planned_rules / 2 || debt > most_debt() / 2;
  }

  // Calls `visit(entry)` for each entry that the forest should have for what a slot holds.
  template <typename Visit>
  void for_each_entry_of(const Index& index, const IndexEntry& indexed, Visit visit) const {
    if (!is_block(indexed.held) || division.place_of(index, indexed.held)) return;
    for_each_signed_entry(index.stored(indexed.held), indexed.position, visit);
  }
  template <typename Visit>
  void for_each_signed_entry(const StoredRule& version, SlotPosition position, Visit visit) const {
    for_each_entry(version, scoring.of(version.rule.key), position, [&](auto entry) {
      if (has_set_signs) [[unlikely]]
        entry.forbidden_signs =
            set_signs().forbidden(entry.forbidden_signs, SetSigns::terms_of(version.details()));
      visit(entry);
    });
  }

  // As for_each_entry_of(), but a hashed rule is admitted to the sieve.
  template <typename Insert>
  void take_in(const Index& index, const IndexEntry& indexed, Insert insert) {
    if (!is_block(indexed.held)) return;
    const RuleKey& key = index.rule(indexed.held)->key;
    if (const std::optional<unsigned> hashed = division.place_of(index, indexed.held))
      return sieve().admit(key.match, *hashed);
    // The next plan gives a new term a bit, if one is left.
    for (const SetSigns::Term term : SetSigns::terms_of(index.stored(indexed.held).details())) {
      if (term != 0 && (!has_set_signs || (set_signs().bit_of(term) == 0 && set_signs().terms.back() == 0)))
        has_strays = true;
    }
    for_each_signed_entry(index.stored(indexed.held), indexed.position, insert);
  }

  // Calls `visit(block)` for each version that may have the score. False if there are too many to try.
  template <typename Visit>
  bool for_each_scored(const Index& index, Score score, Visit visit) const {
    unsigned left = 32;
    for_each_numbered(index, scoring.number_of(score), [&](const IndexEntry& indexed) {
      visit(indexed.held);
      return --left == 0;
    });
    return left != 0 && score != kWorstScore;
  }

  // These never change.
  std::uint32_t zero = 0;  // where a rule has its number; see holds_rule()
  Scoring scoring;
  Ref log;                     // the table's LinkLog
  std::uint64_t index_id = 0;  // in any other index the positions are wrong, and rules are found by number

  // Release 0.7.0 reads these three as one whole byte, which must then be 0 or 1.
  bool is_large : 1 = false;  // for a core's own cache
  bool has_set_signs : 1 = false;
  std::uint8_t spare_bits : 6 = 0;
  bool lists_ipv6_sources = false;  // as planned; answers do not depend on it
  // If has_set_signs: whether many packets reach a rule with a set. Lookups write it, and no answer depends
  // on it.
  mutable std::atomic<bool> asks_sets_first = false;

  host::Word missing = kLost;  // 0, or the count of the log that `applied` must reach before lookups may come
  Division division;           // never changes
  alignas(64) std::array<Roots, 2> roots;

  // Lookups read none of the rest, which only the holder of the forest's lock writes.
  alignas(64) host::Word applied = 0;  // records of the log
  host::Word used_bytes = 0;
  host::Word insertions = 0;
  std::atomic<bool> has_strays = false;  // entries whose rules are gone; anyone may set it
  std::uint64_t capacity = 0, planned_bytes = 0, planned_rules = 0;
  // For each tree, the leaf that takes the first entries of empty cells.
  std::array<std::array<std::uint32_t, kMostTrees>, 2> open_leaves{};
  host::Word debt = 0;  // in steps; any value in a forest of release 0.6
};

}  // namespace gracetree::classifier
