// What lookups are told of a packet.
#pragma once

#include <compare>
#include <cstdint>

namespace gracetree::classifier {

// What is known of a packet's TCP flags. By default nothing is, and no rule's flags are held against it.
struct TcpFlags {
  std::uint8_t set = 0;    // flags known to be 1
  std::uint8_t clear = 0;  // flags known to be 0

  // From byte 13 of a TCP header: FIN is 0x01, SYN 0x02, RST 0x04, ACK 0x10. For ICMP give
  // the type, which only rules for ICMP alone are held against. Give 0 for another protocol.
  static constexpr TcpFlags of(std::uint8_t flags) { return {flags, static_cast<std::uint8_t>(~flags)}; }
  bool operator==(const TcpFlags&) const = default;
};

// An IPv4 5-tuple in host byte order.
struct alignas(8) Packet {
  std::uint32_t source = 0;
  std::uint32_t destination = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint8_t protocol = 0;
  TcpFlags tcp_flags = {};
  // A fragment after the first has no ports or flags, so it matches only rules that ask for neither.
  bool later_fragment = false;

  static constexpr std::uint8_t kIcmp = 1;
  // Whether tcp_flags holds an ICMP type other than 0.
  constexpr bool has_icmp_type() const { return protocol == kIcmp && tcp_flags.set != 0; }

  bool operator==(const Packet&) const = default;
};

// An IPv6 address as two numbers: 2001:db8::1 is {0x2001'0DB8'0000'0000, 1}.
struct Address {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  // Where either family may stand, an IPv4 address takes the first 32 bits.
  static constexpr Address of_ipv4(std::uint32_t address) { return {std::uint64_t{address} << 32, 0}; }
  constexpr std::uint32_t ipv4() const { return static_cast<std::uint32_t>(high >> 32); }

  // The first `length` bits, of up to 128, followed by zeros.
  constexpr Address first_bits(unsigned length) const {
    const auto mask = [](unsigned bits) { return bits >= 64 ? UINT64_MAX : ~(UINT64_MAX >> bits); };
    return {high & mask(length), low & mask(length > 64 ? length - 64 : 0)};
  }
  auto operator<=>(const Address&) const = default;
};

// The values of these two are sets, with a bit for each member.
enum class Family : std::uint8_t { kIpv4 = 1, kIpv6 = 2, kAny = 3 };
enum class Fragment : std::uint8_t { kNo = 1, kFirst = 2, kLater = 4, kYes = 6, kAny = 7 };

// All that a rule can ask of an IPv4 or IPv6 packet. parse_frame() fills in everything but the interface.
struct WidePacket {
  static constexpr int kUnstated = -1;
  static constexpr std::uint8_t kIcmpv6 = 58;

  // For IPv6 the two addresses here are not read, and the protocol is the one after the extension headers.
  Packet basic = {};
  Address source6 = {};
  Address destination6 = {};
  // A packet that leaves one of these three unstated matches no rule that asks for it.
  std::int32_t length = kUnstated;     // of the whole IP packet, up to 65,535
  std::int32_t interface = kUnstated;  // any number up to 65,535 that the forwarder chooses
  std::int16_t dscp = kUnstated;
  // Like the flags and the ICMP type, a rule's code counts only for a packet that states its own.
  std::int16_t icmp_code = kUnstated;
  Family family = Family::kIpv4;
  bool first_fragment = false;
  // The packet is no later fragment, yet ends before its ports, TCP flags, or ICMP type and code. Rules
  // cannot tell what it will be once it is put together, so a filter drops it (RFC 1858 and RFC 7112). If it
  // lacks its ports or its type, `basic.later_fragment` is set too.
  bool cut_short = false;
  // An IPv4 fragment of TCP at offset 8. Its flags may take the place of those that the rules saw in the
  // first fragment, so a filter drops it too (RFC 1858).
  bool rewrites_flags = false;

  constexpr bool is_ipv6() const { return family == Family::kIpv6; }
  // Whether the protocol is the ICMP of the packet's family.
  constexpr bool is_icmp() const { return basic.protocol == (is_ipv6() ? kIcmpv6 : Packet::kIcmp); }
  constexpr Address source() const { return is_ipv6() ? source6 : Address::of_ipv4(basic.source); }
  constexpr Address destination() const {
    return is_ipv6() ? destination6 : Address::of_ipv4(basic.destination);
  }
  constexpr Fragment fragment() const {
    if (first_fragment) return Fragment::kFirst;
    return basic.later_fragment && !cut_short ? Fragment::kLater : Fragment::kNo;
  }

  bool operator==(const WidePacket&) const = default;
};

}  // namespace gracetree::classifier
