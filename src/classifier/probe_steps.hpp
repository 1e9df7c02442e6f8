// The two steps of a lookup that touch the index, each over many packets at once: turning packets into
// requests for buckets, and buckets into candidate rules. Both come portable and for AVX-512.
#pragma once

#include <algorithm>

#include "classifier/index.hpp"
#include "classifier/vector.hpp"

#ifdef GRACETREE_CLASSIFIER_X86
#include <immintrin.h>
#endif

namespace gracetree::classifier {

// A packet's place in its batch.
using PacketId = std::uint16_t;

// The steps may read and write this many entries past the end of a list.
inline constexpr std::size_t kSlack = 8;

inline constexpr std::size_t kReadAtOnce = 32;

// Parallel arrays of buckets to read.
struct Requests {
  Bucket** buckets;
  std::uint64_t* labels;  // fingerprint << 48 | buckets already passed << 16 | PacketId
};

// Parallel arrays of slots whose rules may match packets.
struct Candidates {
  const Slot** slots;
  PacketId* ids;
};

// What read() found in up to kReadAtOnce buckets. The masks have a bit for each request.
struct Reading {
  std::size_t candidates = 0;
  std::uint32_t hit = 0;         // it gave a candidate
  std::uint32_t overflowed = 0;  // its bucket may count an overflow
};

struct PortableSteps {
  // Requests the first bucket of each packet under one tuple.
  static void request(const Index& index, const Packet* packets, std::span<const PacketId> ids,
                      unsigned tuple, Requests out) {
    const PacketWords mask = index.header->tuples[tuple].load_mask();
    for (std::size_t i = 0; i < ids.size(); ++i) {
      const Probe probe = index.home(packets[ids[i]], mask, tuple);
      out.buckets[i] = &index.buckets[probe.bucket];
      out.labels[i] = std::uint64_t{probe.fingerprint} << 48 | ids[i];
    }
  }

  // Writes a candidate for each slot that has its request's fingerprint.
  static Reading read(Requests requests, std::size_t count, Candidates out) {
    Reading reading;
    for (std::size_t i = 0; i < count; ++i) {
      Bucket& bucket = *requests.buckets[i];
      const std::uint64_t label = requests.labels[i];
      const auto fingerprint = static_cast<Fingerprint>(label >> 48);
      bucket.for_each_likely(fingerprint, [&](const Slot& slot) {
        out.slots[reading.candidates] = &slot;
        out.ids[reading.candidates++] = static_cast<PacketId>(label);
        reading.hit |= 1U << i;
      });
      if (bucket.overflow(fingerprint).load() != 0) reading.overflowed |= 1U << i;
    }
    return reading;
  }

  // A bit for each of up to kReadAtOnce numbers that is at least `floor`.
  static std::uint32_t at_least(const std::uint32_t* numbers, std::size_t count, std::uint32_t floor) {
    std::uint32_t mask = 0;
    while (count-- > 0) mask = mask * 2 + (numbers[count] >= floor ? 1 : 0);
    return mask;
  }

  // Writes `first` plus the place of each bit, and returns how many. It may write kReadAtOnce entries.
  static std::size_t list(std::uint32_t mask, std::size_t first, PacketId* out) {
    std::size_t count = 0;
    for (; mask != 0; mask &= mask - 1) out[count++] = static_cast<PacketId>(first + std::countr_zero(mask));
    return count;
  }
};

#ifdef GRACETREE_CLASSIFIER_X86
class Avx512Steps {
 public:
  [[GRACETREE_AVX512]] static void request(const Index& index, const Packet* packets,
                                           std::span<const PacketId> ids, unsigned tuple, Requests out) {
    const PacketWords mask = index.header->tuples[tuple].load_mask();
    for (std::size_t i = 0; i < ids.size(); i += 8) {
      const Lanes front = load_four(packets, &ids[i]);
      const Lanes back = load_four(packets, &ids[i] + 4);
      Lanes bucket = __builtin_shufflevector(front, back, 0, 2, 4, 6, 8, 10, 12, 14);
      Lanes fingerprint = __builtin_shufflevector(front, back, 1, 3, 5, 7, 9, 11, 13, 15);
      index.hash(bucket, fingerprint, mask, tuple);
      const auto id = Lanes(_mm512_maskz_cvtepu16_epi64(0xFF, _mm_loadu_epi16(&ids[i])));
      _mm512_storeu_si512(&out.buckets[i],
                          __m512i(bucket * sizeof(Bucket) + reinterpret_cast<std::uint64_t>(index.buckets)));
      _mm512_storeu_si512(&out.labels[i], __m512i(fingerprint << 48 | id));
    }
  }

  // One comparison a bucket finds the slots, and then eight requests go on together.
  [[GRACETREE_AVX512]] static Reading read(Requests requests, std::size_t count, Candidates out) {
    // A bit for each 16 bits of a bucket: the slots' fingerprints, and the overflow counts.
    constexpr std::uint32_t kFingerprints = 0x0888'8888;
    constexpr std::uint32_t kCounts = 0xF000'0000;
    std::array<std::uint32_t, kReadAtOnce> equal;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i) {
      const __m512i wanted = _mm512_maskz_mov_epi16(
          kFingerprints, _mm512_set1_epi64(static_cast<long long>(requests.labels[i])));
      equal[i] = _mm512_cmpeq_epi16_mask(wanted, _mm512_load_si512(requests.buckets[i]));
    }
    Reading reading;
    for (std::size_t i = 0; i < count; i += 8) {
      const auto live = static_cast<__mmask8>(_bzhi_u32(0xFF, static_cast<unsigned>(count - i)));
      const auto bits = Lanes(_mm512_maskz_cvtepu32_epi64(live, _mm256_maskz_loadu_epi32(live, &equal[i])));
      const auto buckets = Lanes(_mm512_loadu_si512(&requests.buckets[i]));
      const __m128i ids = _mm512_maskz_cvtepi64_epi16(0xFF, _mm512_loadu_si512(&requests.labels[i]));
      reading.overflowed |= std::uint32_t{nonzero(live, ~bits & kCounts)} << i;
      Lanes likely = bits & kFingerprints;
      for (__mmask8 active = nonzero(live, likely); active != 0;
           active = nonzero(live, likely &= likely - 1)) {
        const Lanes slot = (63 - Lanes(_mm512_lzcnt_epi64(__m512i(likely & -likely)))) / 4;
        _mm512_storeu_si512(&out.slots[reading.candidates],
                            _mm512_maskz_compress_epi64(active, __m512i(buckets + slot * sizeof(Slot))));
        _mm_storeu_epi16(&out.ids[reading.candidates], _mm_maskz_compress_epi16(active, ids));
        reading.candidates += static_cast<std::size_t>(__builtin_popcount(active));
        reading.hit |= std::uint32_t{active} << i;
      }
    }
    return reading;
  }

  [[GRACETREE_AVX512]] static std::uint32_t at_least(const std::uint32_t* numbers, std::size_t count,
                                                     std::uint32_t floor) {
    std::uint32_t mask = 0;
    for (std::size_t i = 0; i < count; i += 16) {
      mask |= std::uint32_t{_mm512_cmpge_epu32_mask(_mm512_loadu_si512(numbers + i),
                                                    _mm512_set1_epi32(static_cast<int>(floor)))}
              << i;
    }
    return mask;
  }

  [[GRACETREE_AVX512]] static std::size_t list(std::uint32_t mask, std::size_t first, PacketId* out) {
    const __m256i places =
        _mm256_set_epi64x(0x1F1E1D1C1B1A1918, 0x1716151413121110, 0x0F0E0D0C0B0A0908, 0x0706050403020100);
    const __m512i ids =
        _mm512_add_epi16(_mm512_cvtepu8_epi16(places), _mm512_set1_epi16(static_cast<short>(first)));
    _mm512_storeu_si512(out, _mm512_maskz_compress_epi16(mask, ids));
    return static_cast<std::size_t>(__builtin_popcount(mask));
  }

 private:
  using Lanes = std::uint64_t __attribute__((vector_size(64)));

  [[GRACETREE_AVX512]] static __mmask8 nonzero(__mmask8 among, Lanes lanes) {
    return _mm512_mask_test_epi64_mask(among, __m512i(lanes), __m512i(lanes));
  }

  [[GRACETREE_AVX512]] static Lanes load_four(const Packet* packets, const PacketId* ids) {
    __m512i four = _mm512_zextsi128_si512(_mm_loadu_epi64(&packets[ids[0]]));
    four = _mm512_inserti64x2(four, _mm_loadu_epi64(&packets[ids[1]]), 1);
    four = _mm512_inserti64x2(four, _mm_loadu_epi64(&packets[ids[2]]), 2);
    return Lanes(_mm512_inserti64x2(four, _mm_loadu_epi64(&packets[ids[3]]), 3));
  }
};
#endif

}  // namespace gracetree::classifier
