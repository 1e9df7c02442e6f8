// Finds rules by number. An entry gives the position of a rule's slot, so replacing a rule in place leaves
// the entry alone. An entry is only a hint: the caller reads the slot and checks the rule.
//
// Any number of rules may share a number. They form a binary tree of small groups, and the hash of a rule's
// whole key picks its way down. Each group is a key of its own in one hash table, with its own probe
// sequence, so no numbering crowds a part of the table. A group has children only if an entry, its fork, says
// so. A search therefore stays in the tree of its own number.
//
// A fork is pruned once both its children are empty. The children follow from the fork's bits alone, so that
// is right even for two groups that happen to share one.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <functional>
#include <optional>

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

  std::array<std::atomic<std::uint32_t>, kEntries> entries;  // a position plus 1, a fork, or 0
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

  // Calls `visit(entry)` for each entry with the tag, until it returns true.
  template <typename Visit>
  bool any_with(std::uint8_t tag, Visit visit) const {
    for (std::uint32_t hits = entries_with(tag); hits != 0; hits &= hits - 1) {
      const std::uint32_t entry = entries[std::countr_zero(hits)].load();
      if (entry != 0 && visit(entry)) return true;
    }
    return false;
  }
};
static_assert(sizeof(NumberBucket) == 64);

// What shared numbers cost an index. Rebuilder reads it.
struct NumberCosts {
  std::atomic<std::uint32_t> forks;
  std::atomic<std::uint32_t> empty_groups_searched;  // in trees that could not be pruned
};

class NumberIndex {
 public:
  struct Group {
    std::uint64_t hash;
    std::uint32_t bucket;  // the first of its probe sequence
    std::uint32_t depth;

    std::uint8_t tag() const { return static_cast<std::uint8_t>(((hash & 0xFFFF) * UINT8_MAX >> 16) + 1); }
    std::uint32_t fork() const { return static_cast<std::uint32_t>(hash >> 16 | 1) * 8; }
  };

  // `count` is a prime.
  NumberIndex(NumberBucket* buckets, std::uint32_t count, std::uint32_t seed, NumberCosts& costs,
              std::atomic<std::uint32_t>& doomed_fork)
      : buckets_(buckets), count_(count), seed_(seed), costs_(costs), doomed_fork_(doomed_fork) {}

  // Numbers in a row get buckets in a row, a page of them at a time, which makes loads faster.
  Group root_of(std::uint32_t number) const {
    constexpr std::uint32_t kRun = 64;
    const std::uint64_t run = mix(std::uint64_t{seed_} << 32 | number / kRun);
    const std::uint32_t bucket = multiply_high(static_cast<std::uint32_t>(run >> 32), count_) + number % kRun;
    return {run + number % kRun * 0x9E37'79B9'7F4A'7C15, bucket < count_ ? bucket : bucket % count_, 0};
  }
  NumberBucket& home(const Group& root) const { return buckets_[root.bucket]; }
  NumberBucket& home(std::uint32_t number) const { return buckets_[root_of(number).bucket]; }
  // The position that most likely has the number's rule, from the first bucket alone.
  std::optional<SlotPosition> guess(std::uint32_t number) const {
    const Group root = root_of(number);
    std::optional<SlotPosition> found;
    buckets_[root.bucket].any_with(root.tag(), [&](std::uint32_t entry) {
      if (!is_fork(entry)) found = SlotPosition{entry - 1};
      return found.has_value();
    });
    return found;
  }

  // Threads may add at once. Of two that add one key, at least one then finds both entries on its path.
  void add(const RuleKey& key, SlotPosition position) const;
  // Returns whether the entry was below a fork.
  bool remove(const RuleKey& key, SlotPosition position) const;

  // Gives the key of the rule in a slot, or null.
  using KeyAt = std::function<const RuleKey*(SlotPosition)>;
  // Takes back the forks on the key's way that lead to no rule. One thread at a time may prune. It names each
  // fork, and then checks that nobody else has begun to add. So if it is paused, later adders know to make
  // a second one.
  void prune(const RuleKey& key, const KeyAt& key_at, const std::function<bool()>& is_only_adder) const;

  // Calls `visit(position)` for each entry that may be of this key, until it returns true.
  template <typename Visit>
  bool any_for_key(const RuleKey& key, Visit visit) const {
    for (Group group = root_of(key.number);; group = child_for(group, key)) {
      const Census census = search(group, visit);
      if (census.stopped || census.forks == 0) return census.stopped;
    }
  }

  // The same for each entry that may be of a rule with this number.
  template <typename Visit>
  bool any_for_number(std::uint32_t number, Visit visit) const {
    return any_for_number(root_of(number), visit);
  }
  template <typename Visit>
  bool any_for_number(const Group& root, Visit visit) const {
    const Census census = search(root, visit);
    return census.stopped || (census.forks != 0 && any_below(root, visit));
  }
  // The same for the root's own group alone, in constant time. True also if there are groups below.
  template <typename Visit>
  bool any_in_root(const Group& root, Visit visit) const {
    const Census census = search(root, visit);
    return census.stopped || census.forks != 0;
  }

 private:
  static constexpr unsigned kRulesInGroup = NumberBucket::kEntries / 2;
  // Only versions of one key get this deep. Their group takes any number.
  static constexpr unsigned kMostDepth = 40;

  struct Census {
    unsigned rules = 0;  // with those of other groups that have the same tag
    unsigned forks = 0;
    bool stopped = false;  // by the visitor
  };

  // No slot's position is 7 modulo 8.
  static bool is_fork(std::uint32_t entry) { return entry % 8 == 0; }

  // A child has the tag after its parent's. If two groups on a key's way had one tag, remove() could find the
  // entry through the wrong group, and lower the counts of buckets that the entry never passed.
  Group child_of(const Group& parent, unsigned side) const {
    static_assert(kMostDepth < UINT8_MAX);
    const std::uint64_t mixed = mix(mix(std::uint64_t{seed_} << 32 | parent.fork() | side) + parent.tag());
    const std::uint64_t hash = mixed >> 16 << 16 | (parent.tag() % UINT8_MAX * 257U + 1);
    return {hash, multiply_high(static_cast<std::uint32_t>(hash >> 32), count_), parent.depth + 1};
  }
  Group child_for(const Group& parent, const RuleKey& key) const;
  std::uint32_t bucket_after(std::uint32_t bucket, const Group& group) const;

  template <typename Visit>
  Census search(const Group& group, Visit& visit) const {
    Census census;
    for (std::uint32_t bucket = group.bucket, steps = 1;; bucket = bucket_after(bucket, group), ++steps) {
      census.stopped = buckets_[bucket].any_with(group.tag(), [&](std::uint32_t entry) {
        if (is_fork(entry)) [[unlikely]] {
          census.forks += entry == group.fork() && group.depth < kMostDepth ? 1 : 0;
          return false;
        }
        ++census.rules;
        return visit(SlotPosition{entry - 1});
      });
      if (census.stopped || buckets_[bucket].overflow(group.tag()) == 0 || steps == count_) return census;
    }
  }

  template <typename Visit>
  [[gnu::noinline]] bool any_below(const Group& root, Visit& visit) const {
    constexpr std::uint32_t kFewEmpty = 2 * kMostDepth;
    std::array<Group, kMostDepth + 2> open{child_of(root, 0), child_of(root, 1)};
    std::uint32_t rules = 0;
    std::uint32_t empty = 0;
    Census census;
    for (std::size_t left = 2; left > 0 && !census.stopped;) {
      const Group group = open[--left];
      census = search(group, visit);
      rules += census.rules;
      empty += census.rules == 0 ? 1 : 0;
      for (unsigned side = 0; census.forks != 0 && side < 2; ++side) open[left++] = child_of(group, side);
    }
    if (empty > kFewEmpty + 2 * rules) costs_.empty_groups_searched += empty;
    return census.stopped;
  }

  bool is_empty(const Group& group, const KeyAt& key_at) const;
  void put(const Group& group, std::uint32_t entry) const;
  bool take(const Group& group, std::uint32_t entry) const;

  NumberBucket* buckets_;
  std::uint32_t count_;
  std::uint32_t seed_;
  NumberCosts& costs_;
  std::atomic<std::uint32_t>& doomed_fork_;  // that prune() may yet take, or 0
};

// Of all the fields of a key.
std::uint64_t hash_of(const RuleKey& key);

}  // namespace gracetree::classifier
