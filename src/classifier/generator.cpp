#include "classifier/generator.hpp"

#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kWinner = 27;
constexpr std::uint32_t kLoser = 28;
constexpr std::uint32_t kNetworks = 29;

bool is_port_range(std::uint32_t member, std::uint32_t family) {
  return (member == kWinner) == (family % 2 == 0);
}

// The bits in which a member's packet differs from its family's base. Only exact rules move the source
// port, so they match no other member's packet. The winner's packet lies in both overlapping rules; the
// loser's lies just outside the winner.
Packet offset_of(std::uint32_t member, std::uint32_t family) {
  Packet offset{.protocol = IPPROTO_TCP};
  if (member < kWinner) {
    offset.source = member % 8;
    offset.destination = member / 8;
    offset.source_port = static_cast<std::uint16_t>(member + 1);
    offset.destination_port = member % 4;
    if (member % 3 == 2) offset.protocol = IPPROTO_UDP;
  } else if (member == kLoser && is_port_range(member, family)) {
    offset.destination_port = 1;
  } else if (member == kLoser) {
    offset.source = 1;
  } else if (member == kNetworks) {
    offset.source = 0x80;
  }
  return offset;
}

const GeneratorSpec& checked(const GeneratorSpec& spec) {
  if (spec.rules < Generator::kMinRules || spec.rules % Generator::kFamilySize != 0) {
    throw std::invalid_argument(
        fmt::format("a generated table needs a multiple of {} rules, at least {}; not {}",
                    Generator::kFamilySize, Generator::kMinRules, spec.rules));
  }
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
      reciprocal_(UINT64_MAX / families_ + 1) {
  for (std::uint32_t member = 0; member < kFamilySize; ++member) {
    for (const std::uint32_t parity : {0, 1}) {
      offsets_[member][parity] = std::bit_cast<Words>(offset_of(member, parity));
    }
  }
}

RuleKey Generator::key(std::uint32_t index) const {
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

std::span<const Tuple> Generator::tuples() {
  static constexpr std::array<Tuple, 4> kTuples = {
      {{32, 32, 16, 16, 0xFF}, {32, 32, 0, 0, 0xFF}, {28, 32, 0, 16, 0}, {24, 24, 0, 0, 0}}};
  return kTuples;
}

}  // namespace gracetree::classifier
