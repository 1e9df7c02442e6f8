// Packets, rules and edits of rules: the values that the rest of the classifier passes around.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <tuple>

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

// A set of packets. The default holds them all.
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

  // Whether the match asks for ports or flags, which a later fragment lacks.
  constexpr bool needs_transport_header() const {
    return source_ports != PortRange{} || destination_ports != PortRange{} || tcp_flags_mask != 0;
  }

  // The packet as this match sees it. Unless the match is for ICMP alone, an ICMP type counts as no flags.
  constexpr Packet view_of(Packet packet) const {
    if (packet.has_icmp_type() && protocol_mask != 0xFF) packet.tcp_flags = TcpFlags::of(0);
    return packet;
  }

  // Whether the packet matches.
  constexpr bool contains(const Packet& given) const {
    const Packet packet = view_of(given);
    return (((packet.source ^ source) & prefix_mask(source_length)) |
            ((packet.destination ^ destination) & prefix_mask(destination_length)) |
            ((packet.protocol ^ protocol) & protocol_mask) |
            (((packet.tcp_flags.set & ~tcp_flags) | (packet.tcp_flags.clear & tcp_flags)) & tcp_flags_mask) |
            static_cast<unsigned>(packet.later_fragment && needs_transport_header()) |
            static_cast<unsigned>(!source_ports.contains(packet.source_port)) |
            static_cast<unsigned>(!destination_ports.contains(packet.destination_port))) == 0;
  }

  // Whether each prefix has at most 32 bits, and no range is empty.
  constexpr bool valid() const {
    return source_length <= 32 && destination_length <= 32 && source_ports.low <= source_ports.high &&
           destination_ports.low <= destination_ports.high;
  }

  // The same set with its ignored bits cleared, so that equal sets compare equal.
  constexpr Match canonical() const {
    Match result = *this;
    result.source &= prefix_mask(source_length);
    result.destination &= prefix_mask(destination_length);
    result.protocol &= protocol_mask;
    result.tcp_flags &= tcp_flags_mask;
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

// What names a rule in a table.
struct RuleKey {
  std::uint32_t number = 0;  // the priority, from 1 (the highest) to kMaxRuleNumber
  Match match = {};

  // The same key, in the form in which a table stores and compares it.
  constexpr RuleKey canonical() const { return {number, match.canonical()}; }
  auto operator<=>(const RuleKey&) const = default;
};

// Whether rule `a` wins a packet that both match: the lower number does, and between equal numbers the
// narrower rule. The order is total, so that replicas agree.
constexpr bool precedes(const RuleKey& a, const RuleKey& b) {
  const auto order = [](const RuleKey& key) {
    const Match& m = key.match;
    const int ports =
        m.source_ports.high - m.source_ports.low + m.destination_ports.high - m.destination_ports.low;
    return std::tuple(key.number, -m.source_length - m.destination_length, ports, -m.protocol_mask,
                      -m.tcp_flags_mask, m);
  };
  return order(a) < order(b);
}

inline constexpr std::uint32_t kMaxRuleNumber = 0xFFFF'FFFE;

// One version of one rule. It never changes once published; its block may hold more bytes after it.
struct Rule {
  RuleKey key = {};
  std::uint32_t action = 0;   // the application's verdict
  std::uint32_t version = 0;  // 1 when inserted, and one more with each replacement; skips 0

  // Names this version to the external checker. Unique where rule numbers are.
  constexpr std::uint64_t tag() const { return std::uint64_t{key.number} << 32 | version; }

  bool operator==(const Rule&) const = default;
};

inline constexpr std::uint32_t kMinRuleBytes = 64;
inline constexpr std::uint32_t kMaxRuleBytes = 1 << 20;

// The action of a self-checking rule: a reader can tell from it that number and version belong together.
constexpr std::uint32_t seal(std::uint32_t number, std::uint32_t version) {
  return number * 0x9E37'79B1U + version * 0x85EB'CA6BU + 1;
}

enum class Operation : std::uint8_t {
  kInsert = 1,   // add the rule, unless its key is there
  kReplace = 2,  // publish the next version, with `action`
  kReissue = 3,  // publish the next version, with the action that seal() gives it
  kErase = 4,
};

// How a replacement or an erasure names its rule.
enum class Target : std::uint8_t {
  kKey,
  kNumber,              // the only rule with key.number; key.match is ignored
  kNumberWithNewMatch,  // the same, and the new version has key.match
};

struct Edit {
  Operation operation = Operation::kInsert;
  RuleKey key = {};
  std::uint32_t action = 0;
  std::uint32_t bytes = kMinRuleBytes;  // the size of the new version, kMinRuleBytes to kMaxRuleBytes
  std::uint32_t version = 0;            // of the new version; 0 for the next in order
  Target target = Target::kKey;

  // Whether the operation, target, key and size are in range.
  constexpr bool valid() const {
    return target <= Target::kNumberWithNewMatch && operation >= Operation::kInsert &&
           operation <= Operation::kErase && key.match.valid() && key.number >= 1 &&
           key.number <= kMaxRuleNumber && bytes >= kMinRuleBytes && bytes <= kMaxRuleBytes;
  }

  // Whether the edit publishes a new version over an old one.
  constexpr bool replaces() const {
    return operation == Operation::kReplace || operation == Operation::kReissue;
  }

  // The version that this edit publishes over version `previous` (0: over none).
  constexpr Rule result(std::uint32_t previous) const {
    const std::uint32_t next = version != 0 ? version : previous % UINT32_MAX + 1;
    return {key.canonical(), operation == Operation::kReissue ? seal(key.number, next) : action, next};
  }

  bool operator==(const Edit&) const = default;
};

}  // namespace gracetree::classifier
