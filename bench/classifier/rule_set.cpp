#include "rule_set.hpp"

#include "classifier/generate/generator.hpp"
#include "classifier/text/input.hpp"

namespace gracetree::classifier::bench {
namespace {

RuleSet generated(std::uint32_t rules) {
  constexpr std::uint32_t kPackets = 1 << 19;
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

RuleSet from_file(std::filesystem::path file) {
  constexpr std::size_t kPackets = 10'000;
  RuleSet set;
  for (const RuleLine& line : read_rule_file(file))
    set.rules.push_back({line.key.match.canonical(), line.details});
  if (std::filesystem::exists(file.replace_extension(".trace")))
    for_each_packet(file,
                    [&](const std::optional<WidePacket>& packet) { set.packets.push_back(packet.value()); });
  for (std::size_t i = 0, count = set.packets.empty() ? kPackets : 0; i < count; ++i)
    set.packets.push_back({set.rules[mix(i) % set.rules.size()].match.first_packet()});
  for (std::size_t i = 0; set.packets.size() < kPackets / 10; ++i)
    set.packets.push_back(WidePacket{set.packets[i]});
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
  return name.starts_with("policy:") ? generated(static_cast<std::uint32_t>(std::stoul(rest)))
                                     : from_file(name);
}

}  // namespace gracetree::classifier::bench
