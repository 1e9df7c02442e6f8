// A tuple says which bits of a packet one hash table uses as its key. As in TupleMerge (Daly and Torng,
// 2017), a table takes any rule that fixes at least those bits, so few tables serve many shapes of rule.
#pragma once

#include <array>
#include <bit>

#include "classifier/rule.hpp"

namespace gracetree::classifier {

using PacketWords = std::array<std::uint32_t, 4>;

// A packet's bytes. Arithmetic keeps them in registers: a wide load of narrow stores would wait for every
// earlier store, and a writer's often miss the cache.
constexpr PacketWords words_of(const Packet& packet) {
  static_assert(std::endian::native == std::endian::little);
  return {packet.source, packet.destination,
          packet.source_port | std::uint32_t{packet.destination_port} << 16,
          packet.protocol | std::uint32_t{packet.tcp_flags.set} << 8 |
              std::uint32_t{packet.tcp_flags.clear} << 16 | std::uint32_t{packet.later_fragment} << 24};
}

// A packet with no flags.
constexpr Packet packet_of(const PacketWords& words) {
  return {words[0], words[1], static_cast<std::uint16_t>(words[2]),
          static_cast<std::uint16_t>(words[2] >> 16), static_cast<std::uint8_t>(words[3])};
}

// Prefix lengths, and the protocol's mask. The default uses no bits, and so takes every rule.
struct Tuple {
  std::uint8_t source = 0;
  std::uint8_t destination = 0;
  std::uint8_t source_port = 0;
  std::uint8_t destination_port = 0;
  std::uint8_t protocol_mask = 0;

  // All the bits that a plain match fixes. A port range fixes the prefix that its ends share.
  static constexpr Tuple of(const Match& match) {
    const auto shared = [](PortRange range) {
      return static_cast<std::uint8_t>(std::countl_zero(static_cast<std::uint16_t>(range.low ^ range.high)));
    };
    return {match.source_length, match.destination_length, shared(match.source_ports),
            shared(match.destination_ports), match.protocol_mask};
  }

  // For packed tuples: whether a rule that fixes the bits of `rule` fixes all those of `tuple`. The four
  // lengths are subtracted at once, and a byte's top bit survives unless it borrows.
  static constexpr bool takes(std::uint64_t tuple, std::uint64_t rule) {
    constexpr std::uint64_t kTopBits = 0x8080'8080;
    return ((~((rule | kTopBits) - tuple) & kTopBits) | (tuple & ~rule) >> 32) == 0;
  }

  // How specific the tuple is. Any protocol mask counts as a whole one.
  constexpr int bits() const {
    return source + destination + source_port + destination_port + (protocol_mask != 0 ? 8 : 0);
  }

  constexpr PacketWords mask() const {
    return {prefix_mask(source), prefix_mask(destination),
            prefix_mask(source_port) >> 16 | (prefix_mask(destination_port) & 0xFFFF'0000), protocol_mask};
  }

  // Never 0, which marks an unused entry of the tuple list.
  constexpr std::uint64_t pack() const {
    return std::uint64_t{1} << 40 | std::uint64_t{protocol_mask} << 32 |
           std::uint64_t{destination_port} << 24 | std::uint64_t{source_port} << 16 |
           std::uint64_t{destination} << 8 | source;
  }
  static constexpr Tuple unpack(std::uint64_t word) {
    const auto byte = [word](int index) { return static_cast<std::uint8_t>(word >> 8 * index); };
    return {byte(0), byte(1), byte(2), byte(3), byte(4)};
  }

  bool operator==(const Tuple&) const = default;
};

}  // namespace gracetree::classifier
