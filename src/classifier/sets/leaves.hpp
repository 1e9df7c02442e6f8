// Packing prefixes into leaves, and reading them back from leaves and nodes.
#pragma once

#include "classifier/sets/layout.hpp"

namespace gracetree::classifier::sets {

__extension__ using Bits = unsigned __int128;

constexpr Bits bits_of(const Address& address) { return Bits{address.high} << 64 | address.low; }
constexpr Address address_of(Bits bits) {
  return {static_cast<std::uint64_t>(bits >> 64), static_cast<std::uint64_t>(bits)};
}

// The byte that begins at bit `depth`.
constexpr unsigned byte_at(const Address& address, unsigned depth) {
  return (depth < 64 ? address.high : address.low) >> (56 - depth % 64) & 0xFF;
}
constexpr unsigned byte_at(std::uint32_t address, unsigned depth) { return address >> (24 - depth) & 0xFF; }
// `address` has only zeros there.
constexpr Address with_byte(const Address& address, unsigned depth, unsigned byte) {
  return address_of(bits_of(address) | Bits{byte} << (120 - depth));
}

// For a prefix that is longer than a byte.
constexpr Bits lane_of(const IpPrefix& prefix) {
  return bits_of(prefix.address) << 8 | Bits{1} << (135 - prefix.length);
}

inline Bits lane_at(const Ipv4Leaf& leaf, std::size_t lane) { return Bits{leaf.lanes[lane]} << 96; }
inline Bits lane_at(const Ipv6Leaf& leaf, std::size_t lane) {
  return bits_of({leaf.high[lane], leaf.low[lane]});
}
inline void set_lane(Ipv4Leaf& leaf, std::size_t lane, Bits bits) {
  leaf.lanes[lane] = address_of(bits).ipv4();
}
inline void set_lane(Ipv6Leaf& leaf, std::size_t lane, Bits bits) {
  leaf.high[lane] = address_of(bits).high;
  leaf.low[lane] = address_of(bits).low;
}

template <typename Leaf>
inline constexpr Family kFamilyOf = std::is_same_v<Leaf, Ipv4Leaf> ? Family::kIpv4 : Family::kIpv6;

template <typename Leaf>
std::size_t lanes_used(const Leaf& leaf) {
  std::size_t used = 1;
  while (used < kLeafLanes && lane_at(leaf, used) != lane_at(leaf, used - 1)) ++used;
  return used;
}

// `path` gives the first byte.
template <typename Leaf>
void append_leaf(const Leaf& leaf, const Address& path, Prefixes& prefixes) {
  for (std::size_t lane = 0, used = lanes_used(leaf); lane < used; ++lane) {
    const Bits bits = lane_at(leaf, lane);
    const Address halves = address_of(bits);
    const int zeros = halves.low != 0 ? std::countr_zero(halves.low) : 64 + std::countr_zero(halves.high);
    prefixes.push_back({kFamilyOf<Leaf>, with_byte(address_of((bits & (bits - 1)) >> 8), 0, byte_at(path, 0)),
                        static_cast<std::uint8_t>(135 - zeros)});
  }
}

// Appends all that the node holds, in order. `path` has the `depth` bits that lead to it.
template <typename Leaf>
void append_node(const SetStore& store, const Node& node, const Address& path, unsigned depth,
                 Prefixes& prefixes) {
  const std::ptrdiff_t first = std::ssize(prefixes);
  for (unsigned byte = 0; byte < Node::kEdges; ++byte) {
    const Edge edge = node.edges[byte].target();
    if (!edge || (byte != 0 && edge == node.edges[byte - 1].target())) continue;
    const Address below = with_byte(path, depth, byte);
    edge.is_node() ? append_node<Leaf>(store, store.at<Node>(edge), below, depth + 8, prefixes)
                   : append_leaf(store.at<Leaf>(edge), below, prefixes);
  }
  const std::ptrdiff_t middle = std::ssize(prefixes);
  for (unsigned word = 0; word < node.own.size(); ++word) {
    for (std::uint64_t left = node.own[word]; left != 0; left &= left - 1) {
      const unsigned place = 64 * word + static_cast<unsigned>(std::countr_zero(left));
      const unsigned bits = static_cast<unsigned>(std::bit_width(place)) - 1;
      prefixes.push_back({kFamilyOf<Leaf>, with_byte(path, depth, place << (8 - bits) & 0xFF),
                          static_cast<std::uint8_t>(depth + bits)});
    }
  }
  if (middle == std::ssize(prefixes)) return;
  std::sort(prefixes.begin() + middle, prefixes.end());
  std::inplace_merge(prefixes.begin() + first, prefixes.begin() + middle, prefixes.end());
}

}  // namespace gracetree::classifier::sets
