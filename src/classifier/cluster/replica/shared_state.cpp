#include "classifier/cluster/replica/shared_state.hpp"

#include <cstring>

namespace gracetree::classifier {

const SharedState* SharedState::find(const Domain& domain) {
  const std::span<std::byte> region = domain.find_region(kRegion);
  return region.empty() ? nullptr : reinterpret_cast<SharedState*>(&region[SlotBlock::kBytesBeforeFull]);
}

SharedState& SharedState::of(const Domain& domain) {
  constexpr std::size_t kBefore = SlotBlock::kBytesBeforeFull;
  return *reinterpret_cast<SharedState*>(&domain.region(kRegion, kBefore + sizeof(SharedState))[kBefore]);
}

RecentEdits SharedState::recent_edits(const Table& table) {
  const SharedState& state = of(table);
  if (!state.has_small_slot) return {state.full().edited, state.full().matches};
  const TableHeader& header = TableAccess::header(table);
  auto& rings = *reinterpret_cast<SharedRings*>(header.unlink_log_in(table.domain().base()));
  static_assert(sizeof(SharedEdits) <= sizeof rings.replica);
  return {*reinterpret_cast<SharedEdits*>(rings.replica.data()), header.ring_tag, state.small().switches};
}

// Handles of the slot's earlier tables may still read here, so the kind of slot never seems to change.
void SharedState::reset(bool is_small) {
  has_small_slot = is_small;
  const auto zero = [](auto& part) { std::memset(static_cast<void*>(&part), 0, sizeof part); };
  zero(head());
  zero(blocks());
  std::memset(static_cast<void*>(&old_tables), 0,
              offsetof(SharedState, has_small_slot) - offsetof(SharedState, old_tables));
  EditCounts& counts = is_small ? small().switches : full().edited.counts;
  counts.ended = counts.begun += EditedNumbers::kSize;
}

}  // namespace gracetree::classifier
