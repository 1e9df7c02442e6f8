// How a replacement in a lane comes to be counted in the table's totals, wherever its writer stops.
//
// The writer first says in its lane which version it will publish, and writes the bytes that it will have
// gained to the copy that is not in use. One step, raising Lane::changes, then counts the replacement. Anyone
// who finds that version in the table may take the step, and must before replacing the version or passing the
// lane. So a replacement that is made but not counted still has its version in its slot, where the next lock
// holder or Table::totals() finds it.
#pragma once

#include <utility>

#include "classifier/index/search.hpp"
#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// Sequentially consistent, as are the caller's next loads: pairs with WriterLock::take_if_free() and
// Editor::clear_lanes().
inline void announce(Lane& lane, const IndexEntry& entry, Epoch epoch, const Change& how) {
  lane.position.store(entry.position, std::memory_order_relaxed);
  lane.epoch.store(epoch, std::memory_order_relaxed);
  lane.keeps_old.store(how.keep_old, std::memory_order_relaxed);
  // Release: pairs with the loads in announced_gate(), which then sees that the last announcement has ended.
  lane.gate_low.store(static_cast<std::uint32_t>(how.disposal.gate), std::memory_order_release);
  lane.gate_high.store(static_cast<std::uint32_t>(how.disposal.gate >> 32), std::memory_order_release);
  lane.block.store(entry.held.bits());
}

// The gate of the swap that expects `block`. Nothing if the lane's writer has gone on since.
inline std::optional<std::uint64_t> announced_gate(const Lane& lane, std::uint64_t block) {
  const std::uint64_t gate = std::uint64_t{lane.gate_high.load()} << 32 | lane.gate_low.load();
  return lane.block.load() == block ? std::optional(gate) : std::nullopt;
}

// For the lane's holder, before its swap. Returns the value of Lane::changes that counts the replacement.
// Release: pairs with the loads in count_arrival() and Lane::gained_after().
inline std::uint64_t prepare_count(Lane& lane, Ref fresh, std::uint64_t gain) {
  const std::uint64_t count = lane.changes.load(std::memory_order_relaxed);
  const std::uint64_t gained = lane.gained_after(count);
  const bool odd = count % 2 != 0;
  lane.odd_bytes.store(gained + (odd ? 0 : gain) + 1, std::memory_order_release);
  if (odd) lane.bytes.store(gained + gain, std::memory_order_release);
  lane.fresh.store(fresh.with_tag(static_cast<std::uint16_t>(count)).bits(), std::memory_order_release);
  return count + 1;
}

// Counts the replacement that published `held`, unless that is done. The caller has found it in a slot during
// the present section, so no lane can have announced that block since.
inline void count_arrival(TableHeader& header, std::byte* heap, Ref held) {
  const std::uint32_t maker = reinterpret_cast<const StoredRule*>(heap + held.offset())->maker();
  if (maker == 0) return;
  Lane& lane = header.lanes[kWorkspaces + maker - 1];
  std::uint64_t count = lane.changes.load(std::memory_order_acquire);
  if (lane.fresh.load(std::memory_order_acquire) == held.with_tag(static_cast<std::uint16_t>(count)).bits())
    lane.changes.compare_exchange_strong(count, count + 1);
}

// Counts the lane's replacement if its swap has been made. The caller is in a section.
inline void count_lane(TableHeader& header, const Index& index, const Lane& lane) {
  const SlotPosition position = lane.position.load();
  if (Index::bucket_of(position) >= index.bucket_count) return;
  if (const Ref held = index.slot(position).load(); is_block(held)) count_arrival(header, index.heap, held);
}

// Lane::changes, with a stopped writer's replacement that lookups may have seen. It needs no section, and
// writes nothing.
//
// The root, the index and the version can each be freed under it. Their memory stays mapped, so what was read
// from one is used only if it is then still in place. None can go and come back while the lane stands still:
// whoever takes one away first counts or clears the lane, or else leaves a new phase.
inline std::uint64_t changes_made(const TableHeader& header, std::byte* heap, const Lane& lane) {
  constexpr int kLooks = 2000;  // a few microseconds, in which a writer that runs goes on
  const std::uint64_t count = lane.changes.load();
  const auto stands = [&] { return lane.block.load() != 0 && lane.changes.load() == count; };
  for (int looks = 0; looks < kLooks; ++looks) {
    if (!stands()) return lane.changes.load();
  }
  const auto maker = static_cast<std::uint32_t>(&lane - &header.lanes[kWorkspaces]) + 1;
  bool moved = false;
  const auto still = [&](bool in_place) {
    moved = moved || !in_place;
    return in_place;
  };
  const auto is_published = [&] {
    const Phase phase = header.load_phase();
    const Ref fresh = Ref::from_bits(lane.fresh.load());
    const SlotPosition position = lane.position.load();
    if (lane.epoch.load() != phase.epoch() || fresh.tag() != static_cast<std::uint16_t>(count)) return false;
    const TableRoot* const root = header.root_in(heap);
    const auto has_root = [&] {
      return still(header.root_in(heap) == root && stands() && header.load_phase() == phase);
    };
    const Ref current = Ref::from_bits(root != nullptr ? root->current.load() : 0);
    if (!current || !has_root()) return false;
    const Index index = Index::at(heap, current.offset());
    const auto has_index = [&] { return still(root->current.load() == current.bits()) && has_root(); };
    if (Index::bucket_of(position) >= index.bucket_count || !has_index()) return false;
    const auto is_in_slot = [&] {
      const Ref held = index.slot(position).load();
      return is_block(held) && held.offset() == fresh.offset();
    };
    // A killed writer's draft may have become another lane's.
    return is_in_slot() && index.stored(fresh).maker() == maker && is_in_slot() && has_index();
  };
  // Whoever takes over the lock changes the phase and the index's tag, and leaves the lane uncounted.
  do {
    if (is_published()) return count + 1;
  } while (std::exchange(moved, false) && stands());
  return lane.changes.load();
}

}  // namespace gracetree::classifier
