// The rules of Style::kPolicy: prefixes of every length and ranges of ports, which overlap freely.
//
// Each family has a source /20 and a destination /20 of its own, and each member's packet a /25 of its own in
// both.
//   members 0-25   one address within the member's /25, and the other of any length, with any ports and
//   protocol members 26-27  from anywhere to the family's destination, each with a range of ports member 28
//   UDP from the family's source to anywhere member 29      the two networks
#pragma once

#include "classifier/rule.hpp"

namespace gracetree::classifier {

struct PolicyRule {
  static constexpr std::uint32_t kMostFamilies = 1 << 20;

  // No rule of a lower number contains it, with any draw.
  Packet packet() const;
  // One of the matches that the rule may have. Each contains the packet.
  Match match(std::uint64_t draw) const;

  std::uint64_t salt;
  std::uint32_t family;
  std::uint32_t member;
};

}  // namespace gracetree::classifier
