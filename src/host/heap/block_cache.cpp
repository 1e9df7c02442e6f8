#include "host/heap/block_cache.hpp"

#include <algorithm>
#include <utility>

#include "host/os/try_allocating.hpp"

namespace gracetree::host {

void BlockCache::add(std::span<const BlockVersion> freed) noexcept {
  if (bytes_ >= most_bytes()) flush();
  for (const BlockVersion& claim : freed) {
    const Format format = heap_.format(claim.block.span());
    const unsigned size_class = format.size_class();
    const bool is_cached = format.formatted() && size_class < kCachedClasses && !format.closed();
    Shelf* const shelf = is_cached ? find(format.pool()) : nullptr;
    if (shelf == nullptr ||
        !try_allocating([&] { shelf->stacks[size_class].blocks.push_back(claim.block); })) {
      heap_.hint(claim.block);
      continue;
    }
    ++shelf->stacks[size_class].added;
    shelf->cold |= bit(size_class);
    bytes_ += kClasses[size_class].bytes;
  }
  actor_.cached_bytes.store(bytes_, kRelaxed);
}

void BlockCache::drop(BlockVersion draft) noexcept {
  if (heap_.format(draft.block.span()).size_class() >= kCachedClasses) {
    heap_.release(draft);
  } else if (heap_.advance(draft, Use::free)) {
    add({&draft, 1});
  }
}

// Keeps the free neighbours of the block that it finds, so that they can be fetched together. It starts with
// none, or thousands of writers would grow the heap for blocks that they never use.
Status BlockCache::search(Format format, Pool owner, Racy<BlockVersion>& record, BlockId& block) noexcept {
  Shelf* shelf = find(format.pool());
  if (shelf == nullptr) shelf = make_shelf(format.pool());
  if (shelf == nullptr) return allocate_unshelved(format, owner, record, block);
  Allocator& allocator = shelf->allocator;
  allocator.owner = owner;
  const Status status = heap_.allocate(format.size_class(), allocator, record);
  block = record.load().block;
  if (status != Status::ok || format.size_class() >= kCachedClasses) return status;
  std::array<BlockVersion, kNeighbours> found;
  add(heap_.look_ahead(format.size_class(), allocator, std::span(found).first(neighbours_)));
  neighbours_ = std::min(2 * neighbours_ + 1, kNeighbours);
  warm();
  return status;
}

Status BlockCache::allocate_unshelved(Format format, Pool owner, Racy<BlockVersion>& record,
                                      BlockId& block) noexcept {
  Allocator allocator{id_, format.pool(), owner};
  const Status status = heap_.allocate(format.size_class(), allocator, record);
  block = record.load().block;
  return status;
}

BlockCache::Shelf* BlockCache::make_shelf(Pool pool) noexcept {
  if (shelves_.size() == kShelves) {
    flush(*shelves_.back());
    shelves_.pop_back();
  }
  const bool made = try_allocating([&] {
    shelves_.insert(shelves_.begin(), std::make_unique<Shelf>(Shelf{.allocator = {id_, pool}}));
  });
  return made ? shelves_.front().get() : nullptr;
}

void BlockCache::warm() noexcept {
  for (const std::unique_ptr<Shelf>& shelf : shelves_) {
    for_each_bit(std::exchange(shelf->cold, 0), [&](unsigned size_class) {
      Stack& stack = shelf->stacks[size_class];
      const std::size_t count = std::min({std::exchange(stack.added, 0), stack.blocks.size(), kAhead});
      for (std::size_t i = 1; i <= count; ++i) prefetch(stack.blocks[stack.blocks.size() - i], size_class);
    });
  }
}

void BlockCache::flush(Shelf& shelf) noexcept {
  for (unsigned size_class = 0; size_class < kCachedClasses; ++size_class) {
    std::vector<BlockId>& blocks = shelf.stacks[size_class].blocks;
    for (const BlockId block : blocks) heap_.hint(block);
    bytes_ -= blocks.size() * kClasses[size_class].bytes;
    blocks.clear();
  }
}

void BlockCache::flush() noexcept {
  for (const std::unique_ptr<Shelf>& shelf : shelves_) flush(*shelf);
  actor_.cached_bytes.store(bytes_, kRelaxed);
}

}  // namespace gracetree::host
