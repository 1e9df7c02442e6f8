#include "classifier/index/search.hpp"

#ifdef GRACETREE_CLASSIFIER_X86
#include <immintrin.h>
#endif

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kWholeAddressBytes = 0xF8F8;  // of a packed tuple

#ifdef GRACETREE_CLASSIFIER_X86
[[gnu::target("avx2")]] TupleSet zero_lanes(__m256i lanes) {
  return static_cast<TupleSet>(_mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(lanes, __m256i{}))));
}

// No branch could predict which of dozens of tuples fit, so four are tested at once.
[[gnu::target("avx2")]] Takers takers_by_avx2(const TupleEntry* entries, std::uint64_t own) {
  const __m256i most = _mm256_set1_epi64x(static_cast<std::int64_t>(own));
  const __m256i least = _mm256_set1_epi64x(static_cast<std::int64_t>(own & kWholeAddressBytes));
  TupleSet all = 0, long_enough = 0, unused = 0;
  unsigned first = 0;
  for (; first < kMaxTuples && unused == 0; first += 4) {
    // Each load has one entry's tuple in that entry's lane.
    const auto load = [four = entries + first](unsigned lane) {
      return reinterpret_cast<const __m256i*>(reinterpret_cast<const std::uint64_t*>(four + lane) - lane);
    };
    const __m256i tuples = _mm256_blend_epi32(
        _mm256_blend_epi32(_mm256_loadu_si256(load(0)), _mm256_loadu_si256(load(1)), 0x0C),
        _mm256_blend_epi32(_mm256_loadu_si256(load(2)), _mm256_loadu_si256(load(3)), 0xC0), 0xF0);
    unused = zero_lanes(tuples);
    all |= (zero_lanes(_mm256_subs_epu8(tuples, most)) & ~unused) << first;
    long_enough |= zero_lanes(_mm256_subs_epu8(least, tuples)) << first;
  }
  return {all, all & long_enough};
}
#endif

}  // namespace

Takers takers_of(const Index& index, const Match& match) {
  const std::uint64_t own = Tuple::of(match).pack();
#ifdef GRACETREE_CLASSIFIER_X86
  // With these two protocol masks, a tuple's mask can be compared as if it were a length.
  if (vectors_in_use != Vectors::kBaseline && static_cast<std::uint8_t>(match.protocol_mask + 1) <= 1)
    return takers_by_avx2(index.header->tuples.data(), own);
#endif
  Takers takers;
  for (unsigned number = 0; number < kMaxTuples; ++number) {
    const std::uint64_t tuple = index.header->tuples[number].packed.load();
    if (tuple == 0) break;
    takers.all |= TupleSet{Tuple::takes(tuple, own)} << number;
    takers.fine |= TupleSet{Tuple::takes(own & kWholeAddressBytes, tuple)} << number;
  }
  takers.fine &= takers.all;
  return takers;
}

// Prefetches have loops of their own for the reason that batch.cpp gives.
std::span<Ref> prefetch_numbered(const Index& index, std::span<const std::uint32_t> numbers,
                                 std::span<Ref, kMostPrefetched> blocks) {
  const NumberIndex by_number = index.numbers();
  std::array<const NumberBucket*, kMostPrefetched> homes;
  for (std::size_t i = 0; i < numbers.size(); ++i) homes[i] = &by_number.home(numbers[i]);
  for (const NumberBucket* home : std::span(homes).first(numbers.size())) __builtin_prefetch(home);
  std::array<const Slot*, kMostPrefetched> slots;
  std::size_t count = 0;
  for (const std::uint32_t number : numbers) {
    if (const auto position = by_number.guess(number)) slots[count++] = &index.slot(*position);
  }
  for (const Slot* slot : std::span(slots).first(count)) __builtin_prefetch(slot);
  for (std::size_t i = 0; i < count; ++i) blocks[i] = slots[i]->load();
  for (const Ref block : blocks.first(count)) __builtin_prefetch(index.heap + block.offset());
  return blocks.first(count);
}

}  // namespace gracetree::classifier
