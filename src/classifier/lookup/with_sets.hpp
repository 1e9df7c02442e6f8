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

// The same for the usual rule, which has only one set and ranges, and for a packet that is no fragment. False
// says nothing. It has few branches.
inline bool surely_matches(const PackedDetails& terms, const Packet& packet, const SetSigns& known,
                           std::uint32_t failing) {
  const std::span<const Range> lists = terms.lists();
  if (lists.empty() || lists[0].low != AddressTerm::kField || lists[0].high + 1U != lists.size())
    return false;
  const auto& term = *reinterpret_cast<const AddressTerm*>(&lists[1]);
  const std::uint32_t bit = known.bit_of(SetSigns::term_of(term));
  const std::uint32_t strays =
      ((packet.source ^ terms.source.ipv4()) & prefix_mask(terms.source_length)) |
      ((packet.destination ^ terms.destination.ipv4()) & prefix_mask(terms.destination_length));
  const auto unless = [](bool condition) { return condition ? 0U : 1U; };
  return (strays | (failing & bit) | terms.tcp_flags_mask | unless(bit != 0) | unless(term.names_set()) |
          unless(terms.family != Family::kIpv6) | unless(terms.fragment == Fragment::kAny) |
          unless(!packet.later_fragment) | unless(terms.bound(Field::kProtocol).contains(packet.protocol)) |
          unless(terms.bound(Field::kSourcePort).contains(packet.source_port)) |
          unless(terms.bound(Field::kDestinationPort).contains(packet.destination_port))) == 0;
}

// Gives each key the signs of its packet's sets.
template <std::size_t kWords>
void sign_keys(const SetSigns& signs, const sets::Moment& sets, std::span<Key<kWords>> keys);

}  // namespace gracetree::classifier
