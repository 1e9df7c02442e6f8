// A table's index, one heap block: a list of tuples, one array of buckets that all their hash tables share,
// and the index by number. Each rule is a heap block of its own, reached through exactly one slot.
//
// Invariants, which hold wherever a writer stops:
//  - A rule keeps its slot. The slot lies on the probe sequence of the rule's hash under the rule's tuple,
//    which is the oldest listed tuple that takes the rule and gives it the slot's fingerprint.
//  - Before a rule is visible, its tuple is listed, the tuple's bound is at most the rule's number, the
//    sieve admits it, every bucket before its own on the sequence counts it as overflowed, and the index by
//    number has its position.
//  - Tuples are only added, and bounds only fall. An overflow count is never too low. So erasures and killed
//    writers leave traces that cost lookups time, until rebuild.hpp replaces the index.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <optional>

#include "classifier/hash.hpp"
#include "classifier/index/number_index.hpp"
#include "classifier/index/sieve.hpp"
#include "classifier/index/tuple.hpp"
#include "classifier/index/wide_shape.hpp"
#include "classifier/lookup/vector.hpp"
#include "classifier/table/stored_rule.hpp"
#include "gracetree/types.hpp"

namespace gracetree::classifier {

// A slot's spare bits hold 16 bits of its rule's hash. An empty slot has kHidden. So does a plugged one,
// which has no block but is never used again; see editor.cpp.
using Fingerprint = std::uint32_t;  // as wide as a bucket's number, so that vectors of the two line up
inline constexpr Fingerprint kHidden = 0;
inline constexpr Ref kPlug = Ref::from_offset(0);

constexpr bool is_block(Ref held) { return held.tag() != kHidden; }
// For the changes of a slot that the heap need not know of.
inline std::atomic<std::uint64_t>& word_of(Slot& slot) {
  return reinterpret_cast<std::atomic<std::uint64_t>&>(slot);
}

// A place on a probe sequence.
struct Probe {
  std::uint32_t bucket;
  Fingerprint fingerprint;
};

struct alignas(64) Bucket {
  static constexpr unsigned kSlots = 7;
  static constexpr std::uint32_t kAllSlots = 0x1555;  // as slots_with() gives them

  std::array<Slot, kSlots> slots;
  // Rules that passed this bucket because it was full, counted by fingerprint. A count sticks at 255.
  std::array<std::atomic<std::uint8_t>, 8> overflows;

  std::atomic<std::uint8_t>& overflow(Fingerprint fingerprint) { return overflows[fingerprint >> 13]; }
  bool overflowed(Fingerprint fingerprint) const { return overflows[fingerprint >> 13].load() != 0; }

  // Bit 2i is set if slot i has `fingerprint`. The slot may have changed by the time it is loaded.
  std::uint32_t slots_with(Fingerprint fingerprint) const {
#ifdef GRACETREE_CLASSIFIER_X86
    const auto* line = reinterpret_cast<const __m128*>(this);
    const auto four_tags = [&](int first) {
      return _mm_srai_epi32(_mm_castps_si128(_mm_shuffle_ps(line[first], line[first + 1], 0xDD)), 16);
    };
    const __m128i tags = _mm_packs_epi32(four_tags(0), four_tags(2));
    return _mm_movemask_epi8(_mm_cmpeq_epi16(tags, _mm_set1_epi16(static_cast<short>(fingerprint)))) &
           kAllSlots;
#else
    std::uint32_t bits = 0;
    for (unsigned i = 0; i < kSlots; ++i) bits |= (slots[i].load().tag() == fingerprint ? 1U : 0U) << 2 * i;
    return bits;
#endif
  }

  // What the slot of the lowest bit holds, or the last slot if there is no bit.
  Ref first_of(std::uint32_t bits) const {
    return slots[static_cast<std::size_t>(__builtin_ctzll(bits | 0x1000)) / 2].load();
  }

  template <typename Visit>
  void for_each_of(std::uint32_t bits, Visit visit) const {
    for (; bits != 0; bits &= bits - 1) visit(first_of(bits));
  }
};
static_assert(sizeof(Bucket) == 64 && Ref::kTagShift == 48);

struct TupleEntry {
  std::atomic<std::uint64_t> packed;  // Tuple::pack(), set once by compare-and-swap
  // Tuple::mask(). Every writer that lowers the bound first stores the same words here.
  std::array<std::atomic<std::uint32_t>, 4> mask;
  // The complement of the lowest number ever put in this tuple, so that zeroed memory means "none".
  std::atomic<std::uint32_t> inverted_bound;
  std::uint32_t age_rank;  // its place in the order of listing, which sorting the list leaves alone

  // Acquire: pairs with the writer's update, so that `mask` is seen.
  std::uint32_t bound() const { return ~inverted_bound.load(std::memory_order_acquire); }
  PacketWords load_mask() const {
    const auto word = [this](int i) { return mask[i].load(std::memory_order_relaxed); };
    return {word(0), word(1), word(2), word(3)};
  }
};

inline constexpr std::uint32_t kNoNumber = UINT32_MAX;
inline constexpr unsigned kMaxTuples = 8 * sizeof(TupleSet);
// Stands for the tuple of every wide rule; see wide_shape.hpp.
inline constexpr unsigned kWideTuple = kMaxTuples;

// A tuple that lookups search beside a forest, which has the tuple's rules with numbers below the floor.
struct HashedTuple {
  std::uint32_t tuple = 0;  // its place in the list
  std::uint32_t floor = 0;
};

// For the longest probe sequences, how many buckets from the start have counts that are stuck. A rule that
// joins or leaves such a crowd has nothing to do there. Counts stay stuck, so an entry is right for good.
// Lookups read none.
class alignas(64) Crowds {
 public:
  static constexpr std::uint32_t kStride = 64;

  std::uint32_t stuck_steps(Probe home) const;
  // `steps` is a multiple of kStride.
  void note(Probe home, std::uint32_t steps);

 private:
  // The home's bucket 63..35 and fingerprint 34..19, and the strides.
  std::array<std::atomic<std::uint64_t>, 16> entries_;
};

struct alignas(64) IndexHeader {
  std::uint32_t zero;  // where a rule has its number; see holds_rule()
  std::uint32_t seed;
  std::uint32_t bucket_count;  // a prime, so that every probe sequence visits every bucket
  std::uint32_t number_bucket_count;
  NumberCosts number_costs;
  WideShapes wide;
  std::uint32_t more_crowds;                // tables of them, which end the block
  alignas(64) std::atomic<bool> has_crowd;  // some key has had dozens of rules
  std::atomic<std::uint32_t> doomed_fork;   // see NumberIndex::prune()
  Crowds crowds;
  alignas(64) std::array<TupleEntry, kMaxTuples> tuples;  // in the order of search
  Sieve sieve;
};

static_assert(offsetof(IndexHeader, tuples) == 256, "as in format 3");

// The dimensions of an index.
struct IndexShape {
  // With 8 rules for 3 buckets, fewer than 1 rule in 200 lies outside its first bucket.
  // A named table, of which there may be thousands, starts with fewer spare buckets.
  static IndexShape for_rules(std::uint64_t rules, bool is_named = false);

  std::size_t bytes() const {
    return sizeof(IndexHeader) + (std::size_t{buckets} + number_buckets) * 64 + more_crowds * sizeof(Crowds);
  }
  // Makes zeroed memory an empty index.
  void format(std::byte* block, std::uint32_t seed) const;

  std::uint32_t buckets;
  std::uint32_t number_buckets;
  std::uint32_t more_crowds;
};

// A bucket's place is its distance from the first in 8-byte words, which x86 can scale within an address.
inline constexpr std::uint32_t kPlacesInBucket = sizeof(Bucket) / sizeof(std::uint64_t);

// Hashes a masked packet, spoiling it. `spread` picks the bucket, and comes from the end of a chain of four
// steps; the fingerprint comes from along the way. Word is a 32-bit number or a vector of them.
template <typename Word>
[[gnu::always_inline]] inline void hash_key(Word (&key)[4], std::uint32_t seed, Word& spread,
                                            Word& fingerprint) {
  stir_in_place(key[0] += seed);
  stir_in_place(key[1] += key[0]);
  stir_in_place(key[2] += key[1]);
  stir_in_place(spread = key[3] + key[2]);
  stir_in_place(fingerprint = (key[0] ^ key[2]) + key[1]);
  fingerprint >>= 16;
  fingerprint = fingerprint != kHidden ? fingerprint : fingerprint + 1;
}

// One process's view of an index. The default stands for none.
struct Index {
  IndexHeader* header = nullptr;
  Bucket* buckets = nullptr;
  std::uint32_t bucket_count = 0;
  std::byte* heap = nullptr;

  static Index at(std::byte* heap, std::uint64_t offset) {
    auto* header = reinterpret_cast<IndexHeader*>(heap + offset);
    return {header, reinterpret_cast<Bucket*>(header + 1), header->bucket_count, heap};
  }
  explicit operator bool() const { return header != nullptr; }

  // Tells this index from those that have had its address.
  std::uint64_t id() const {
    return static_cast<std::uint64_t>(reinterpret_cast<std::byte*>(header) - heap) ^
           std::uint64_t{header->seed} << 32;
  }

  // Too large for a cache, and with so many rules that the sieve lets nearly every packet through.
  bool is_large() const { return bucket_count >= 1 << 14; }
  bool has_wide_rules() const { return header->wide.bound() != kNoNumber; }
  bool lists_more_than(unsigned tuples) const {
    return header->tuples[tuples].packed.load(std::memory_order_relaxed) != 0;
  }
  // The listed tuples, or 1.
  unsigned tuples_to_search() const {
    unsigned count = 1;
    while (count < kMaxTuples && lists_more_than(count)) ++count;
    return count;
  }
  // With no more tuples than this, searching them all is as quick as asking the sieve.
  unsigned few_tuples() const { return is_large() ? 8 : 4; }
  bool sifts() const { return lists_more_than(few_tuples()); }

  NumberIndex numbers() const {
    return {reinterpret_cast<NumberBucket*>(buckets + bucket_count), header->number_bucket_count,
            header->seed, header->number_costs, header->doomed_fork};
  }

  IndexShape shape() const { return {bucket_count, header->number_bucket_count, header->more_crowds}; }
  Crowds& crowds_for(Probe home) const {
    const std::uint32_t table = home.bucket % (header->more_crowds + 1);
    return table == 0
               ? header->crowds
               : reinterpret_cast<Crowds*>(buckets + bucket_count + header->number_bucket_count)[table - 1];
  }

  std::uint32_t seed_of(unsigned tuple) const {
    return header->seed + header->tuples[tuple].age_rank * 0x9E37'79B9U;
  }

  Probe home(const Packet& packet, const PacketWords& mask, unsigned tuple) const {
    return probe(words_of(packet), mask, seed_of(tuple));
  }

  Probe wide_home(WideShape shape, std::uint32_t key) const {
    return probe({key, shape.bits()}, {~0U, ~0U}, ~header->seed);
  }
  Probe wide_home(const Match& name) const { return wide_home(WideShape::of(name), WideShape::key_of(name)); }

  Probe probe(const PacketWords& words, const PacketWords& mask, std::uint32_t tuple_seed) const {
    std::uint32_t key[4] = {words[0] & mask[0], words[1] & mask[1], words[2] & mask[2], words[3] & mask[3]};
    Probe probe{};
    hash_key(key, tuple_seed, probe.bucket, probe.fingerprint);
    probe.bucket = multiply_high(probe.bucket, bucket_count);
    return probe;
  }

  Bucket& bucket_at(std::size_t place) const {
    return *reinterpret_cast<Bucket*>(reinterpret_cast<std::uint64_t*>(buckets) + place);
  }

  // The step depends on the fingerprint, so a key with hundreds of rules does not crowd its neighbours.
  Probe next(Probe probe) const {
    probe.bucket = (probe.bucket + 1 + probe.fingerprint % (bucket_count - 1)) % bucket_count;
    return probe;
  }

  Probe after(Probe probe, std::uint64_t steps) const {
    probe.bucket = static_cast<std::uint32_t>(
        (probe.bucket + steps * (1 + probe.fingerprint % (bucket_count - 1))) % bucket_count);
    return probe;
  }

  bool is_stuck(Probe probe) const {
    return buckets[probe.bucket].overflow(probe.fingerprint).load() == UINT8_MAX;
  }
  bool continues(Probe probe) const { return buckets[probe.bucket].overflowed(probe.fingerprint); }

  // Calls `visit(bucket, probe, steps)` for each bucket that a search from `probe` must read, until it
  // returns true.
  template <typename Visit>
  bool for_each_bucket(Probe probe, Visit visit) const {
    for (std::uint32_t steps = 0; steps < bucket_count; ++steps, probe = next(probe)) {
      if (visit(buckets[probe.bucket], probe, steps)) return true;
      if (!continues(probe)) break;
    }
    return false;
  }

  static SlotPosition position_of(std::uint32_t bucket, unsigned slot) {
    return SlotPosition{bucket * kPlacesInBucket + slot};
  }
  static std::uint32_t bucket_of(SlotPosition position) {
    return static_cast<std::uint32_t>(position) / kPlacesInBucket;
  }
  Slot& slot(SlotPosition position) const {
    return reinterpret_cast<Slot*>(buckets)[static_cast<std::uint32_t>(position)];
  }

  // For a position that may be of another index.
  Ref held_at(SlotPosition position) const {
    return bucket_of(position) < bucket_count ? slot(position).load() : Ref{};
  }

  StoredRule& stored(Ref ref) const { return *reinterpret_cast<StoredRule*>(heap + ref.offset()); }
  const Rule* rule(Ref ref) const { return &stored(ref).rule; }
};

}  // namespace gracetree::classifier
