// The test of one rule against one packet, which has the last word in every kind of search.
#pragma once

#include "classifier/table/stored_rule.hpp"

namespace gracetree::classifier {

inline bool matches(const StoredRule& version, const Packet& packet) {
  // One test passes the usual rule, which is not wide and has no flags to confuse with an ICMP type.
  const Match& match = version.rule.key.match;
  constexpr Match kUnusual{.source_length = 0x80, .tcp_flags_mask = 0xFF};
  const auto last_word = [](const Match& of) {
    return std::bit_cast<std::array<std::uint64_t, 3>>(of).back();
  };
  if ((last_word(match) & last_word(kUnusual)) != 0 && (match.is_wide() || packet.has_icmp_type()))
      [[unlikely]]
    return version.contains({packet});
  return version.distance(packet) == 0;
}

inline bool matches(const StoredRule& version, const WidePacket& packet) {
  const Match& match = version.rule.key.match;
  if (match.is_wide() || match.icmp_code_mask != 0) return version.contains(packet);
  return !packet.is_ipv6() && matches(version, packet.basic);
}

inline const Packet& basic_part(const Packet& packet) { return packet; }
inline const Packet& basic_part(const WidePacket& packet) { return packet.basic; }

inline bool outranks(const Rule& rule, const Rule* winner) {
  if (winner == nullptr) return true;
  return rule.key.number != winner->key.number ? rule.key.number < winner->key.number
                                               : precedes(rule.key, winner->key);
}

template <typename AnyPacket>
bool beats(const StoredRule& version, const AnyPacket& packet, const Rule* winner) {
  if (winner != nullptr && version.rule.key.number > winner->key.number) return false;
  return matches(version, packet) && outranks(version.rule, winner);
}

// For a search among all the versions that the index holds, visible or not.
inline constexpr auto kAnyVersion = [](const StoredRule&) { return true; };

}  // namespace gracetree::classifier
