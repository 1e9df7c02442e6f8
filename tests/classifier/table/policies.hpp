// Seeded rules of several kinds, packets at their edges, and a linear scan to judge lookups by.
#pragma once

#include "classifier/forest/forest.hpp"
#include "classifier/table/layout.hpp"
#include "classifier/wide_support.hpp"

namespace gracetree::classifier {

// The forest that lookups use now, or null.
inline Forest* serving_forest(const Table& table) {
  auto* forest =
      table.domain().get<Forest>(TableAccess::header(table).root_in(table.domain().base())->forest.load());
  return forest != nullptr && forest->is_current() && forest->serves(table.index()) ? forest : nullptr;
}

class Policy {
 public:
  enum class Kind : std::uint8_t {
    kFirewall,  // hosts and networks from a few blocks, with flags, well-known ports and a few ranges
    kNested,    // ranges that all overlap, on two pairs of networks
    kFlows,     // nearly all exact
    kIpv6,      // a firewall's, in both families
    kWide,      // every field and kind of list
    kPrefixes,  // nearly all of one address, as in a block list
  };

  Policy(Kind kind, std::uint64_t seed) : kind_(kind), crowd_(seed), wide_(seed) {}

  std::uint32_t below(std::size_t limit) { return crowd_.below(limit); }

  Packed match() {
    if (kind_ == Kind::kWide && below(4) != 0) return pack(wide_.sound_match());
    if (kind_ == Kind::kIpv6 && below(4) != 0) return pack(ipv6_match());
    if (kind_ == Kind::kNested) return {Match{below(2) << 24, 0, wide_range(), wide_range(), 8, 8, 6, 0xFF}};
    if (kind_ == Kind::kPrefixes && below(50) != 0) return {prefix()};
    const auto port = static_cast<std::uint16_t>(below(65536));
    if (kind_ == Kind::kFlows && below(50) != 0)
      return {Match{address(), address(), {port, port}, {80, 80}, 32, 32, 6, 0xFF}};
    Match match = crowd_.flagged_match();
    match.source = address(), match.destination = address();
    match.source_length = length(), match.destination_length = length();
    return {match.canonical()};
  }

  Edit insertion(std::uint32_t numbers) {
    const auto [drawn, details] = match();
    return {.key = {1 + below(numbers), drawn}, .details = details};
  }

  // A few edits, which keep the table at about its size. One change in a few fails at its last edit. The
  // caller is in a section.
  std::vector<Edit> change(const Table& table, std::uint32_t numbers) {
    constexpr std::uint32_t kParts = 64;
    std::vector<const Rule*> some;
    while (some.empty()) table.scan(below(kParts), kParts, some);
    const RuleKey old = some[below(some.size())]->key;
    std::vector<Edit> edits;
    if (below(2) == 0) edits.push_back({Operation::kReplace, old, below(1000)});
    if (below(4) != 0) edits.insert(edits.end(), {{Operation::kErase, old}, insertion(numbers)});
    if (below(8) == 0) edits.push_back({Operation::kErase, {1, {.protocol = 99, .protocol_mask = 0xFF}}});
    return edits;
  }

  // At a corner of the rule, or just outside it.
  WidePacket packet_near(const Rule& rule) {
    if (kind_ == Kind::kWide && below(2) == 0) return wide_.packet();
    const Packet other = crowd_.captured_packet();
    WidePacket packet = rule.key.match.is_wide() ? corner_of(*details_of(rule)) : corner_of(rule.key.match);
    packet.basic.tcp_flags = other.tcp_flags, packet.basic.later_fragment = other.later_fragment;
    packet.basic.source += below(8) == 0 ? 1 : 0;
    packet.destination6.low += below(8) == 0 ? 1 : 0;
    packet.basic.destination_port -= below(8) == 0 ? 1 : 0;
    return packet;
  }

  // The caller is in a section, and nobody changes the table meanwhile.
  void expect_answers_of_a_scan(const Table& table, std::size_t count) {
    const std::vector<const Rule*> rules = table.in_order(1);
    std::vector<WidePacket> packets(count);
    std::ranges::generate(packets, [&] { return packet_near(*rules[below(rules.size())]); });
    std::vector<Packet> plain(count);
    std::ranges::transform(packets, plain.begin(), &WidePacket::basic);
    std::vector<const Rule*> answers(count), plain_answers(count);
    table.lookup_wide(packets, answers);
    table.lookup(plain, plain_answers);
    for (std::size_t i = 0; i < count; ++i) {
      ASSERT_EQ(answers[i], scan(rules, packets[i]));
      ASSERT_EQ(plain_answers[i], scan(rules, {plain[i]}));
    }
  }

 private:
  static const Rule* scan(std::span<const Rule* const> in_order, const WidePacket& packet) {
    const Rule* winner = nullptr;
    for (const Rule* rule : in_order) {
      if (winner != nullptr && rule->key.number > winner->key.number) break;
      const Match& match = rule->key.match;
      if (!(match.is_wide() ? details_of(*rule)->contains(packet) : match.contains(packet))) continue;
      if (winner == nullptr || precedes(rule->key, winner->key)) winner = rule;
    }
    return winner;
  }

  std::uint32_t address() { return static_cast<std::uint32_t>(mix(below(6))) ^ below(1 << 14); }
  std::uint8_t length() { return std::array<std::uint8_t, 8>{0, 9, 22, 24, 27, 32, 32, 32}[below(8)]; }
  Match prefix() {
    const auto address = static_cast<std::uint32_t>(mix(below(1 << 30)));
    const std::uint8_t bits = std::array<std::uint8_t, 6>{16, 21, 24, 27, 32, 32}[below(6)];
    return (below(4) != 0 ? Match{.source = address, .source_length = bits}
                          : Match{.destination = address, .destination_length = bits})
        .canonical();
  }
  PortRange wide_range() {
    return {static_cast<std::uint16_t>(below(32768)), static_cast<std::uint16_t>(32768 + below(32768))};
  }
  std::uint16_t end_of(PortRange range) { return below(2) == 0 ? range.low : range.high; }

  WideMatch ipv6_match() {
    const auto prefix = [&] {
      return Prefix{{mix(below(3)) ^ std::uint64_t{below(256)} << 12, mix(below(50))},
                    std::array<std::uint8_t, 8>{0, 29, 47, 48, 64, 65, 100, 128}[below(8)]};
    };
    WideMatch match{.family = Family::kIpv6, .source = prefix(), .destination = prefix()};
    match[Field::kDestinationPort] = {crowd_.match().destination_ports};
    return match;
  }

  WidePacket corner_of(const Match& match) {
    Packet packet = below(2) == 0 ? match.first_packet() : match.last_packet();
    packet.source_port = end_of(match.source_ports);
    return {packet};
  }
  WidePacket corner_of(const PackedDetails& terms) {
    const auto corner = [&](Address first, unsigned bits) {
      const Address mask = Address{~0ULL, ~0ULL}.first_bits(bits);
      return below(2) == 0 ? first : Address{first.high | ~mask.high, first.low | ~mask.low};
    };
    WidePacket packet = wide_.packet();
    if (terms.family != Family::kAny) packet.family = terms.family;
    packet.source6 = corner(terms.source, terms.source_length);
    packet.destination6 = corner(terms.destination, terms.destination_length);
    packet.basic = {packet.source6.ipv4(), packet.destination6.ipv4(),
                    end_of(terms.bound(Field::kSourcePort)), end_of(terms.bound(Field::kDestinationPort)),
                    static_cast<std::uint8_t>(end_of(terms.bound(Field::kProtocol)))};
    return packet;
  }

  Kind kind_;
  Crowd crowd_;
  WideCrowd wide_;
};

}  // namespace gracetree::classifier
