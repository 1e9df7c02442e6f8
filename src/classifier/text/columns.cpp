// A match in ClassBench's columns.
#include "classifier/text/grammar.hpp"

namespace gracetree::classifier {
namespace {

// ClassBench's column has 16 bits. The high byte holds the TCP flags, or an ICMP type; the low, an ICMP code.
void read_flags(Fields& fields, std::uint32_t value, std::uint8_t icmp, Match& match) {
  const std::uint32_t mask = fields.number("flags mask", 0xFFFF);
  if (value > 0xFFFF) throw InputError(fmt::format("the flags 0x{:X} have more than 16 bits", value));
  if ((mask & 0xFF) != 0 && (match.protocol != icmp || match.protocol_mask != 0xFF)) {
    const unsigned shift = mask > 0xFF ? 8 : 0;
    throw InputError(
        fmt::format("TCP flags are the high byte of their column: write 0x{:02X}00/0x{:02X}00. The low byte "
                    "is an ICMP code, "
                    "which needs the protocol 0x{:02X}/0xFF",
                    value >> shift & 0xFF, mask >> shift, icmp));
  }
  match.tcp_flags = static_cast<std::uint8_t>(value >> 8);
  match.tcp_flags_mask = static_cast<std::uint8_t>(mask >> 8);
  match.icmp_code = static_cast<std::uint8_t>(value);
  match.icmp_code_mask = static_cast<std::uint8_t>(mask);
}

// Gives the column if it is a rule's id, and not flags.
std::optional<std::uint32_t> read_last_column(Fields& fields, std::uint8_t icmp, Match& match) {
  if (!fields.at_digit()) return std::nullopt;
  const bool hex = spells(fields.rest().substr(0, 2), "0x");
  const std::uint32_t value = fields.number("rule id or flags column", UINT32_MAX);
  if (fields.skip('/')) {
    read_flags(fields, value, icmp, match);
    return std::nullopt;
  }
  if (hex && value != 0) {
    throw InputError(
        fmt::format("the last column, 0x{0:04X}, would be ignored; flags need a mask, as in "
                    "0x{0:04X}/0x{0:04X}, and a rule id "
                    "is decimal",
                    value));
  }
  return value;
}

Values bytes_that_fit(std::uint8_t value, std::uint8_t mask) {
  if (mask == 0xFF) return {{value, value}};
  Values values;
  for (std::uint16_t byte = 0; mask != 0 && byte <= 0xFF; ++byte) {
    if (((byte ^ value) & mask) == 0) values.push_back({byte, byte});
  }
  return values;
}

// `rest` has every column but the addresses.
[[gnu::noinline]] std::unique_ptr<WideMatch> ipv6_match(Address source, Address destination,
                                                        const Match& rest) {
  auto wide = std::make_unique<WideMatch>(
      WideMatch{Family::kIpv6, {source, rest.source_length}, {destination, rest.destination_length}});
  WideMatch& match = *wide;
  match[Field::kProtocol] = bytes_that_fit(rest.protocol, rest.protocol_mask);
  match[Field::kSourcePort] = {rest.source_ports};
  match[Field::kDestinationPort] = {rest.destination_ports};
  if (rest.protocol == WidePacket::kIcmpv6 && rest.protocol_mask == 0xFF) {
    match[Field::kIcmpType] = bytes_that_fit(rest.tcp_flags, rest.tcp_flags_mask);
    match[Field::kIcmpCode] = bytes_that_fit(rest.icmp_code, rest.icmp_code_mask);
  } else {
    // With IPv4 addresses such a rule also takes the other protocols, whose packets have no flag set.
    if (rest.protocol_mask != 0xFF && rest.tcp_flags_mask != 0 && (rest.tcp_flags & rest.tcp_flags_mask) == 0)
      throw InputError(
          "an IPv6 rule that asks for flags to be clear is for TCP alone; write the protocol 0x06/0xFF");
    match.tcp_flags = rest.tcp_flags;
    match.tcp_flags_mask = rest.tcp_flags_mask;
  }
  return wide;
}

}  // namespace

[[gnu::flatten]] std::unique_ptr<WideMatch> read_columns(Fields& fields, RuleText& text) {
  Match match;
  fields.skip('@');
  const IpAddress source = fields.address("source address");
  fields.expect('/', "source prefix length");
  match.source_length = fields.byte("source prefix length", source.bits());
  const IpAddress destination = fields.address("destination address");
  if (destination.family != source.family) throw InputError("one address is IPv4, and the other IPv6");
  fields.expect('/', "destination prefix length");
  match.destination_length = fields.byte("destination prefix length", source.bits());
  match.source_ports = fields.ports("lowest source port", "highest source port");
  match.destination_ports = fields.ports("lowest destination port", "highest destination port");
  match.protocol = fields.byte("protocol");
  fields.expect('/', "protocol mask");
  match.protocol_mask = fields.byte("protocol mask");
  const bool ipv6 = source.family == Family::kIpv6;
  text.id = read_last_column(fields, ipv6 ? WidePacket::kIcmpv6 : Packet::kIcmp, match);
  if (ipv6) return ipv6_match(source.address, destination.address, match);
  match.source = source.address.ipv4();
  match.destination = destination.address.ipv4();
  text.match = match.canonical();
  return nullptr;
}

}  // namespace gracetree::classifier
