#include "host/heap/block_cache.hpp"

#include <algorithm>
#include <utility>

namespace gracetree::host {

void BlockCache::add(std::span<const Claim> freed) noexcept {
  if (bytes_ >= kMostBytes) flush();
  for (const Claim& claim : freed) {
    const unsigned size_class = heap_.size_class(claim.block);
    if (size_class >= kCachedClasses) {
      heap_.hint(claim.block);
      continue;
    }
    if (size_class >= stacks_.size()) stacks_.resize(size_class + 1);
    stacks_[size_class].blocks.push_back(claim.block);
    ++stacks_[size_class].added;
    bytes_ += kClasses[size_class].bytes;
    cold_ |= bit(size_class);
  }
  actor_.cached_bytes.store(bytes_, kRelaxed);
}

void BlockCache::drop(Claim draft) noexcept {
  if (heap_.size_class(draft.block) >= kCachedClasses) {
    heap_.release(draft);
  } else if (heap_.advance(draft, Use::free)) {
    add({&draft, 1});
  }
}

Status BlockCache::search(unsigned size_class, Racy<Claim>& record) noexcept {
  const Status status = heap_.allocate(size_class, allocator_, record);
  if (status != Status::ok || size_class >= kCachedClasses) return status;
  std::array<Claim, kNeighbours> found;
  add(heap_.look_ahead(size_class, allocator_, found));
  warm();
  return status;
}

void BlockCache::warm() noexcept {
  for_each_bit(std::exchange(cold_, 0), [&](unsigned size_class) {
    Stack& stack = stacks_[size_class];
    const std::size_t count = std::min({std::exchange(stack.added, 0), stack.blocks.size(), kAhead});
    for (std::size_t i = 1; i <= count; ++i) prefetch(stack.blocks[stack.blocks.size() - i], size_class);
  });
}

void BlockCache::flush() noexcept {
  for (Stack& stack : stacks_) {
    for (const BlockId block : stack.blocks) heap_.hint(block);
    stack.blocks.clear();
  }
  actor_.cached_bytes.store(bytes_ = 0, kRelaxed);
}

}  // namespace gracetree::host
