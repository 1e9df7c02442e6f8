// The classifier's index, as it lies in shared memory: a list of tuples, and one array of buckets that
// all their hash tables share. Each rule is a heap block of its own, reached through exactly one slot.
//
// Invariants, which hold wherever a writer stops:
//  - A rule never moves, and its slot lies on the probe sequence of its hash under some listed tuple.
//  - Before a rule is visible, its tuple is listed, the tuple's bound is at most the rule's number, the
//    sieve admits it, and every bucket before its own on the sequence counts it as overflowed.
//  - Tuples are only added, and bounds only fall. An overflow count is never too low. A writer that dies,
//    or cannot tell which way counted a rule, may leave one too high, which costs lookups a probe.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "classifier/hash.hpp"
#include "classifier/sieve.hpp"
#include "classifier/tuple.hpp"
#include "classifier/vector.hpp"
#include "gracetree/types.hpp"

namespace gracetree::classifier {

// A slot's spare bits hold 16 bits of its rule's hash. Lookups skip kHidden, which marks an empty slot
// and an insertion that is not yet decided.
using Fingerprint = std::uint32_t;  // as wide as a bucket's number, so that vectors of the two line up
inline constexpr Fingerprint kHidden = 0;

// A place on a probe sequence.
struct Probe {
  std::uint32_t bucket;
  Fingerprint fingerprint;
};

struct alignas(64) Bucket {
  static constexpr unsigned kSlots = 7;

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
    return _mm_movemask_epi8(_mm_cmpeq_epi16(tags, _mm_set1_epi16(static_cast<short>(fingerprint)))) & 0x1555;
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

  // Acquire: pairs with the writer's update, so that `mask` is seen.
  std::uint32_t bound() const { return ~inverted_bound.load(std::memory_order_acquire); }
  PacketWords load_mask() const {
    const auto word = [this](int i) { return mask[i].load(std::memory_order_relaxed); };
    return {word(0), word(1), word(2), word(3)};
  }
};

inline constexpr std::uint32_t kNoNumber = UINT32_MAX;
inline constexpr unsigned kMaxTuples = 8 * sizeof(TupleSet);
// Only a table that was made in format 1 lists more than kMaxTuples. Lookups in it go one at a time.
inline constexpr unsigned kTupleEntries = 96;

// A lookup reads several slots, so by itself it could miss a rule that is being inserted and also one that
// is erased afterwards, and give an answer that was never right. Writers therefore stamp each insertion
// and erasure, before and after its swap, and a lookup that overlaps a stamp for its packet starts again.
// It never waits for a writer. Replacements leave the set of keys alone, and stamp nothing.
struct EditStamps {
  static constexpr unsigned kStripes = 1024;
  static constexpr unsigned kStripeLength = 16;  // the prefix of both addresses that picks a stripe

  static unsigned stripe_of(const Packet& packet) {
    return mix(packet.source >> kStripeLength << kStripeLength | packet.destination >> kStripeLength) %
           kStripes;
  }

  alignas(64) std::atomic<std::uint64_t> latest;
  std::atomic<std::uint64_t> wide;  // for rules that span stripes
  alignas(64) std::array<std::atomic<std::uint64_t>, kStripes> stripes;
};

struct TableHeader {
  static constexpr std::uint64_t kFormat = 2;

  // The format (8 bits), a hash seed (24) and the capacity in rules (32). The first to set it creates the
  // table.
  std::atomic<std::uint64_t> identity;
  alignas(64) std::array<TupleEntry, kTupleEntries> tuples;
  // Counted after each swap, so a writer that dies can leave it out by one.
  alignas(64) std::atomic<std::int64_t> rules;
  EditStamps stamps;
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

// One process's view of an index.
struct Index {
  TableHeader* header = nullptr;
  Sieve* sieve = nullptr;
  Bucket* buckets = nullptr;
  std::uint32_t bucket_count = 0;  // a prime, so that every probe sequence visits every bucket
  std::byte* heap = nullptr;
  std::uint32_t seed = 0;

  std::uint32_t seed_of(unsigned tuple) const { return seed + tuple * 0x9E37'79B9U; }

  Probe home(const Packet& packet, const PacketWords& mask, unsigned tuple) const {
    return probe(words_of(packet), mask, seed_of(tuple));
  }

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

  const Rule* rule(Ref ref) const { return reinterpret_cast<const Rule*>(heap + ref.offset()); }
};

}  // namespace gracetree::classifier
