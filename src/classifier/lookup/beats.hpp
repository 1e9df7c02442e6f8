// The test of one rule against one packet, which has the last word in every kind of search.
#pragma once

#include <bit>

#include "classifier/lookup/with_sets.hpp"
#include "classifier/table/stored_rule.hpp"

namespace gracetree::classifier {

inline bool matches(const StoredRule& version, const Packet& packet) {
  // One test passes the usual rule, which is not wide and has no flags to confuse with an ICMP type.
  const Match& match = version.rule.key.match;
  constexpr Match kUnusual{.source_length = 0x80, .tcp_flags_mask = 0xFF};
  constexpr std::uint64_t kUnusualBits = std::bit_cast<std::array<std::uint64_t, 3>>(kUnusual).back();
  std::uint64_t last_word = 0;
  std::memcpy(&last_word, reinterpret_cast<const std::byte*>(&match + 1) - sizeof last_word,
              sizeof last_word);
  if ((last_word & kUnusualBits) != 0 && (match.is_wide() || packet.has_icmp_type())) [[unlikely]]
    return version.contains({packet});
  return version.distance(packet) == 0;
}

// As PackedDetails::contains(), with few steps for the usual rule and packet of IPv6.
inline bool matches_ipv6(const PackedDetails& terms, const WidePacket& packet) {
  using Bits = std::uint64_t __attribute__((vector_size(16)));
  using Halves = StoredRule::Halves;
  static constexpr auto kPrefixMasks = [] {
    std::array<Address, 129> masks{};
    for (unsigned length = 0; length < masks.size(); ++length)
      masks[length] = Address{~0ULL, ~0ULL}.first_bits(length);
    return masks;
  }();
  if (terms.family != Family::kIpv6 || terms.fragment != Fragment::kAny || terms.list_entries != 0 ||
      terms.tcp_flags_mask != 0 || packet.basic.later_fragment) [[unlikely]]
    return terms.contains(packet);
  const auto stray_bits = [](const Address& address, const Address& prefix, unsigned length) {
    return Halves((std::bit_cast<Bits>(address) ^ std::bit_cast<Bits>(prefix)) &
                  std::bit_cast<Bits>(kPrefixMasks[length]));
  };
  // Each low end, and the complement of each high end, must be at most the packet's value or its complement.
  constexpr Halves kHighEnds = {0, 0xFFFF, 0, 0xFFFF, 0, 0xFFFF},
                   kUsed = {0xFF, 0xFF, 0xFFFF, 0xFFFF, 0xFFFF, 0xFFFF};
  Halves ends;
  std::memcpy(&ends, reinterpret_cast<const std::byte*>(&terms) + offsetof(PackedDetails, bounds),
              sizeof ends);
  const auto basic = std::bit_cast<Halves>(packet.basic);
  using Words = std::uint32_t __attribute__((vector_size(16)));
  const auto doubled = Words(__builtin_shufflevector(basic, basic, 4, 12, 5, 13, 6, 14, 7, 15));
  const auto values = Halves(__builtin_shufflevector(doubled, doubled, 2, 0, 1, 3));
  return StoredRule::nonzero_halves(
             stray_bits(packet.source6, terms.source, terms.source_length) |
             stray_bits(packet.destination6, terms.destination, terms.destination_length) |
             Halves(((ends ^ kHighEnds) & kUsed) > ((values ^ kHighEnds) & kUsed))) == 0;
}

inline bool matches(const StoredRule& version, const WidePacket& packet) {
  const Match& match = version.rule.key.match;
  if (packet.is_ipv6()) return match.is_wide() && matches_ipv6(version.wide_terms(), packet);
  return match.is_wide() || match.icmp_code_mask != 0 ? version.contains(packet)
                                                      : matches(version, packet.basic);
}

inline const Packet& basic_part(const Packet& packet) { return packet; }
inline const Packet& basic_part(const WidePacket& packet) { return packet.basic; }

inline bool outranks(const Rule& rule, const Rule* winner) {
  if (winner == nullptr) return true;
  return rule.key.number != winner->key.number ? rule.key.number < winner->key.number
                                               : precedes(rule.key, winner->key);
}

template <typename AnyPacket>
bool beats(const StoredRule& version, const AnyPacket& packet, const Rule* winner, const sets::Moment& sets) {
  if (winner != nullptr && version.rule.key.number > winner->key.number) return false;
  if (sets && version.rule.key.match.is_wide()) [[unlikely]]
    return matches_with_sets(version.wide_terms(), {packet}, sets) && outranks(version.rule, winner);
  return matches(version, packet) && outranks(version.rule, winner);
}

// For a search among all the versions that the index holds, visible or not.
inline constexpr auto kAnyVersion = [](const StoredRule&) { return true; };

}  // namespace gracetree::classifier
