// The test of one rule against one packet, which has the last word in every kind of search.
#pragma once

#include "classifier/table/stored_rule.hpp"

namespace gracetree::classifier {

inline bool matches(const StoredRule& version, const Packet& packet) {
  if (packet.has_icmp_type() || version.rule.key.match.is_wide()) [[unlikely]]
    return version.contains({packet});
  return version.distance(packet) == 0;
}

inline bool matches(const StoredRule& version, const WidePacket& packet) { return version.contains(packet); }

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
