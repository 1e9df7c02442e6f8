// The small blocks that one writer has lately freed, by pool and size class, for it to allocate next.
//
// They are free like any other, but not hinted, so that reuse needs no search and writes no shared hint. An
// allocator that finds the heap full takes them all the same. If the writer dies, its adopter reports their
// bytes to Heap::note_lost_hints().
#pragma once

#include <memory>
#include <vector>

#include "host/heap/heap.hpp"

namespace gracetree::host {

class BlockCache {
 public:
  BlockCache(Heap& heap, ActorId id, Actor& actor) : heap_(heap), id_(id), actor_(actor) {}

  // Claims a block as Heap::allocate() does. `owner` is as in Allocator.
  Status allocate(Format format, Pool owner, Racy<BlockVersion>& record, BlockId& block) noexcept;
  // Keeps the blocks, or hints those that are too large or of a pool that the writer has not lately used.
  void add(std::span<const BlockVersion> freed) noexcept;
  // Frees a draft, and does the same with its block.
  void drop(BlockVersion draft) noexcept;
  // After add(): starts fetching the blocks that will be taken first.
  void warm() noexcept;
  // Hints every block, and forgets them.
  void flush() noexcept;

 private:
  static constexpr unsigned kCachedClasses = class_of(4096) + 1;
  static constexpr std::size_t kShelves = 4;
  // Readers may still cache a freed block. It is taken from them up to this many allocations before its
  // reuse.
  static constexpr std::size_t kAhead = 32;
  // A prefetch holds up the core until its page walk ends, and only neighbouring walks overlap.
  static constexpr std::size_t kTogether = kAhead / 2;
  static constexpr std::size_t kNeighbours = 32;
  static constexpr std::uint32_t kMostFetched = 256;  // bytes of a block

  struct Stack {
    std::vector<BlockId> blocks;
    std::size_t added = 0;  // since warm()
  };

  // The blocks of one pool.
  struct Shelf {
    Allocator allocator;
    std::array<Stack, kCachedClasses> stacks{};
    std::uint64_t cold = 0;  // a bit for each class that has been added to since warm()
  };

  // At the highest rates, one grace period frees over 16 MiB, and a hinted block in a large heap takes a
  // search. But a small heap needs its spans back, which takes their hints.
  std::uint64_t most_bytes() const noexcept {
    return std::clamp<std::uint64_t>(heap_.capacity() / 128, 8 << 20, 32 << 20);
  }
  Shelf* find(Pool pool) const noexcept {
    for (const std::unique_ptr<Shelf>& shelf : shelves_) {
      if (shelf->allocator.pool == pool) return shelf.get();
    }
    return nullptr;
  }
  void prefetch(BlockId block, unsigned size_class) const noexcept {
    heap_.prefetch_state(block);
    const std::byte* data = heap_.data(heap_.ref(block, size_class));
    const std::uint32_t bytes = std::min(kClasses[size_class].bytes, kMostFetched);
    for (std::uint32_t at = 0; at < bytes; at += 64) prefetch_to_write(data + at);
  }
  // Fetches the blocks that are from kTogether to kAhead allocations away. Their first lines come first.
  [[gnu::noinline]] void prefetch_next(std::span<const BlockId> blocks, unsigned size_class) const noexcept {
    const auto next = blocks.last(kAhead).first<kTogether>();
    std::array<const std::byte*, kTogether> data;
    for (std::size_t i = 0; i < kTogether; ++i) data[i] = heap_.data(heap_.ref(next[i], size_class));
    for (const BlockId block : next) heap_.prefetch_state(block);
    const std::uint32_t bytes = std::min(kClasses[size_class].bytes, kMostFetched);
    for (std::uint32_t at = 0; at < bytes; at += 64) {
      for (const std::byte* block : data) prefetch_to_write(block + at);
    }
  }
  Status search(Format format, Pool owner, Racy<BlockVersion>& record, BlockId& block) noexcept;
  // Null if malloc fails.
  Shelf* make_shelf(Pool pool) noexcept;
  Status allocate_unshelved(Format format, Pool owner, Racy<BlockVersion>& record, BlockId& block) noexcept;
  void flush(Shelf& shelf) noexcept;

  Heap& heap_;
  ActorId id_;
  Actor& actor_;
  std::vector<std::unique_ptr<Shelf>> shelves_;  // newest first. Most processors never write, and have none
  std::uint64_t bytes_ = 0;
  std::size_t neighbours_ = 0;  // that the next search keeps
};

inline Status BlockCache::allocate(Format format, Pool owner, Racy<BlockVersion>& record,
                                   BlockId& block) noexcept {
  const unsigned size_class = format.size_class();
  if (Shelf* shelf = find(format.pool()); shelf != nullptr && size_class < kCachedClasses) [[likely]] {
    for (std::vector<BlockId>& blocks = shelf->stacks[size_class].blocks; !blocks.empty();) {
      block = blocks.back();
      blocks.pop_back();
      bytes_ -= kClasses[size_class].bytes;
      if (blocks.size() % kTogether == 0 && blocks.size() > kTogether) prefetch_next(blocks, size_class);
      if (heap_.try_allocate(block, format, id_, record, owner)) return Status::ok;
    }
  }
  return search(format, owner, record, block);
}

}  // namespace gracetree::host
