#include "classifier/forest/division.hpp"

#include <numeric>

#include "classifier/index/placement.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kFewRules = 64;  // which fill only a few leaves
constexpr unsigned kFewTuples = 4;
constexpr unsigned kTimesMoreWithCrowd = 8;
constexpr std::uint64_t kMostInForest = 1 << 24;
constexpr std::uint64_t kSampledRules = 1 << 14;

// Calls `visit(tuple, key)`.
template <typename Visit>
void for_each_sampled(const Index& index, std::uint64_t rules, Visit visit) {
  for_each_indexed(
      index,
      [&](const IndexEntry& indexed) { visit(tuple_of(index, indexed.held), index.rule(indexed.held)->key); },
      0, static_cast<unsigned>(rules / kSampledRules + 1));
}

// Each sampled rule's tuple, with its number as the floor, in order of number.
std::vector<HashedTuple> sample_of(const Index& index, std::uint64_t rules) {
  std::vector<HashedTuple> sample;
  for_each_sampled(index, rules, [&](unsigned tuple, const RuleKey& key) {
    sample.push_back({tuple, key.number});
  });
  std::ranges::sort(sample, {}, &HashedTuple::floor);
  return sample;
}

// Packets of rules below a tuple's floor skip that tuple. So a few rules far ahead of the tuple's others are
// better in the forest. Nothing if too few rules would be left.
std::optional<std::uint32_t> floor_for(std::span<const HashedTuple> sample, std::uint32_t tuple) {
  constexpr std::int64_t kCostInForest = 200;  // of one rule, against the gain from one rule's packets
  constexpr std::int64_t kLeastShare = 64;
  std::uint32_t floor = 0;
  std::int64_t rank = 0, own = 0, best_gain = INT64_MIN;
  for (const HashedTuple& rule : sample) {
    const std::int64_t gain = rank++ - kCostInForest * own;
    if (rule.tuple != tuple) continue;
    if (gain > best_gain) floor = rule.floor;
    best_gain = std::max(best_gain, gain);
    ++own;
  }
  return own * kLeastShare > rank ? std::optional(floor) : std::nullopt;
}

Tuple tuple_at(const Index& index, unsigned tuple) {
  return Tuple::unpack(index.header->tuples[tuple].packed.load());
}

bool has_both_addresses(const Tuple& tuple) { return tuple.source != 0 && tuple.destination != 0; }

// A shorter prefix would set too many of a sieve's cells.
bool can_be_sifted(const Tuple& tuple) {
  return !has_both_addresses(tuple) && tuple.source + tuple.destination >= 12;
}

// For an index of few tuples.
bool is_list_of_prefixes(const Index& index) {
  if (!index.is_large()) return false;
  unsigned sifted = 0;
  for (unsigned tuple = 0; tuple < index.few_tuples(); ++tuple) {
    if (has_both_addresses(tuple_at(index, tuple))) return false;
    sifted += can_be_sifted(tuple_at(index, tuple)) ? 1 : 0;
  }
  return sifted > 1;
}

bool needs_trees(const Index& index) {
  return index.sifts() || index.has_wide_rules() || index.header->has_crowd.load();
}

// A sieve's cell, and which of the two addresses picks it.
using SidedCell = std::uint64_t;

// The sieve passes every packet for a network that has many rules, such as one under attack, and those rules
// lie in many tuples. So a tuple is worth hashing only if most of its rules have their cells to themselves.
bool is_scattered(const Tuple& tuple, std::span<const SidedCell> cells,
                  std::span<const SidedCell> all_sorted) {
  // In a very long list the sample may have just one of a network's port rules.
  const std::size_t least = tuple.bits() > tuple.source + tuple.destination ? 8 : 1;
  std::size_t alone = 0;
  for (const SidedCell cell : cells) {
    const auto [first, end] = std::equal_range(all_sorted.begin(), all_sorted.end(), cell);
    alone += end - first == 1 ? 1 : 0;
  }
  return alone >= least && alone * 2 >= cells.size();
}

// Up to `most` tuples that have nearly all the rules, spread over many of a sieve's cells; or none.
std::vector<unsigned> tuples_of_prefixes(const Index& index, std::uint64_t rules, unsigned bits,
                                         std::size_t most) {
  std::array<std::vector<SidedCell>, kMaxTuples> cells;
  std::vector<SidedCell> all;
  std::size_t sampled = 0, spread = 0;
  for_each_sampled(index, rules, [&](unsigned tuple, const RuleKey& key) {
    ++sampled;
    if (tuple == kWideTuple || !can_be_sifted(tuple_at(index, tuple))) return;
    const bool by_source = tuple_at(index, tuple).source != 0;
    const SidedCell cell = (by_source ? key.match.source : key.match.destination) >> (32 - bits);
    cells[tuple].push_back(all.emplace_back(2 * cell + (by_source ? 1 : 0)));
  });
  std::ranges::sort(all);
  std::vector<unsigned> tuples;
  for (unsigned tuple = 0; tuple < kMaxTuples; ++tuple) {
    if (!is_scattered(tuple_at(index, tuple), cells[tuple], all)) continue;
    std::ranges::sort(cells[tuple]);
    cells[tuple].erase(std::unique(cells[tuple].begin(), cells[tuple].end()), cells[tuple].end());
    tuples.push_back(tuple);
  }
  std::ranges::stable_sort(tuples, std::greater{}, [&](unsigned tuple) { return cells[tuple].size(); });
  tuples.resize(std::min(tuples.size(), most));
  for (const unsigned tuple : tuples) spread += cells[tuple].size();
  return spread * 10 >= sampled * 9 ? tuples : std::vector<unsigned>();
}

}  // namespace

bool gains_from_forest(const Index& index, std::uint64_t rules) {
  if (rules <= kFewRules) return rules != 0;
  return needs_trees(index) || is_list_of_prefixes(index);
}

std::optional<Division> Division::of(const Index& index, std::uint64_t rules) {
  const bool had_crowd = index.header->has_crowd;
  std::optional<Division> division = choose(index, rules);
  if (division) division->had_crowd_ = had_crowd;
  return division;
}

std::optional<Division> Division::choose(const Index& index, std::uint64_t rules) {
  if (!gains_from_forest(index, rules)) return std::nullopt;
  if (rules > kFewRules && !needs_trees(index)) return of_prefixes(index, rules);
  // A crowd may be in any tuple, and only trees cut it apart.
  if (rules <= most_rules_undivided * (index.header->has_crowd.load() ? kTimesMoreWithCrowd : 1))
    return Division{};
  const std::optional<Division> sifted = of_prefixes(index, rules);
  return sifted ? sifted : of_common_shapes(index, rules);
}

std::optional<Division> Division::of_prefixes(const Index& index, std::uint64_t rules) {
  Division division;
  // Two to four cells for each rule, down to the longest prefixes that the internet routes.
  division.sieve_.bits = static_cast<std::uint8_t>(std::min<unsigned>(std::bit_width(rules) + 1, 24));
  std::vector<unsigned> tuples(std::min<std::size_t>(index.tuples_to_search(), division.hashed_.size()));
  std::iota(tuples.begin(), tuples.end(), 0);
  if (needs_trees(index)) tuples = tuples_of_prefixes(index, rules, division.sieve_.bits, tuples.size());
  for (const unsigned tuple : tuples) {
    if (const Tuple shape = tuple_at(index, tuple); can_be_sifted(shape))
      (shape.source != 0 ? division.sieve_.by_source : division.sieve_.by_destination) |= 1
                                                                                          << division.count_;
    division.hashed_[division.count_++] = {tuple};
  }
  return !tuples.empty() ? std::optional(division) : std::nullopt;
}

std::optional<Division> Division::of_common_shapes(const Index& index, std::uint64_t rules) {
  Division division;
  const std::vector<HashedTuple> sample = sample_of(index, rules);
  std::uint64_t left = sample.size();
  for (std::uint32_t tuple = 0; tuple < kMaxTuples && division.count_ < division.hashed_.size(); ++tuple) {
    const std::optional<std::uint32_t> floor = floor_for(sample, tuple);
    if (!floor) continue;
    division.hashed_[division.count_++] = {tuple, *floor};
    left -= static_cast<std::uint64_t>(std::ranges::count(sample, tuple, &HashedTuple::tuple));
  }
  // A packet pays for both structures, so hashing must spare the forest nearly everything.
  const bool pays = division.count_ <= kFewTuples + 1 && left * 10 <= sample.size();
  if (!pays && rules <= kMostInForest) return Division{};
  return rules * left <= kMostInForest * sample.size() ? std::optional(division) : std::nullopt;
}

std::optional<unsigned> Division::place_of(const Index& index, Ref held) const {
  if (count_ == 0) return std::nullopt;
  const std::span<const HashedTuple> tuples = hashed();
  const auto found = std::ranges::find(tuples, tuple_of(index, held), &HashedTuple::tuple);
  if (found == tuples.end() || index.rule(held)->key.number < found->floor) return std::nullopt;
  return found - tuples.begin();
}

}  // namespace gracetree::classifier
