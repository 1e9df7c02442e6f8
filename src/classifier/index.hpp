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

#if defined(__SSE2__) && !defined(GRACETREE_SANITIZED)
#include <emmintrin.h>
#define GRACETREE_CLASSIFIER_SSE2
#endif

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

  // Calls `visit(slot)` for each slot that may hold `fingerprint`. It is a filter: load the slot to be sure.
  template <typename Visit>
  void for_each_likely(Fingerprint fingerprint, Visit visit) {
#ifdef GRACETREE_CLASSIFIER_SSE2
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
    (void)fingerprint;
    for (Slot& slot : slots) visit(slot);
#endif
  }
};
static_assert(sizeof(Bucket) == 64);
