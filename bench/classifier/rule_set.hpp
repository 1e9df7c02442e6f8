// Rules to time lookups in, with packets, their answers, and changes that leave those answers as they are.
#pragma once

#include <functional>
#include <string>

#include "classifier/generate/popularity.hpp"
#include "classifier/rule.hpp"

namespace gracetree::classifier::bench {

struct RuleSet {
  // A rule file, or "policy:", "blocklist:", "attacked:" or "nested:" and a count of rules to generate. With
  // "ipv6:" before any, each bit of an IPv4 address becomes four of an IPv6 one. NAME.trace beside NAME.rules
  // gives the packets.
  static RuleSet named(const std::string& name);

  std::vector<Packed> rules;  // numbered from 1
  std::vector<WidePacket> packets;
  std::vector<std::uint32_t> answers;
  // Another match for the rule with this index.
  std::function<Packed(std::uint32_t index, std::uint64_t draw)> rematch;
};

}  // namespace gracetree::classifier::bench
