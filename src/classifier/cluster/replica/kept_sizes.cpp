#include "classifier/cluster/replica/kept_sizes.hpp"

#include <algorithm>

namespace gracetree::classifier {
namespace {

constexpr unsigned kCopy = 1;
constexpr unsigned kProposed = 2;

}  // namespace

const std::optional<BlockSizes>& KeptSizes::get() {
  if (known_) [[likely]]
    return sizes_;
  const unsigned state = stored_.state;
  const unsigned other = (state & kCopy) ^ 1;
  use((state & kProposed) != 0 && stored_.copies[other].revision == store_.totals().revision ? other
                                                                                             : state & kCopy);
  return sizes_;
}

void KeptSizes::use(unsigned copy) {
  const StoredSizes::Copy& stored = stored_.copies[copy];
  if (stored.counting) {
    BlockSizes& sizes = sizes_ ? *sizes_ : sizes_.emplace();
    sizes.assign(std::span(stored.sizes).first(stored.count), stored.undeclared_allowance);
    sizes.notes = shared_.note_counts[copy];
    const std::span held = shared_.held_spans[copy].get();
    sizes.held.assign(held.begin(), held.end());
  } else {
    sizes_.reset();
  }
  stored_.footprint.store(sizes_ ? sizes_->footprint() : 0, std::memory_order_relaxed);
  stored_.state.store(copy, std::memory_order_release);
  known_ = true;
}

void KeptSizes::begin_counting() {
  if (get()) return;
  const Totals totals = store_.totals();
  if (totals.bytes == totals.rules * Domain::rounded_bytes(shared_.largest_block))
    return set(BlockSizes::of(totals));
  set(store_.count_sizes());
}

// Release, here and in use(): keeps the copy and the table in program order, for a successor.
void KeptSizes::propose(const std::optional<BlockSizes>& next, std::uint64_t revision) {
  get();
  const unsigned state = stored_.state;
  StoredSizes::Copy& copy = stored_.copies[state ^ 1];
  copy.revision = revision;
  copy.undeclared_allowance = next ? next->undeclared_allowance() : 0;
  shared_.note_counts[state ^ 1] = next ? next->notes : NoteCounts{};
  shared_.held_spans[state ^ 1].set(next ? next->held : std::span<const HeldSpans>());
  copy.counting = next.has_value();
  copy.count = next ? static_cast<std::uint32_t>(next->sizes().size()) : 0;
  if (next) std::ranges::copy(next->sizes(), copy.sizes.begin());
  stored_.state.store(state | kProposed, std::memory_order_release);
  known_ = false;
}

void KeptSizes::commit() { use((stored_.state & kCopy) ^ 1); }

void KeptSizes::set(const std::optional<BlockSizes>& next) {
  propose(next, store_.totals().revision);
  commit();
}

}  // namespace gracetree::classifier
