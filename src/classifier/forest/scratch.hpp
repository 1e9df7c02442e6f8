// Private arrays for planning a large forest, where small pages' faults would take a fifth of the time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

namespace gracetree::classifier {

// From now on, the large arrays of all the process's plans stay within so many bytes together.
void limit_scratch(std::uint64_t bytes);

// For a large array. Throws std::bad_alloc, also at the limit.
void* take_scratch(std::size_t bytes);
void give_back_scratch(void* memory, std::size_t bytes) noexcept;

// Asks for huge pages, and leaves the items that resize() adds as they are.
template <typename Item>
struct ScratchAllocator {
  using value_type = Item;
  static constexpr std::size_t kLeastLarge = (64 << 10) / sizeof(Item);
  static_assert(std::is_trivially_copyable_v<Item> && alignof(Item) <= alignof(std::max_align_t));

  Item* allocate(std::size_t count) {
    if (count < kLeastLarge) return std::allocator<Item>().allocate(count);
    return static_cast<Item*>(take_scratch(count * sizeof(Item)));
  }
  void deallocate(Item* items, std::size_t count) {
    if (count < kLeastLarge) return std::allocator<Item>().deallocate(items, count);
    give_back_scratch(items, count * sizeof(Item));
  }
  void construct(Item* /*item*/) {}

  bool operator==(const ScratchAllocator&) const = default;
};

template <typename Item>
using Scratch = std::vector<Item, ScratchAllocator<Item>>;

}  // namespace gracetree::classifier
