#include "classifier/generate/generator.hpp"

#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <stdexcept>

#include "classifier/lookup/vector.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kWinner = 27;
constexpr std::uint32_t kLoser = 28;
constexpr std::uint32_t kNetworks = 29;

bool is_port_range(std::uint32_t member, std::uint32_t family) {
  return (member == kWinner) == (family % 2 == 0);
}

const GeneratorSpec& checked(const GeneratorSpec& spec) {
  if (spec.rules < Generator::kMinRules || spec.rules % Generator::kFamilySize != 0) {
    throw std::invalid_argument(
        fmt::format("a generated table needs a multiple of {} rules, at least {}; not {}",
                    Generator::kFamilySize, Generator::kMinRules, spec.rules));
  }
  if (constexpr auto kMost = PolicyRule::kMostFamilies * Generator::kFamilySize;
      spec.style == Style::kPolicy && spec.rules > kMost)
    throw std::invalid_argument(fmt::format("a generated policy has at most {} rules", kMost));
  const RuleBytes& bytes = spec.rule_bytes;
  if (bytes.min < kMinRuleBytes || bytes.min > bytes.max || bytes.max > kMaxRuleBytes) {
    throw std::invalid_argument(
        fmt::format("rule_bytes must be from {} to {}, the smaller first", kMinRuleBytes, kMaxRuleBytes));
  }
  return spec;
}

}  // namespace

std::uint32_t RuleBytes::at(std::uint64_t draw) const {
  if (min == max) return min;
  const double fraction = static_cast<double>(mix(draw) >> 11) * 0x1p-53;
  const double bytes = min * std::exp2(fraction * std::log2((max + 1.0) / min));
  return std::min(std::max(static_cast<std::uint32_t>(bytes), min), max);
}

Generator::Generator(const GeneratorSpec& spec)
    : spec_(checked(spec)),
      salt_(mix(spec.seed)),
      families_(spec.rules / kFamilySize),
      reciprocal_(UINT32_MAX / families_) {}

// A member's packet is its family's base with a few bits flipped. Only exact rules flip the source port, so
// they match no other member's packet. The winner's packet lies in both overlapping rules, and the loser's
// just outside the winner. There are no branches or tables here, so that a loop of calls vectorizes.
inline PacketWords Generator::words(std::uint32_t index) const {
  const auto all_if = [](bool condition) { return condition ? ~0U : 0U; };
  std::uint32_t member = multiply_high(index, reciprocal_);
  member += index - member * families_ >= families_ ? 1 : 0;
  const std::uint32_t family = index - member * families_;
  // The two networks hold all 32 bits of `name` between them, so no two families share both.
  const std::uint32_t name = stir((family + static_cast<std::uint32_t>(salt_)) * 0x9E37'79B9U);
  const std::uint32_t noise = stir(name);
  const std::uint32_t source = (name & ~0xFFU) | (noise >> 8 & 0xFF);
  const std::uint32_t destination = (name & 0xFF) << 8 | (noise & ~0xFF00U);
  const std::uint32_t ports = stir(noise) & 0xFF80'FFFF;

  const std::uint32_t exact = all_if(member < kWinner);
  const std::uint32_t loser = all_if(member == kLoser) & 1;
  return {source ^ ((exact & member % 8) | (loser & ~family) | (all_if(member == kNetworks) & 0x80)),
          destination ^ (exact & member / 8),
          ports ^ (exact & (member + 1)) ^ ((exact & member % 4) | (loser & family)) << 16,
          IPPROTO_TCP ^ (all_if((exact & member % 4) == 3) & (IPPROTO_TCP ^ IPPROTO_UDP))};
}

Packet Generator::packet(std::uint32_t index) const {
  return spec_.style == Style::kPolicy ? in_policy(index).packet() : packet_of(words(index));
}

void Generator::packets(std::span<const std::uint32_t> indexes, std::span<Packet> out) const noexcept {
  if (indexes.size() < kFewForVectors || spec_.style == Style::kPolicy) {
    for (std::size_t i = 0; i < indexes.size(); ++i) out[i] = packet(indexes[i]);
    return;
  }
  vectorized([self = *this, indexes, out] {
    for (std::size_t i = 0; i < indexes.size(); ++i) {
      const PacketWords words = self.words(indexes[i]);
      for (std::size_t word = 0; word < words.size(); ++word) {
        std::memcpy(reinterpret_cast<std::byte*>(&out[i]) + 4 * word, &words[word], 4);
      }
    }
  });
}

RuleKey Generator::key(std::uint32_t index) const {
  if (spec_.style == Style::kPolicy) return {number(index), in_policy(index).match(salt_)};
  const std::uint32_t member = index / families_;
  const std::uint32_t family = index % families_;
  const Packet sample = member < kWinner ? packet(index) : packet(kWinner * families_ + family);
  const std::uint16_t port = sample.destination_port;
  Match match{.source = sample.source,
              .destination = sample.destination,
              .destination_ports = {port, port},
              .source_length = 32,
              .destination_length = 32,
              .protocol = sample.protocol,
              .protocol_mask = 0xFF};
  if (member < kWinner) {
    match.source_ports = {sample.source_port, sample.source_port};
  } else if (member == kNetworks) {
    match = {.source = sample.source,
             .destination = sample.destination,
             .source_length = 24,
             .destination_length = 24};
  } else if (is_port_range(member, family)) {
    match.destination_ports.high = port + 99;
  } else {
    match.source_length = 28;
    match.protocol_mask = 0;
  }
  return {number(index), match.canonical()};
}

// No other packet of its family has an exact rule's source port, so that rule may take more destination
// ports. The other rules take fewer source ports.
Edit Generator::rematch(std::uint32_t index, std::uint64_t draw) const {
  Edit edit = replacement(index, draw);
  edit.target = Target::kNumberWithNewMatch;
  if (spec_.style == Style::kPolicy) {
    edit.key.match = in_policy(index).match(draw);
    return edit;
  }
  const std::uint64_t noise = mix(draw ^ salt_);
  const auto around = [noise](int port) {
    return PortRange{
        static_cast<std::uint16_t>(std::max<int>(port - 1 - static_cast<int>(noise & 0xFF), 0)),
        static_cast<std::uint16_t>(std::min<int>(port + 1 + static_cast<int>(noise >> 8 & 0xFF), 0xFFFF))};
  };
  if (const Packet own = packet(index); index < kWinner * families_) {
    edit.key.match.destination_ports = around(own.destination_port);
  } else {
    edit.key.match.source_ports = around(own.source_port);
  }
  return edit;
}

std::span<const Tuple> Generator::tuples() {
  static constexpr std::array<Tuple, 4> kTuples = {
      {{32, 32, 16, 16, 0xFF}, {32, 32, 0, 0, 0xFF}, {28, 32, 0, 16, 0}, {24, 24, 0, 0, 0}}};
  return kTuples;
}

}  // namespace gracetree::classifier
