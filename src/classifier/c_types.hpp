// The C interface's values have the layouts of the C++ ones, so lookups copy nothing.
#pragma once

#include <bit>

#include "gracetree/classifier.h"
#include "gracetree/classifier/writer.hpp"

struct gracetree_table {
  gracetree::classifier::Table table;
};

namespace gracetree::classifier {

static_assert(sizeof(gracetree_packet) == sizeof(Packet) && alignof(gracetree_packet) >= alignof(Packet) &&
              offsetof(gracetree_packet, tcp_flags_set) == offsetof(Packet, tcp_flags) &&
              offsetof(gracetree_packet, later_fragment) == offsetof(Packet, later_fragment));
static_assert(offsetof(gracetree_match, destination_port_low) == offsetof(Match, destination_ports) &&
              offsetof(gracetree_match, tcp_flags_mask) == offsetof(Match, tcp_flags_mask));
static_assert(offsetof(gracetree_rule, match) == offsetof(RuleKey, match) &&
              offsetof(gracetree_rule, version) == offsetof(Rule, version));

inline Match from_c(const gracetree_match& match) { return std::bit_cast<Match>(match); }
inline Rule from_c(const gracetree_rule& rule) { return std::bit_cast<Rule>(rule); }

}  // namespace gracetree::classifier
