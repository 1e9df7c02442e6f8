#include "classifier/index/search.hpp"

namespace gracetree::classifier {

// No branch could predict which of dozens of tuples fit, so four are tested at once.
TupleSet tuples_between(const Index& index, Tuple least, Tuple most) {
  using Bytes = std::uint8_t __attribute__((vector_size(16)));
  using Words = std::uint32_t __attribute__((vector_size(16)));
  using Pair = std::uint64_t __attribute__((vector_size(16)));
  const auto packed = [&](unsigned number) { return index.header->tuples[number].packed.load(); };
  const auto pair = [&](unsigned number) { return Words(Pair{packed(number), packed(number + 1)}); };
  const auto low = Bytes(Words{} + static_cast<std::uint32_t>(least.pack()));
  const Bytes width = Bytes(Words{} + static_cast<std::uint32_t>(most.pack())) - low;
  TupleSet found = 0;
#pragma GCC unroll 16
  for (unsigned first = 0; first < kMaxTuples; first += 4) {
    if (packed(first) == 0) break;
    const Words a = pair(first), b = pair(first + 2);
    const auto lengths = Bytes(__builtin_shufflevector(a, b, 0, 2, 4, 6));
    const Words rest = __builtin_shufflevector(a, b, 1, 3, 5, 7) | most.protocol_mask;
    const auto fit = Words((Words(lengths - low <= width) == ~0U) &
                           (rest == static_cast<std::uint32_t>(most.pack() >> 32)));
#ifdef GRACETREE_CLASSIFIER_X86
    found |= static_cast<TupleSet>(_mm_movemask_ps(__m128(fit))) << first;
#else
    found |= TupleSet{(fit[0] & 1) | (fit[1] & 2) | (fit[2] & 4) | (fit[3] & 8)} << first;
#endif
  }
  return found;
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
