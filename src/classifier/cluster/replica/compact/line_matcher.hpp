// Pairs the lines of a load with the live rules that share their matches.
//
// A compact table cannot be searched by match. So the lines are, through a hash table that is built with
// them, and at the switch one pass over the live rules visits every line that has a partner.
#pragma once

#include "classifier/cluster/replica/compact/layout.hpp"

namespace gracetree::classifier::compact {

class LineMatcher {
 public:
  static std::size_t bytes_for(std::uint64_t lines) {
    return (slots_for(lines) + lines) * sizeof(std::uint32_t);
  }

  // The lines fill the leaves in order. `memory` is zeroed.
  LineMatcher(std::span<Leaf* const> leaves, std::uint32_t lines, std::byte* memory);

  // Resolves each line that has a partner among the rules from this leaf on. For one call.
  void resolve(const Leaf* live, const Domain& domain);

 private:
  using Line = std::uint32_t;  // from 1
  static constexpr Line kResolved = UINT32_MAX;

  static std::uint64_t slots_for(std::uint64_t lines) { return lines + lines / 2 + 1; }
  void resolve(Line line, const Rule& partner);
  const Leaf::Body& body(Line line) const {
    return leaves_[(line - 1) / Leaf::kRules]->bodies[(line - 1) % Leaf::kRules];
  }
  // Hashes a leaf's matches, and starts fetching their slots.
  std::array<std::uint64_t, Leaf::kRules> hashes_of(const Leaf& leaf) const;
  std::size_t home_of(std::uint64_t hash) const;
  // The slot that has the match, or else the empty one where it belongs.
  std::uint32_t& slot_for(const Match& match, std::uint64_t hash) const;

  std::span<Leaf* const> leaves_;
  std::uint32_t line_mask_;
  std::span<std::uint32_t> slots_;  // the match's first unresolved line, and above it some bits of its hash
  std::span<Line> next_;            // for each line, the next with its match, or 0, or kResolved
};

// Gives a line what it lacks. `partner` may be null.
void resolve_entry(Leaf& leaf, unsigned entry, const Rule* partner);

}  // namespace gracetree::classifier::compact
