// Private arrays for planning a large forest, where small pages' faults would take a fifth of the time.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <vector>

namespace gracetree::classifier {

// Asks for huge pages, and leaves the items that resize() adds as they are.
template <typename Item>
struct ScratchAllocator {
  using value_type = Item;
  static constexpr std::size_t kLeastMapped = (4 << 20) / sizeof(Item);
  static_assert(std::is_trivially_copyable_v<Item>);

  Item* allocate(std::size_t count) {
    if (count < kLeastMapped) return std::allocator<Item>().allocate(count);
    void* const memory =
        ::mmap(nullptr, count * sizeof(Item), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    ::madvise(memory, count * sizeof(Item), MADV_HUGEPAGE);
    return static_cast<Item*>(memory);
  }
  void deallocate(Item* items, std::size_t count) {
    if (count < kLeastMapped) return std::allocator<Item>().deallocate(items, count);
    ::munmap(items, count * sizeof(Item));
  }
  void construct(Item* /*item*/) {}

  bool operator==(const ScratchAllocator&) const = default;
};

template <typename Item>
using Scratch = std::vector<Item, ScratchAllocator<Item>>;

}  // namespace gracetree::classifier
