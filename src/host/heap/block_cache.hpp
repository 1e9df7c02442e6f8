// The small blocks that one writer has lately freed, by size class, for it to allocate next.
//
// They are free like any other, but not hinted, so that reuse needs no search and writes no shared hint. An
// allocator that finds the heap full takes them all the same. If the writer dies, its adopter reports their
// bytes to Heap::note_lost_hints().
#pragma once

#include <vector>

#include "host/heap/heap.hpp"

namespace gracetree::host {

class BlockCache {
 public:
  BlockCache(Heap& heap, ActorId id, Actor& actor) : heap_(heap), actor_(actor), allocator_{id} {}

  // Keeps the blocks, or hints those that are too large.
  void add(std::span<const Claim> freed) noexcept;
  // Frees a draft, and does the same with its block.
  void drop(Claim draft) noexcept;
  // After add(): starts fetching the blocks that will be taken first.
  void warm() noexcept;
  // Claims a block by searching the heap, and keeps its free neighbours, so that they can be fetched
  // together.
  Status search(unsigned size_class, Racy<Claim>& record) noexcept;
  bool has(unsigned size_class) const noexcept {
    return size_class < stacks_.size() && !stacks_[size_class].blocks.empty();
  }
  // Needs has(). The block was free, and of this class.
  BlockId take(unsigned size_class) noexcept;
  // Hints every block, and forgets them.
  void flush() noexcept;

 private:
  static constexpr unsigned kCachedClasses = class_of(4096) + 1;
  static constexpr std::uint64_t kMostBytes = 8 << 20;
  // Readers may still cache a freed block. It is taken from them this many allocations before its reuse.
  static constexpr std::size_t kAhead = 16;
  static constexpr std::size_t kNeighbours = 32;
  static constexpr std::uint32_t kMostFetched = 256;  // bytes of a block

  void prefetch(BlockId block, unsigned size_class) const noexcept {
    heap_.prefetch_state(block);
    const std::byte* data = heap_.data(heap_.ref(block, size_class));
    const std::uint32_t bytes = std::min(kClasses[size_class].bytes, kMostFetched);
    for (std::uint32_t at = 0; at < bytes; at += 64) prefetch_to_write(data + at);
  }

  struct Stack {
    std::vector<BlockId> blocks;
    std::size_t added = 0;  // since warm()
  };

  Heap& heap_;
  Actor& actor_;
  std::vector<Stack> stacks_;  // by class. Most processors never write, and have none
  std::uint64_t bytes_ = 0;
  std::uint64_t cold_ = 0;  // a bit for each class that has been added to since warm()
  Allocator allocator_;
};

inline BlockId BlockCache::take(unsigned size_class) noexcept {
  std::vector<BlockId>& blocks = stacks_[size_class].blocks;
  const BlockId block = blocks.back();
  blocks.pop_back();
  bytes_ -= kClasses[size_class].bytes;
  if (blocks.size() >= kAhead) prefetch(blocks[blocks.size() - kAhead], size_class);
  return block;
}

}  // namespace gracetree::host
