// The part of a rule that says which packets it is for.
#pragma once

#include <array>
#include <concepts>

#include "gracetree/classifier/packet.hpp"

namespace gracetree::classifier {

// The first `length` bits of an address.
constexpr std::uint32_t prefix_mask(unsigned length) {
  return static_cast<std::uint32_t>(0xFFFF'FFFF'0000'0000ULL >> (length % 64));
}

struct PortRange {
  std::uint16_t low = 0;
  std::uint16_t high = 0xFFFF;  // inclusive

  // Whether the port is in the range.
  constexpr bool contains(std::uint16_t port) const {
    return static_cast<std::uint16_t>(port - low) <= static_cast<std::uint16_t>(high - low);
  }
  auto operator<=>(const PortRange&) const = default;
};

// A set of packets. The default holds all IPv4 packets.
//
// A set that these fields cannot describe is *wide*; see details.hpp. Its Match is only a name, which
// compares like any other. The fields of a name mean nothing, and the terms travel beside it, as Details.
struct Match {
  std::uint32_t source = 0;
  std::uint32_t destination = 0;
  PortRange source_ports = {};
  PortRange destination_ports = {};
  std::uint8_t source_length = 0;
  std::uint8_t destination_length = 0;
  std::uint8_t protocol = 0;
  std::uint8_t protocol_mask = 0;
  std::uint8_t tcp_flags = 0;  // the values of the flags in tcp_flags_mask
  std::uint8_t tcp_flags_mask = 0;
  std::uint8_t icmp_code = 0;  // only in a match for ICMP alone, whose flags are the type
  std::uint8_t icmp_code_mask = 0;

  // What decides between rules of one number; see precedes().
  struct Narrowness {
    int prefix_bits = 0;  // of both addresses
    int more_ports = 0;   // source and destination ports, beyond one of each
    int protocol_mask = 0;
    int flags_mask = 0;
    int other_terms = 0;  // the family is one
  };

  static constexpr std::uint8_t kWideMark = 0xFF;
  constexpr bool is_wide() const { return source_length == kWideMark; }
  // The name of the wide set with this digest.
  static constexpr Match name(const std::array<std::uint32_t, 4>& digest, const Narrowness& narrowness) {
    const auto halves = [](std::uint32_t word) {
      return PortRange{static_cast<std::uint16_t>(word), static_cast<std::uint16_t>(word >> 16)};
    };
    const auto byte = [](int value) { return static_cast<std::uint8_t>(value); };
    const int packed = narrowness.prefix_bits << 20 | narrowness.more_ports << 3 | narrowness.other_terms;
    return {.source = digest[0],
            .destination = digest[1],
            .source_ports = halves(digest[2]),
            .destination_ports = halves(digest[3]),
            .source_length = kWideMark,
            .destination_length = byte(packed >> 24),
            .protocol = byte(packed >> 16),
            .protocol_mask = byte(narrowness.protocol_mask),
            .tcp_flags = byte(packed >> 8),
            .tcp_flags_mask = byte(narrowness.flags_mask),
            .icmp_code = byte(packed)};
  }

  constexpr Narrowness narrowness() const {
    if (is_wide()) {
      const int packed = destination_length << 24 | protocol << 16 | tcp_flags << 8 | icmp_code;
      return {packed >> 20, packed >> 3 & 0x1'FFFF, protocol_mask, tcp_flags_mask, packed & 7};
    }
    return {source_length + destination_length,
            source_ports.high - source_ports.low + destination_ports.high - destination_ports.low,
            protocol_mask, tcp_flags_mask, icmp_code_mask != 0 ? 2 : 1};
  }

  constexpr bool is_for_icmp_alone() const { return protocol == Packet::kIcmp && protocol_mask == 0xFF; }

  // Whether the match asks for ports or flags, which a later fragment lacks.
  constexpr bool needs_transport_header() const {
    return source_ports != PortRange{} || destination_ports != PortRange{} ||
           (tcp_flags_mask | icmp_code_mask) != 0;
  }

  // The packet as this match sees it. Unless the match is for ICMP alone, an ICMP type counts as no flags.
  constexpr Packet view_of(Packet packet) const {
    if (packet.has_icmp_type() && protocol_mask != 0xFF) packet.tcp_flags = TcpFlags::of(0);
    return packet;
  }

  // Whether the packet matches. A name contains no packet.
  constexpr bool contains(const Packet& given) const {
    const Packet packet = view_of(given);
    return !is_wide() &&
           (((packet.source ^ source) & prefix_mask(source_length)) |
            ((packet.destination ^ destination) & prefix_mask(destination_length)) |
            ((packet.protocol ^ protocol) & protocol_mask) |
            (((packet.tcp_flags.set & ~tcp_flags) | (packet.tcp_flags.clear & tcp_flags)) & tcp_flags_mask) |
            static_cast<unsigned>(packet.later_fragment && needs_transport_header()) |
            static_cast<unsigned>(!source_ports.contains(packet.source_port)) |
            static_cast<unsigned>(!destination_ports.contains(packet.destination_port))) == 0;
  }

  // The same for a packet that may state its ICMP code, or be IPv6.
  template <std::same_as<WidePacket> Wide>  // so that a packet in bare braces is a Packet
  constexpr bool contains(const Wide& packet) const {
    return !packet.is_ipv6() && contains(packet.basic) &&
           (packet.icmp_code < 0 || ((packet.icmp_code ^ icmp_code) & icmp_code_mask) == 0);
  }

  // Whether each prefix has at most 32 bits, no range is empty, and only ICMP has a code.
  constexpr bool valid() const {
    return is_wide() ||
           (source_length <= 32 && destination_length <= 32 && source_ports.low <= source_ports.high &&
            destination_ports.low <= destination_ports.high && (icmp_code_mask == 0 || is_for_icmp_alone()));
  }

  // The same set with its ignored bits cleared, so that equal sets compare equal.
  constexpr Match canonical() const {
    if (is_wide()) return *this;
    Match result = *this;
    result.source &= prefix_mask(source_length);
    result.destination &= prefix_mask(destination_length);
    result.protocol &= protocol_mask;
    result.tcp_flags &= tcp_flags_mask;
    result.icmp_code &= icmp_code_mask;
    return result;
  }

  // The least and the greatest packet of a canonical match.
  constexpr Packet first_packet() const {
    return {source, destination, source_ports.low, destination_ports.low, protocol};
  }

  // The packet of the match that has the highest value in each field.
  constexpr Packet last_packet() const {
    return {source | ~prefix_mask(source_length), destination | ~prefix_mask(destination_length),
            source_ports.high, destination_ports.high, static_cast<std::uint8_t>(protocol | ~protocol_mask)};
  }

  auto operator<=>(const Match&) const = default;
};

}  // namespace gracetree::classifier
