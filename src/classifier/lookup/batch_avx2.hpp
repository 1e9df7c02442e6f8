// The steps of a batch that compilers vectorize badly, written for AVX2.
#pragma once

#include "classifier/index/index.hpp"
#include "classifier/table/stored_rule.hpp"

#ifdef GRACETREE_CLASSIFIER_X86
#include <immintrin.h>

namespace gracetree::classifier::avx2 {

using Words = std::uint32_t __attribute__((vector_size(32)));
using Slots = std::uint64_t __attribute__((vector_size(32)));

// Index::probe() for each whole eight of `count` keys, giving places. Returns how many it did.
[[gnu::target("avx2")]] inline std::size_t hash(const Index& index, const void* packets, std::size_t count,
                                                const PacketWords& mask, std::uint32_t seed,
                                                std::uint32_t* places, Fingerprint* fingerprints) {
  const __m256i masks = _mm256_broadcastsi128_si256(std::bit_cast<__m128i>(mask));
  const __m256i buckets = _mm256_set1_epi32(static_cast<int>(index.bucket_count));
  std::size_t done = 0;
  for (const auto* in = static_cast<const __m128i_u*>(packets); done + 8 <= count; done += 8, in += 8) {
    const __m256i p0 = _mm256_loadu2_m128i(in + 4, in) & masks;
    const __m256i p1 = _mm256_loadu2_m128i(in + 5, in + 1) & masks;
    const __m256i p2 = _mm256_loadu2_m128i(in + 6, in + 2) & masks;
    const __m256i p3 = _mm256_loadu2_m128i(in + 7, in + 3) & masks;
    const __m256i low01 = _mm256_unpacklo_epi32(p0, p1), high01 = _mm256_unpackhi_epi32(p0, p1);
    const __m256i low23 = _mm256_unpacklo_epi32(p2, p3), high23 = _mm256_unpackhi_epi32(p2, p3);
    Words key[4] = {Words(_mm256_unpacklo_epi64(low01, low23)), Words(_mm256_unpackhi_epi64(low01, low23)),
                    Words(_mm256_unpacklo_epi64(high01, high23)),
                    Words(_mm256_unpackhi_epi64(high01, high23))};
    Words spread, fingerprint;
    hash_key(key, seed, spread, fingerprint);
    const __m256i even = _mm256_srli_epi64(_mm256_mul_epu32(__m256i(spread), buckets), 32);
    const __m256i odd = _mm256_mul_epu32(_mm256_srli_epi64(__m256i(spread), 32), buckets);
    const Words place = Words(_mm256_blend_epi32(even, odd, 0xAA)) * kPlacesInBucket;
    __builtin_memcpy(places + done, &place, sizeof place);
    __builtin_memcpy(fingerprints + done, &fingerprint, sizeof fingerprint);
  }
  return done;
}

// For eight packets or more.
[[gnu::target("avx2")]] inline bool any_has_icmp_type(std::span<const Packet> packets) {
  static_assert(offsetof(Packet, protocol) == 12 && offsetof(Packet, tcp_flags.set) == 13);
  Words types{};
  for (std::size_t first = 0; first < packets.size(); first += 8) {
    const auto pair = [eight = &packets[std::min(first, packets.size() - 8)]](std::size_t number) {
      return reinterpret_cast<const __m256i*>(eight + 2 * number);
    };
    const auto last = Words(_mm256_unpackhi_epi64(
        _mm256_unpackhi_epi32(_mm256_loadu_si256(pair(0)), _mm256_loadu_si256(pair(1))),
        _mm256_unpackhi_epi32(_mm256_loadu_si256(pair(2)), _mm256_loadu_si256(pair(3)))));
    types |= last & Words((last & 0xFF) == Packet::kIcmp);
  }
  return _mm256_testz_si256(__m256i(types), _mm256_set1_epi32(0xFF00)) == 0;
}

// A bucket's words. The top bit of each lane of `front_hits` and `back_hits` says that it has the
// fingerprint.
struct Line {
  __m256i front, back;  // the last lane holds the overflow counts
  __m256d front_hits, back_hits;
};

// An aligned load reads each slot atomically, and x86 keeps it before the load of the rule that the slot
// points to. So it stands in for Slot::load(), which pairs with the swap in replace().
[[gnu::target("avx2")]] inline Line load_line(const Bucket& bucket, const Fingerprint& fingerprint) {
  const auto* halves = reinterpret_cast<const volatile __m256i*>(&bucket);
  const __m256i front = halves[0];
  const __m256i back = halves[1];
  std::int16_t tag = 0;
  __builtin_memcpy(&tag, &fingerprint, sizeof tag);
  const __m256i wanted = _mm256_set1_epi16(tag);
  return {front, back, __m256d(_mm256_cmpeq_epi16(front, wanted)), __m256d(_mm256_cmpeq_epi16(back, wanted))};
}

// `yes` in the lanes where the top bit of `choice` is set. GCC would spend two instructions on the intrinsic.
[[gnu::target("avx2")]] inline Slots where(__m256d choice, __m256i yes) {
  Slots result;
  asm("vblendvpd %3, %2, %1, %0" : "=x"(result) : "x"(Slots{}), "x"(yes), "x"(choice));
  return result;
}

// Four partial sums of the slots that have the fingerprint. It adds the overflow counts to `counts`.
[[gnu::target("avx2")]] inline __m256i sum_slots(const Line& line, __m256i& counts) {
  counts |= line.back;
  return __m256i(where(line.front_hits, line.front) + where(line.back_hits, line.back));
}

// Gives the one rule, or `none`, that each of four buckets has for its fingerprint, and a bit in `missing`
// for each that has none. Returns false instead if one has several rules or has overflowed.
[[gnu::target("avx2")]] inline bool read_four(const Index& index, const std::uint32_t* places,
                                              const Fingerprint* fingerprints, const StoredRule* none,
                                              const StoredRule** rules, std::uint64_t& missing) {
  __m256i counts{};
  const __m256i a = sum_slots(load_line(index.bucket_at(places[0]), fingerprints[0]), counts);
  const __m256i b = sum_slots(load_line(index.bucket_at(places[1]), fingerprints[1]), counts);
  const __m256i c = sum_slots(load_line(index.bucket_at(places[2]), fingerprints[2]), counts);
  const __m256i d = sum_slots(load_line(index.bucket_at(places[3]), fingerprints[3]), counts);
  const auto ab = __m256i(Slots(_mm256_unpacklo_epi64(a, b)) + Slots(_mm256_unpackhi_epi64(a, b)));
  const auto cd = __m256i(Slots(_mm256_unpacklo_epi64(c, d)) + Slots(_mm256_unpackhi_epi64(c, d)));
  const Slots sums = Slots(_mm256_blend_epi32(ab, cd, 0xF0)) + Slots(_mm256_permute2x128_si256(ab, cd, 0x21));
  // Blocks are aligned to 16 bytes, so the low four bits of a sum count its slots' "present" bits.
  const Slots trouble = (sums & 14) | (Slots(counts) & Slots{0, 0, 0, ~0ULL});
  if (_mm256_testz_si256(__m256i(trouble), __m256i(trouble)) == 0) return false;
  const auto empty = __m256d(sums == 0);
  const Slots found = (sums & Ref::kOffsetMask) + reinterpret_cast<std::uint64_t>(index.heap);
  const __m256d chosen =
      _mm256_blendv_pd(__m256d(found), __m256d(Slots{} + reinterpret_cast<std::uint64_t>(none)), empty);
  __builtin_memcpy(rules, &chosen, sizeof chosen);
  missing = static_cast<unsigned>(_mm256_movemask_pd(empty));
  return true;
}

// For each set of four lanes, the permutation that moves them to the front.
inline constexpr auto kPackings = [] {
  std::array<std::array<std::uint32_t, 8>, 16> packings{};
  for (std::uint32_t lanes = 0; lanes < 16; ++lanes) {
    for (std::uint32_t word = 0, packed = 0; word < 8; ++word) {
      if ((lanes >> word / 2 & 1) != 0) packings[lanes][packed++] = word;
    }
  }
  return packings;
}();

[[gnu::target("avx2,popcnt")]] inline Ref* pack(__m256i slots, unsigned lanes, Ref* out) {
  __m256i packing;
  __builtin_memcpy(&packing, &kPackings[lanes], sizeof packing);
  _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(out), _mm256_permutevar8x32_epi32(slots, packing));
  return out + __builtin_popcount(lanes);
}

// Appends the bucket's slots that have `fingerprint`, retagged as `tag`. It may write eight in all.
[[gnu::target("avx2,popcnt")]] inline Ref* copy_slots(const Bucket& bucket, const Fingerprint& fingerprint,
                                                      const std::uint16_t& tag, Ref* out) {
  const Line line = load_line(bucket, fingerprint);
  const __m256i tags = _mm256_set1_epi16(static_cast<short>(tag));
  out = pack(_mm256_blend_epi16(line.front, tags, 0x88), _mm256_movemask_pd(line.front_hits), out);
  return pack(_mm256_blend_epi16(line.back, tags, 0x88), _mm256_movemask_pd(line.back_hits) & 7, out);
}

}  // namespace gracetree::classifier::avx2
#endif
