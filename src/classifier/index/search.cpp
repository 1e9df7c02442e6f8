#include "classifier/index/search.hpp"

namespace gracetree::classifier {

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
