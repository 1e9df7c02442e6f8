#include "classifier/forest/division.hpp"

#include "classifier/index/placement.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kFewRules = 64;  // which fill only a few leaves
constexpr unsigned kFewTuples = 4;
constexpr unsigned kTimesMoreWithCrowd = 8;
constexpr std::uint64_t kMostInForest = 1 << 24;
constexpr std::uint64_t kSampledRules = 1 << 14;

// Each sampled rule's tuple, with its number as the floor, in order of number.
std::vector<HashedTuple> sample_of(const Index& index, std::uint64_t rules) {
  std::vector<HashedTuple> sample;
  const auto add = [&](const Place& place) {
    sample.push_back({tuple_of(index, place.held), index.rule(place.held)->key.number});
  };
  for_each_place(index, add, 0, static_cast<unsigned>(rules / kSampledRules + 1));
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

}  // namespace

bool gains_from_forest(const Index& index, std::uint64_t rules) {
  if (rules <= kFewRules) return rules != 0;
  return index.sifts() || index.has_wide_rules() || index.header->has_crowd.load();
}

std::optional<Division> Division::of(const Index& index, std::uint64_t rules) {
  if (!gains_from_forest(index, rules)) return std::nullopt;
  Division division;
  // A crowd may be in any tuple, and only trees cut it apart.
  if (rules <= most_rules_undivided * (index.header->has_crowd.load() ? kTimesMoreWithCrowd : 1))
    return division;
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

bool Division::is_hashed(const Index& index, Ref held) const {
  if (count_ == 0) return false;
  const std::span<const HashedTuple> tuples = hashed();
  const auto found = std::ranges::find(tuples, tuple_of(index, held), &HashedTuple::tuple);
  return found != tuples.end() && index.rule(held)->key.number >= found->floor;
}

}  // namespace gracetree::classifier
