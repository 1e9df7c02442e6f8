// The classifier's index, as it lies in shared memory: a list of tuples, and one array of buckets that
// all their hash tables share. Each rule is a heap block of its own, reached through exactly one slot.
//
// Invariants, which hold wherever a writer stops:
//  - A rule never moves, and its slot lies on the probe sequence of its hash under some listed tuple.
//  - Before a rule is visible, its tuple is listed, the tuple's bound is at most the rule's number, and
//    every bucket before its own on the sequence counts it as overflowed.
//  - Tuples are only added, and bounds only fall. An overflow count is never too low. A writer that dies
//    may leave one too high, which costs lookups a probe.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "classifier/hash.hpp"
#include "classifier/tuple.hpp"
#include "classifier/vector.hpp"
#include "gracetree/types.hpp"

namespace gracetree::classifier {

// A slot's spare bits hold 16 bits of its rule's hash. Lookups skip kHidden, which marks an empty slot
// and an insertion that is not yet decided.
using Fingerprint = std::uint16_t;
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

  // Calls `visit(slot)` for each slot that has `fingerprint`. It may have changed by the time it is loaded.
  template <typename Visit>
  void for_each_likely(Fingerprint fingerprint, Visit visit) {
#ifdef GRACETREE_CLASSIFIER_X86
    const auto* line = reinterpret_cast<const __m128i*>(this);
    const __m128i wanted = _mm_set1_epi16(static_cast<short>(fingerprint));
    const auto half = [&](int first) {
      return static_cast<std::uint32_t>(_mm_movemask_epi8(
          _mm_packs_epi16(_mm_cmpeq_epi16(line[first], wanted), _mm_cmpeq_epi16(line[first + 1], wanted))));
    };
    // One bit for each 16 bits of the line; a slot's fingerprint is the last of its four.
    for (std::uint32_t hits = (half(0) | half(2) << 16) & 0x0888'8888; hits != 0; hits &= hits - 1) {
      visit(slots[std::countr_zero(hits) / 4]);
    }
#else
    for (Slot& slot : slots) {
      if (slot.load().tag() == fingerprint) visit(slot);
    }
#endif
  }
};
static_assert(sizeof(Bucket) == 64 && Ref::kTagShift == 48);

struct TupleEntry {
  std::atomic<std::uint64_t> packed;  // Tuple::pack(), set once by compare-and-swap
  // Tuple::mask(). Every writer that lowers the bound first stores the same words here.
  std::array<std::atomic<std::uint64_t>, 2> mask;
  // The complement of the lowest number ever put in this tuple, so that zeroed memory means "none".
  std::atomic<std::uint32_t> inverted_bound;

  // Acquire: pairs with the writer's update, so that `mask` is seen.
  std::uint32_t bound() const { return ~inverted_bound.load(std::memory_order_acquire); }
  PacketWords load_mask() const {
    return {mask[0].load(std::memory_order_relaxed), mask[1].load(std::memory_order_relaxed)};
  }
};

inline constexpr std::uint32_t kNoNumber = UINT32_MAX;
inline constexpr unsigned kMaxTuples = 96;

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
  static constexpr std::uint64_t kFormat = 1;

  // The format (8 bits), a hash seed (24) and the capacity in rules (32). The first to set it creates the
  // table.
  std::atomic<std::uint64_t> identity;
  alignas(64) std::array<TupleEntry, kMaxTuples> tuples;
  // Counted after each swap, so a writer that dies can leave it out by one.
  alignas(64) std::atomic<std::int64_t> rules;
  EditStamps stamps;
};

// One process's view of an index.
struct Index {
  TableHeader* header = nullptr;
  Bucket* buckets = nullptr;
  std::uint32_t bucket_count = 0;  // a prime, so that every probe sequence visits every bucket
  std::byte* heap = nullptr;
  PacketWords seeds{};

  // Turns a packet's two words into its first bucket and its fingerprint, in place. Word is a number or a
  // vector of numbers, so the hash uses only what vectors can do.
  template <typename Word>
  [[gnu::always_inline]] void hash(Word& first, Word& second, const PacketWords& mask, unsigned tuple) const {
    Word state = ((first & mask[0]) ^ seeds[0]) * 0x9E37'79B9'7F4A'7C15;
    state = ((state ^ state >> 32) + (second & mask[1]) + (seeds[1] + (std::uint64_t{tuple} << 48))) *
            0xD6E8'FEB8'6659'FD93;
    state = (state ^ state >> 32) * 0xA076'1D64'78BD'642F;
    first = (state >> 32) * bucket_count >> 32;
    second = state >> 16 & 0xFFFF;
    second = second != kHidden ? second : second + 1;
  }

  Probe home(const Packet& packet, const PacketWords& mask, unsigned tuple) const {
    auto words = std::bit_cast<PacketWords>(packet);
    hash(words[0], words[1], mask, tuple);
    return {static_cast<std::uint32_t>(words[0]), static_cast<Fingerprint>(words[1])};
  }

  // The step depends on the fingerprint, so a key with hundreds of rules does not crowd its neighbours.
  Probe next(Probe probe) const {
    probe.bucket = (probe.bucket + 1 + probe.fingerprint % (bucket_count - 1)) % bucket_count;
    return probe;
  }

  bool continues(Probe probe) const { return buckets[probe.bucket].overflow(probe.fingerprint).load() != 0; }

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
