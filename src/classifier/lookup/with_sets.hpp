// The part of a lookup that only a table whose rules name sets needs.
#pragma once

#include "classifier/forest/entry.hpp"
#include "classifier/forest/set_signs.hpp"
#include "classifier/sets/moment.hpp"
#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// The sets that go with a view of the table, which has just read this phase and root. Nothing if the table
// has moved on meanwhile. An edit that follows a later change of a set is of a later epoch; see
// part_from_set_changes().
std::optional<sets::Moment> sets_for_view(const TableHeader& header, const std::byte* heap, Epoch epoch,
                                          const TableRoot* root);

// As matches(), for any wide rule. `failing` has the bits of those terms of `known` that do not hold.
bool matches_with_sets(const PackedDetails& terms, const WidePacket& packet, const sets::Moment& sets,
                       const SetSigns* known = nullptr, std::uint32_t failing = 0);

// Gives each key the signs of its packet's sets.
template <std::size_t kWords>
void sign_keys(const SetSigns& signs, const sets::Moment& sets, std::span<Key<kWords>> keys);

}  // namespace gracetree::classifier
