// Packets and rules as a forest sees them. Everything here is written over kWords, the length of the key.
#pragma once

#include <array>
#include <bit>
#include <optional>

#include "classifier/index/number_index.hpp"
#include "classifier/table/stored_rule.hpp"

namespace gracetree::classifier {

inline constexpr std::size_t kIpv4Words = 2;
inline constexpr std::size_t kIpv6Words = 5;

// A packet: its two addresses, and then one transport word, which is the second half of a Packet.
template <std::size_t kWords>
using Key = std::array<std::uint64_t, kWords>;

inline constexpr unsigned kSignsShift = 32;

// The keys that have `value` under `mask`.
template <std::size_t kWords>
struct Pattern {
  Key<kWords> mask{}, value{};

  auto operator<=>(const Pattern&) const = default;
};

// Orders rules as precedes() does, except that different rules may have one score. The lowest wins.
using Score = std::uint32_t;
inline constexpr Score kNoScore = UINT32_MAX;
inline constexpr Score kWorstScore = kNoScore - 2;

// A score is a rule's number, followed by the first bits of its narrowness.
struct Scoring {
  unsigned narrowness_bits = 0;

  Score of(const RuleKey& key) const {
    std::uint64_t score = std::uint64_t{key.number - 1} << narrowness_bits;
    if (narrowness_bits != 0) {
      const Match::Narrowness by = key.match.narrowness();
      const auto narrowness = static_cast<std::uint32_t>(256 - by.prefix_bits) << 23 |
                              static_cast<std::uint32_t>(by.more_ports << 6 | (255 - by.protocol_mask) >> 2);
      score = std::min<std::uint64_t>(score | narrowness >> (32 - narrowness_bits), kWorstScore);
    }
    return static_cast<Score>(score);
  }
  // Not for kWorstScore, which any high number may have.
  std::uint32_t number_of(Score score) const { return (score >> narrowness_bits) + 1; }
};

// A box that holds packets of one rule. It may hold other packets too, so lookups check the rule itself.
template <std::size_t kWords>
struct Entry {
  Score score = kNoScore;
  Pattern<kWords> fixed;  // the prefixes and the protocol
  std::array<PortRange, 2> ports;
  std::uint32_t forbidden_signs = 0;
  SlotPosition position{};

  // The bits of the transport word that the entry fixes within a cell, or nothing if no such word is in both.
  std::optional<Pattern<1>> transport_within(std::uint64_t cell_mask, std::uint64_t cell_value) const {
    Pattern<1> bits{{fixed.mask.back()}, {fixed.value.back()}};
    if (((bits.value[0] ^ cell_value) & bits.mask[0] & cell_mask) != 0) return std::nullopt;
    for (unsigned side = 0; side < ports.size(); ++side) {
      const std::uint32_t mask = cell_mask >> 16 * side & 0xFFFF, value = cell_value >> 16 * side & 0xFFFF;
      const std::uint32_t low = least_from(ports[side].low, mask, value);
      if (low > ports[side].high) return std::nullopt;
      const std::uint32_t high = 0xFFFF - least_from(0xFFFF - ports[side].high, mask, mask & ~value);
      const std::uint64_t shared = 0xFFFF & 0xFFFF << std::bit_width(low ^ high);
      bits.mask[0] |= shared << 16 * side;
      bits.value[0] |= (low & shared) << 16 * side;
    }
    return bits;
  }

  // Whether a port of one side, within the entry's range, agrees with the cell's transport word.
  bool has_port_within(unsigned side, std::uint64_t cell_mask, std::uint64_t cell_value) const {
    return least_from(ports[side].low, cell_mask >> 16 * side & 0xFFFF, cell_value >> 16 * side & 0xFFFF) <=
           ports[side].high;
  }

  bool touches(const Pattern<kWords>& cell) const {
    for (std::size_t word = 0; word + 1 < kWords; ++word) {
      if (((fixed.value[word] ^ cell.value[word]) & fixed.mask[word] & cell.mask[word]) != 0) return false;
    }
    return transport_within(cell.mask.back(), cell.value.back()).has_value();
  }

  Key<kWords> first_key() const {
    Key<kWords> key = fixed.value;
    key.back() |= ports[0].low | std::uint32_t{ports[1].low} << 16;
    return key;
  }

  auto operator<=>(const Entry&) const = default;

 private:
  // The least number from `low` on that has `value` under `mask`.
  static std::uint32_t least_from(std::uint32_t low, std::uint32_t mask, std::uint32_t value) {
    const std::uint32_t wrong = std::bit_floor((low ^ value) & mask);
    if (wrong == 0) return low;
    const std::uint32_t rest = 2 * wrong - 1;
    return (value & wrong) != 0 ? (low & ~rest) | (value & rest)
                                : (((low | mask | rest) + 1) & ~mask) | value;
  }
};

inline Key<kIpv4Words> ipv4_key(const Packet& packet) { return std::bit_cast<Key<kIpv4Words>>(packet); }

inline Key<kIpv6Words> ipv6_key(const WidePacket& packet) {
  return {packet.source6.high, packet.source6.low, packet.destination6.high, packet.destination6.low,
          ipv4_key(packet.basic).back()};
}

// A key's signs are its protocol, the flags that are set, those that are clear, and the protocol's
// complement.
inline std::uint32_t signs_of(std::uint64_t transport) {
  const auto upper = static_cast<std::uint32_t>(transport >> kSignsShift);
  return (upper & 0xFF'FFFF) | ~upper << 24;
}

template <std::size_t kWords>
void set_signs(Entry<kWords>& entry, std::uint32_t protocol, std::uint32_t protocol_mask, std::uint32_t flags,
               std::uint32_t flags_mask) {
  entry.fixed.mask.back() = std::uint64_t{protocol_mask} << kSignsShift;
  entry.fixed.value.back() = std::uint64_t{protocol} << kSignsShift;
  entry.forbidden_signs =
      (protocol_mask & ~protocol) | (flags_mask & ~flags) << 8 | flags << 16 | protocol << 24;
}

// Gives an entry for each pair of a wide rule's port ranges, or for their bounds if the pairs are many.
template <std::size_t kWords, typename Visit>
void for_each_port_pair(Entry<kWords> entry, const PackedDetails& terms, Visit visit) {
  constexpr std::size_t kMostPairs = 16;
  const Range protocols = terms.bound(Field::kProtocol);
  const std::uint32_t shared = 0xFF & 0xFF << std::bit_width<std::uint32_t>(protocols.low ^ protocols.high);
  set_signs(entry, protocols.low & shared, shared, terms.tcp_flags, terms.tcp_flags_mask);
  const auto ranges = [&](Field field, std::size_t most) {
    const std::span<const Range> list = terms.values(field);
    return !list.empty() && list.size() <= most
               ? list
               : std::span(&terms.bounds[static_cast<std::size_t>(field)], 1);
  };
  const std::span<const Range> destinations = ranges(Field::kDestinationPort, kMostPairs);
  for (const Range source : ranges(Field::kSourcePort, kMostPairs / destinations.size())) {
    for (const Range destination : destinations) {
      entry.ports = {source, destination};
      visit(entry);
    }
  }
}

// Calls `visit(entry)` with entries of either width that do not overlap, and hold all the rule's packets.
template <typename Visit>
void for_each_entry(const StoredRule& version, Score score, SlotPosition position, Visit visit) {
  const auto pair = [](std::uint64_t source, std::uint64_t destination) {
    return source | destination << 32;
  };
  if (const Match& match = version.rule.key.match; !match.is_wide()) {
    Entry<kIpv4Words> entry{score,
                            {{pair(prefix_mask(match.source_length), prefix_mask(match.destination_length))},
                             {pair(match.source, match.destination)}},
                            {match.source_ports, match.destination_ports},
                            0,
                            position};
    // The key of an ICMP packet has its type for flags, which a rule for several protocols must not see.
    const std::uint8_t seen = match.protocol_mask == 0xFF ? 0xFF : 0;
    set_signs(entry, match.protocol, match.protocol_mask, match.tcp_flags & seen,
              match.tcp_flags_mask & seen);
    return visit(entry);
  }
  const PackedDetails& terms = version.wide_terms();
  const Address from = Address{~0ULL, ~0ULL}.first_bits(terms.source_length);
  const Address to = Address{~0ULL, ~0ULL}.first_bits(terms.destination_length);
  if (terms.family != Family::kIpv6) {
    const Pattern<kIpv4Words> prefixes{{pair(from.ipv4(), to.ipv4())},
                                       {pair(terms.source.ipv4(), terms.destination.ipv4())}};
    for_each_port_pair<kIpv4Words>({.score = score, .fixed = prefixes, .position = position}, terms, visit);
  }
  if (terms.family != Family::kIpv4) {
    const Pattern<kIpv6Words> prefixes{
        {from.high, from.low, to.high, to.low},
        {terms.source.high, terms.source.low, terms.destination.high, terms.destination.low}};
    for_each_port_pair<kIpv6Words>({.score = score, .fixed = prefixes, .position = position}, terms, visit);
  }
}

}  // namespace gracetree::classifier
