// Wide matches and packets from a few values, and the plainest statement of which match which.
#pragma once

#include "classifier/support.hpp"

namespace gracetree::classifier {

inline void PrintTo(const RuleLine& line, std::ostream* out) { *out << format_rule_line(line); }

class WideCrowd {
 public:
  explicit WideCrowd(std::uint64_t seed) : crowd_(seed) {}

  std::uint32_t below(std::size_t limit) { return crowd_.below(limit); }

  WidePacket packet() {
    WidePacket packet{
        .source6 = address(), .destination6 = address(), .family = static_cast<Family>(1 + below(2))};
    packet.basic = {address().ipv4(), address().ipv4(), value(Field::kSourcePort),
                    value(Field::kDestinationPort), static_cast<std::uint8_t>(value(Field::kProtocol))};
    const bool has_flags = packet.is_icmp() || packet.basic.protocol == 6;
    if (below(4) != 0)
      packet.basic.tcp_flags = TcpFlags::of(static_cast<std::uint8_t>(has_flags ? below(4) : 0));
    if (below(4) != 0) packet.icmp_code = static_cast<std::int16_t>(value(Field::kIcmpCode));
    if (below(4) != 0) packet.dscp = static_cast<std::int16_t>(value(Field::kDscp));
    if (below(4) != 0) packet.length = value(Field::kLength);
    if (below(4) != 0) packet.interface = value(Field::kInterface);
    packet.first_fragment = below(6) == 0;
    packet.basic.later_fragment = below(6) == 0;
    return packet;
  }

  WideMatch match() {
    WideMatch match{.family = static_cast<Family>(1 + below(3))};
    for (Prefix* prefix : {&match.source, &match.destination}) {
      if (match.family != Family::kAny && below(2) == 0)
        *prefix = {address(), static_cast<std::uint8_t>(below(match.family == Family::kIpv4 ? 33 : 129))};
    }
    for (const Field field : kFields) {
      for (std::uint32_t left = below(5) == 0 ? 1 + below(3) : 0; left > 0; --left) {
        const std::uint16_t a = value(field);
        const std::uint16_t b = below(2) == 0 ? a : value(field);
        match[field].push_back({std::min(a, b), std::max(a, b)});
      }
    }
    if (below(5) == 0) match.fragment = static_cast<Fragment>(1 + below(7));
    match.tcp_flags = static_cast<std::uint8_t>(below(4));
    if (below(6) == 0) match.tcp_flags_mask = static_cast<std::uint8_t>(below(4));
    return match;
  }

  // A match that some packet can have.
  WideMatch sound_match() {
    for (;;) {
      try {
        WideMatch drawn = match();
        pack(drawn);
        return drawn;
      } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): another is drawn
      }
    }
  }

 private:
  Address address() {
    const auto half = [&] {
      return std::uint64_t{below(2)} << 60 | std::uint64_t{below(2)} << 33 | below(2);
    };
    return {half(), half()};
  }
  std::uint16_t value(Field field) {
    const std::array<std::uint16_t, 7> values = {0, 1, 2, 3, 6, 58, highest_value(field)};
    return values[below(values.size())];
  }

  Crowd crowd_;
};

// As docs/reference/rule-syntax.md has it. It shares no code with the product.
inline bool plainly_matches(const WideMatch& match, const WidePacket& packet) {
  const Packet& basic = packet.basic;
  const bool ipv6 = packet.family == Family::kIpv6;
  const auto in_prefix = [&](const Prefix& prefix, std::uint32_t four, Address six) {
    const Address address = ipv6 ? six : Address{std::uint64_t{four} << 32, 0};
    for (unsigned bit = 0; bit < prefix.length; ++bit) {
      const std::uint64_t differ =
          bit < 64 ? address.high ^ prefix.address.high : address.low ^ prefix.address.low;
      if ((differ >> (63 - bit % 64) & 1) != 0) return false;
    }
    return true;
  };
  const auto allows = [&](Field field, bool has_field, int value, bool excused = false) {
    const auto has = [&](Range range) { return range.low <= value && value <= range.high; };
    return match[field].empty() || (has_field && (excused || std::ranges::any_of(match[field], has)));
  };
  // A list of every port asks nothing of the header.
  const auto header_for = [&](Field field) {
    const auto is_followed = [&](Range range) {
      return range.high == highest_value(field) || allows(field, true, range.high + 1);
    };
    return !basic.later_fragment ||
           (allows(field, true, 0) && std::ranges::all_of(match[field], is_followed));
  };
  const bool icmp = basic.protocol == (ipv6 ? 58 : 1);
  const bool no_flags = basic.tcp_flags == TcpFlags{};
  const int place = packet.first_fragment ? 2 : basic.later_fragment ? 4 : 1;
  return (match.family == Family::kAny || match.family == packet.family) &&
         in_prefix(match.source, basic.source, packet.source6) &&
         in_prefix(match.destination, basic.destination, packet.destination6) &&
         (static_cast<int>(match.fragment) & place) != 0 && allows(Field::kProtocol, true, basic.protocol) &&
         allows(Field::kSourcePort, header_for(Field::kSourcePort), basic.source_port) &&
         allows(Field::kDestinationPort, header_for(Field::kDestinationPort), basic.destination_port) &&
         allows(Field::kIcmpType, icmp && !basic.later_fragment, basic.tcp_flags.set, no_flags) &&
         allows(Field::kIcmpCode, icmp && !basic.later_fragment, packet.icmp_code, packet.icmp_code < 0) &&
         allows(Field::kDscp, true, packet.dscp) && allows(Field::kLength, true, packet.length) &&
         allows(Field::kInterface, true, packet.interface) &&
         (match.tcp_flags_mask == 0 ||
          (basic.protocol == 6 && !basic.later_fragment &&
           (no_flags || ((basic.tcp_flags.set ^ match.tcp_flags) & match.tcp_flags_mask) == 0)));
}

inline std::vector<RuleLine> lines_in(const Table& table) {
  std::vector<RuleLine> lines;
  for (const Rule* rule : table.in_order(1)) lines.push_back(line_of(*rule));
  return lines;
}

}  // namespace gracetree::classifier
