#include "classifier/cluster/replica/kept_sizes.hpp"

#include <algorithm>

namespace gracetree::classifier {
namespace {

constexpr unsigned kCopy = 1;
constexpr unsigned kProposed = 2;

void load(const StoredSizes::Copy& copy, NoteCounts notes, std::span<const HeldSpans> held,
          std::optional<BlockSizes>& into) {
  if (!copy.counting) return into.reset();
  BlockSizes& sizes = into ? *into : into.emplace();
  sizes.assign(std::span(copy.sizes).first(copy.count), copy.undeclared_allowance);
  sizes.notes = notes;
  sizes.held.assign(held.begin(), held.end());
}

void store(const std::optional<BlockSizes>& sizes, StoredSizes::Copy& copy, NoteCounts& notes,
           StoredHeldSpans<BlockSizes::kMost>& held) {
  copy.undeclared_allowance = sizes ? sizes->undeclared_allowance() : 0;
  notes = sizes ? sizes->notes : NoteCounts{};
  held.set(sizes ? sizes->held : std::span<const HeldSpans>());
  copy.counting = sizes.has_value();
  copy.count = sizes ? static_cast<std::uint32_t>(sizes->sizes().size()) : 0;
  if (sizes) std::ranges::copy(sizes->sizes(), copy.sizes.begin());
}

}  // namespace

std::optional<BlockSizes> PackedSizes::get() const {
  std::optional<BlockSizes> sizes;
  load(copy, notes, held.get(), sizes);
  return sizes;
}

void PackedSizes::set(const std::optional<BlockSizes>& sizes) { store(sizes, copy, notes, held); }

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
  load(stored_.copies[copy], shared_.note_counts[copy], shared_.held_spans[copy].get(), sizes_);
  stored_.state.store(copy, std::memory_order_release);
  known_ = true;
}

void KeptSizes::begin_counting() {
  if (get()) return;
  const Totals totals = store_.totals();
  if (totals.bytes == totals.rules * Domain::rounded_bytes(shared_.largest_block()))
    return set(BlockSizes::of(totals));
  set(store_.count_sizes());
}

// Release, here and in use(): keeps the copy and the table in program order, for a successor.
void KeptSizes::propose(const std::optional<BlockSizes>& next, std::uint64_t revision) {
  get();
  const unsigned state = stored_.state;
  StoredSizes::Copy& copy = stored_.copies[state ^ 1];
  copy.revision = revision;
  store(next, copy, shared_.note_counts[state ^ 1], shared_.held_spans[state ^ 1]);
  stored_.state.store(state | kProposed, std::memory_order_release);
  known_ = false;
}

void KeptSizes::commit() { use((stored_.state & kCopy) ^ 1); }

void KeptSizes::set(const std::optional<BlockSizes>& next) {
  propose(next, store_.totals().revision);
  commit();
}

}  // namespace gracetree::classifier
