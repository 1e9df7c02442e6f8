#include "rule_set.hpp"

#include <unordered_map>

#include "classifier/generate/generator.hpp"
#include "classifier/text/input.hpp"

namespace gracetree::classifier::bench {
namespace {

constexpr std::uint32_t kPackets = 1 << 19;
constexpr std::size_t kScannedPackets = 10'000;

RuleSet generated(std::uint32_t rules) {
  const Generator generator({1,
                             rules / Generator::kFamilySize * Generator::kFamilySize,
                             {kMinRuleBytes, kMinRuleBytes},
                             Style::kPolicy});
  RuleSet set;
  for (std::uint32_t index = 0; index < generator.size(); ++index)
    set.rules.push_back({generator.key(index).match});
  for (std::uint32_t i = 0; i < kPackets; ++i) {
    const auto index = static_cast<std::uint32_t>(mix(i) % generator.size());
    set.packets.push_back({generator.packet(index)});
    set.answers.push_back(Generator::number(index));
  }
  set.rematch = [generator](std::uint32_t index, std::uint64_t draw) {
    return Packed{generator.rematch(index, draw).key.match};
  };
  return set;
}

// The packets state no flags, so a rule for TCP may ask for any. Other rules keep their matches.
Packed with_flags(Packed rule, std::uint8_t flags) {
  constexpr std::uint8_t kTcp = 6;
  if (!rule.match.is_wide() && rule.match.protocol == kTcp)
    rule.match.tcp_flags = rule.match.tcp_flags_mask = flags;
  if (!rule.match.is_wide() || rule.details->bound(Field::kProtocol) != Range{kTcp, kTcp}) return rule;
  WideMatch wide = rule.details->match();
  wide.tcp_flags = wide.tcp_flags_mask = flags;
  return pack(wide);
}

// Completes a set that has its rules and packets.
RuleSet scanned(RuleSet set) {
  for (const WidePacket& packet : set.packets) {
    const auto first = std::ranges::find_if(set.rules, [&](const Packed& rule) {
      return rule.match.is_wide() ? rule.details->contains(packet) : rule.match.contains(packet);
    });
    set.answers.push_back(first != set.rules.end() ? static_cast<std::uint32_t>(first - set.rules.begin() + 1)
                                                   : 0);
  }
  set.rematch = [rules = set.rules](std::uint32_t index, std::uint64_t draw) {
    return with_flags(rules[index], static_cast<std::uint8_t>(draw));
  };
  return set;
}

RuleSet from_file(std::filesystem::path file) {
  RuleSet set;
  for (const RuleLine& line : read_rule_file(file))
    set.rules.push_back({line.key.match.canonical(), line.details});
  if (std::filesystem::exists(file.replace_extension(".trace")))
    for_each_packet(file,
                    [&](const std::optional<WidePacket>& packet) { set.packets.push_back(packet.value()); });
  for (std::size_t i = 0, count = set.packets.empty() ? kScannedPackets : 0; i < count; ++i)
    set.packets.push_back({set.rules[mix(i) % set.rules.size()].match.first_packet()});
  for (std::size_t i = 0; set.packets.size() < kScannedPackets / 10; ++i)
    set.packets.push_back(WidePacket{set.packets[i]});
  return scanned(std::move(set));
}

// Port ranges of one pair of networks that all overlap, narrowest first. A packet lies in some rule.
RuleSet nested(std::uint32_t rules) {
  Random random(1);
  const auto range = [&] {
    return PortRange{static_cast<std::uint16_t>(random() % 0x8000),
                     static_cast<std::uint16_t>(random() | 0x8000)};
  };
  const auto width = [](PortRange ports) { return ports.high - ports.low + 1U; };
  RuleSet set;
  while (set.rules.size() < rules)
    set.rules.push_back({{0x0A01'0000, 0x0A02'0000, range(), range(), 16, 16, 6, 0xFF}});
  std::ranges::sort(set.rules, {}, [&](const Packed& rule) {
    return std::uint64_t{width(rule.match.source_ports)} * width(rule.match.destination_ports);
  });
  while (set.packets.size() < kScannedPackets) {
    const Match& match = set.rules[random() % rules].match;
    Packet packet = match.first_packet();
    packet.source_port += random() % width(match.source_ports);
    packet.destination_port += random() % width(match.destination_ports);
    set.packets.push_back({packet});
  }
  return scanned(std::move(set));
}

// Source prefixes, mostly /32 and /24, and a default rule. Nine packets in ten are from anywhere. Under
// attack, all are for one network, which has 1,024 rules of port ranges after the list.
RuleSet block_list(std::uint32_t prefixes, bool attacked) {
  constexpr std::uint32_t kVictim = 0xCB00'7100, kRanges = 32, kPorts = 1999;
  Random random(1);
  RuleSet set;
  std::unordered_map<std::uint64_t, std::uint32_t> numbers;
  const auto name = [](std::uint32_t address, unsigned length) {
    return std::uint64_t{address & prefix_mask(length)} << 8 | length;
  };
  for (std::uint32_t number = 1; number <= prefixes; ++number) {
    const std::uint64_t draw = random() % 1000;
    const auto length = static_cast<std::uint8_t>(draw < 600   ? 32
                                                  : draw < 850 ? 24
                                                  : draw < 995 ? 20 + draw % 12
                                                               : 16 + draw % 4);
    set.rules.push_back(
        {Match{.source = static_cast<std::uint32_t>(random()), .source_length = length}.canonical()});
    numbers.emplace(name(set.rules.back().match.source, length), number);
  }
  const auto range = [](std::uint32_t i) {
    return PortRange{static_cast<std::uint16_t>(i * kPorts),
                     static_cast<std::uint16_t>((i + 1) * kPorts - 1)};
  };
  for (std::uint32_t i = 0; attacked && i < kRanges * kRanges; ++i)
    set.rules.push_back({{0, kVictim, range(i / kRanges), range(i % kRanges), 0, 24, 17, 0xFF}});
  set.rules.emplace_back();
  while (set.packets.size() < kPackets) {
    const auto draw = [&](std::uint64_t limit) { return static_cast<std::uint32_t>(random() % limit); };
    const Packet packet{draw(10) == 0 ? set.rules[draw(prefixes)].match.source : draw(1ULL << 32),
                        kVictim + 7, static_cast<std::uint16_t>(draw(kRanges * kPorts)),
                        static_cast<std::uint16_t>(draw(kRanges * kPorts)), 17};
    std::uint32_t answer =
        prefixes + 1 +
        (attacked ? packet.source_port / kPorts * kRanges + packet.destination_port / kPorts : 0);
    for (unsigned length = 16; length <= 32; ++length) {
      if (const auto found = numbers.find(name(packet.source, length)); found != numbers.end())
        answer = std::min(answer, found->second);
    }
    set.packets.push_back({packet});
    set.answers.push_back(answer);
  }
  // No packet has so high a port.
  set.rematch = [rules = set.rules](std::uint32_t index, std::uint64_t draw) {
    Packed rule = rules[index];
    if (rule.match.source_length != 0) rule.match.source_ports.high -= draw % 1000;
    return rule;
  };
  return set;
}

Address widened(std::uint32_t address) {
  Address wide;
  for (unsigned bit = 0; bit < 32; ++bit)
    (bit < 16 ? wide.low : wide.high) |= std::uint64_t{(address >> bit & 1) != 0 ? 0xAU : 0x2U}
                                         << bit % 16 * 4;
  return wide;
}

Packed widened(const Match& match) {
  const auto prefix = [](std::uint32_t address, unsigned length) {
    return Prefix{widened(address).first_bits(4 * length), static_cast<std::uint8_t>(4 * length)};
  };
  WideMatch wide{.family = Family::kIpv6,
                 .source = prefix(match.source, match.source_length),
                 .destination = prefix(match.destination, match.destination_length)};
  wide[Field::kProtocol] = {{match.protocol, match.last_packet().protocol}};
  wide[Field::kSourcePort] = {match.source_ports};
  wide[Field::kDestinationPort] = {match.destination_ports};
  return match.tcp_flags != 0 ? with_flags(pack(wide), match.tcp_flags) : pack(wide);
}

RuleSet widened(RuleSet set) {
  for (Packed& rule : set.rules) rule = widened(rule.match);
  for (WidePacket& packet : set.packets) {
    packet.source6 = widened(packet.basic.source);
    packet.destination6 = widened(packet.basic.destination);
    packet.family = Family::kIpv6;
  }
  set.rematch = [narrow = set.rematch](std::uint32_t index, std::uint64_t draw) {
    return widened(narrow(index, draw).match);
  };
  return set;
}

}  // namespace

RuleSet RuleSet::named(const std::string& name) {
  const std::string rest = name.substr(name.find(':') + 1);
  if (name.starts_with("ipv6:")) return widened(named(rest));
  const auto count = [&] { return static_cast<std::uint32_t>(std::stoul(rest)); };
  if (name.starts_with("policy:")) return generated(count());
  if (name.starts_with("nested:")) return nested(count());
  if (name.starts_with("blocklist:")) return block_list(count(), false);
  if (name.starts_with("attacked:")) return block_list(count(), true);
  return from_file(name);
}

}  // namespace gracetree::classifier::bench
