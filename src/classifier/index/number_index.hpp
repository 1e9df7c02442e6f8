// Finds rules by number. An entry gives the position of a rule's slot, so replacing a rule in place leaves
// the entry alone. An entry is only a hint: the caller reads the slot and checks the rule.
//
// Any number of rules may share a number. A full bucket therefore has two successors for each tag, and the
// hash of a rule's whole key picks between them. Rules with one number fill a binary tree, and adding,
// removing or finding one of them takes steps in proportion to the tree's depth.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <set>
#include <vector>

#include "classifier/hash.hpp"
#include "classifier/lookup/vector.hpp"
#include "classifier/rule.hpp"

namespace gracetree::classifier {

// Names a slot of an index: eight times its bucket, plus its place there.
enum class SlotPosition : std::uint32_t {};

// Counts the entries that passed a bucket because it was full. It sticks at 255.
using OverflowCount = std::atomic<std::uint8_t>;

inline void add_to(OverflowCount& count, int change) {
  std::uint8_t seen = count.load();
  while (seen != UINT8_MAX && !count.compare_exchange_weak(seen, static_cast<std::uint8_t>(seen + change))) {
  }
}

struct alignas(64) NumberBucket {
  static constexpr unsigned kEntries = 12;

  std::array<std::atomic<std::uint32_t>, kEntries> entries;  // a position plus 1, or 0
  std::array<std::atomic<std::uint8_t>, kEntries> tags;      // 0 in an empty entry
  std::array<OverflowCount, 4> overflows;

  OverflowCount& overflow(std::uint8_t tag) { return overflows[tag >> 6]; }

  // Bit i is set if entry i has the tag.
  std::uint32_t entries_with(std::uint8_t tag) const {
#ifdef GRACETREE_CLASSIFIER_X86
    const __m128i all = _mm_load_si128(reinterpret_cast<const __m128i*>(&tags));
    return _mm_movemask_epi8(_mm_cmpeq_epi8(all, _mm_set1_epi8(static_cast<char>(tag)))) &
           ((1U << kEntries) - 1);
#else
    std::uint32_t hits = 0;
    for (unsigned i = 0; i < kEntries; ++i) hits |= (tags[i].load() == tag ? 1U : 0U) << i;
    return hits;
#endif
  }

  // Calls `visit(position)` for each entry with the tag, until it returns true.
  template <typename Visit>
  bool any_with(std::uint8_t tag, Visit visit) const {
    for (std::uint32_t hits = entries_with(tag); hits != 0; hits &= hits - 1) {
      const std::uint32_t entry = entries[std::countr_zero(hits)].load();
      if (entry != 0 && visit(SlotPosition{entry - 1})) return true;
    }
    return false;
  }
};
static_assert(sizeof(NumberBucket) == 64);

class NumberIndex {
 public:
  NumberIndex(NumberBucket* buckets, std::uint32_t count) : buckets_(buckets), count_(count) {}

  // Evenly spaced numbers fill the buckets evenly, since the count is a prime.
  NumberBucket& home(std::uint32_t number) const { return buckets_[number % count_]; }
  static std::uint8_t tag_of(std::uint32_t number) {
    return static_cast<std::uint8_t>(multiply_high(stir(number), UINT8_MAX) + 1);
  }

  // Threads may add at once. Of two that add one key, at least one then finds both entries on its path.
  void add(const RuleKey& key, SlotPosition position) const;
  void remove(const RuleKey& key, SlotPosition position) const;

  // Calls `visit(position)` for each entry that may be of this key, until it returns true.
  template <typename Visit>
  bool any_for_key(const RuleKey& key, Visit visit) const {
    Path path = path_of(key.number);
    for (; !buckets_[path.bucket].any_with(path.tag, visit); advance(path, key)) {
      if (buckets_[path.bucket].overflow(path.tag) == 0 || path.steps / 64 > count_) return false;
    }
    return true;
  }

  // The same for each entry that may be of a rule with this number.
  template <typename Visit>
  bool any_for_number(std::uint32_t number, Visit visit) const {
    const Path start = path_of(number);
    if (buckets_[start.bucket].overflow(start.tag) == 0)
      return buckets_[start.bucket].any_with(start.tag, visit);
    std::set<std::uint32_t> seen;
    for (std::vector<std::uint32_t> open{start.bucket}; !open.empty();) {
      const std::uint32_t bucket = open.back();
      open.pop_back();
      if (!seen.insert(bucket).second) continue;
      if (buckets_[bucket].any_with(start.tag, visit)) return true;
      if (buckets_[bucket].overflow(start.tag) == 0) continue;
      for (const bool turn : {false, true}) open.push_back(successor(bucket, start.tag, turn));
    }
    return false;
  }

 private:
  struct Path {
    std::uint32_t bucket;
    std::uint8_t tag;
    std::uint64_t steps = 0;
  };

  Path path_of(std::uint32_t number) const { return {number % count_, tag_of(number)}; }
  // One successor is the next bucket, so that every bucket can be reached from every other.
  std::uint32_t successor(std::uint32_t bucket, std::uint8_t tag, bool turn) const {
    return static_cast<std::uint32_t>((turn ? mix(std::uint64_t{bucket} << 8 | tag) : bucket + 1) % count_);
  }
  void advance(Path& path, const RuleKey& key) const;

  NumberBucket* buckets_;
  std::uint32_t count_;
};

// Of all the fields of a key.
std::uint64_t hash_of(const RuleKey& key);

}  // namespace gracetree::classifier
