// The C interface's values have the layouts of the C++ ones, so lookups copy nothing.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>

#include "gracetree/classifier.h"
#include "gracetree/classifier/writer.hpp"

struct gracetree_table {
  gracetree::classifier::Table table;
};

namespace gracetree::classifier {

static_assert(sizeof(gracetree_packet) == sizeof(Packet) && alignof(gracetree_packet) >= alignof(Packet) &&
              offsetof(gracetree_packet, tcp_flags_set) == offsetof(Packet, tcp_flags) &&
              offsetof(gracetree_packet, later_fragment) == offsetof(Packet, later_fragment));
static_assert(sizeof(gracetree_wide_packet) == sizeof(WidePacket) &&
              offsetof(gracetree_wide_packet, interface) == offsetof(WidePacket, interface) &&
              offsetof(gracetree_wide_packet, first_fragment) == offsetof(WidePacket, first_fragment) &&
              offsetof(gracetree_wide_packet, cut_short) == offsetof(WidePacket, cut_short) &&
              static_cast<int>(Family::kIpv6) == GRACETREE_IPV6);
static_assert(offsetof(gracetree_match, destination_port_low) == offsetof(Match, destination_ports) &&
              offsetof(gracetree_match, icmp_code_mask) == offsetof(Match, icmp_code_mask));
static_assert(offsetof(gracetree_rule, match) == offsetof(RuleKey, match) &&
              offsetof(gracetree_rule, version) == offsetof(Rule, version));

// C allows any number in an enumeration. One that the C header does not name becomes one that C++ does not.
template <typename Enum, typename Given>
Enum narrowed(const Given& value, std::initializer_list<Given> named) {
  unsigned number = 0;
  static_assert(sizeof value == sizeof number);
  std::memcpy(&number, &value, sizeof number);
  const bool valid =
      std::ranges::any_of(named, [&](Given each) { return static_cast<unsigned>(each) == number; });
  return static_cast<Enum>(valid ? number : UINT8_MAX);
}

inline Operation from_c(const gracetree_operation& operation) {
  return narrowed<Operation>(operation, {GRACETREE_INSERT, GRACETREE_REPLACE, GRACETREE_ERASE});
}
inline Target from_c(const gracetree_target& target) {
  return narrowed<Target>(target,
                          {GRACETREE_BY_KEY, GRACETREE_BY_NUMBER, GRACETREE_BY_NUMBER_WITH_NEW_MATCH});
}
inline Match from_c(const gracetree_match& match) { return std::bit_cast<Match>(match); }
inline Rule from_c(const gracetree_rule& rule) { return std::bit_cast<Rule>(rule); }

}  // namespace gracetree::classifier
