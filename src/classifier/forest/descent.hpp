// Finding the entries that hold a key.
#pragma once

#include <functional>
#include <span>

#include "classifier/forest/forest.hpp"

namespace gracetree::classifier {

inline constexpr std::size_t kKeysAtOnce = 32;
using KeySet = std::uint32_t;

template <typename Visit>
void for_each_below(std::size_t count, Visit visit) {
  std::size_t key = 0;
  for (; key + 2 <= count; key += 2) {
    visit(key);
    visit(key + 1);
  }
  if (key < count) visit(key);
}

// The end of a full burst's loop is easier to predict.
template <typename Visit>
void for_each_key(std::uint64_t keys, Visit visit) {
  if (keys != KeySet(~0U)) return host::for_each_bit(keys, visit);
#pragma GCC unroll 4
  for (std::size_t key = 0; key < kKeysAtOnce; ++key) visit(key);
}

// The best entry that holds a key.
struct Candidate {
  static constexpr Score kNone = kNoScore - 1;
  static constexpr SlotPosition kTied{UINT32_MAX};  // several entries have the best score

  Score score = kNone;
  SlotPosition position{};
};

struct alignas(64) Candidates {
  std::array<Score, kKeysAtOnce> scores;
  std::array<SlotPosition, kKeysAtOnce> positions;
  KeySet keys;  // that have a candidate
};

// `slots` are the index's, and are only prefetched.
template <std::size_t kWords>
void find_candidates(const Forest& forest, const Slot* slots, std::span<const Key<kWords>> keys,
                     Candidates& found);

template <std::size_t kWords>
Candidate find_candidate(const Forest& forest, const Key<kWords>& key);

// Asks for the first edges that a lone key will follow, or for what those lead to.
enum class Reach : std::uint8_t { kEdges, kTargets };
template <std::size_t kWords>
void prefetch_way(const Forest& forest, const Key<kWords>& key, Reach reach);

// Is given an entry, and returns the score of the best rule so far. Made from std::ref(), it allocates
// nothing.
using CandidateVisitor = std::function<Score(Score, SlotPosition)>;

// Visits each entry that holds the key and is no worse than the best rule so far.
template <std::size_t kWords>
void for_each_candidate(const Forest& forest, const Key<kWords>& key, const CandidateVisitor& visit);

}  // namespace gracetree::classifier
