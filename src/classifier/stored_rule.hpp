// The first bytes of a rule's block: the rule, and its match in the form that lookups test.
#pragma once

#include <array>
#include <bit>

#include "classifier/rule.hpp"
#include "classifier/vector.hpp"

namespace gracetree::classifier {

// Seen as 16-bit numbers, a packet's addresses and ports must each lie in an interval, for a prefix as for
// a port range. So one subtraction and one comparison of vectors test them all.
struct StoredRule {
  using Halves = std::uint16_t __attribute__((vector_size(16)));

  explicit StoredRule(const Rule& from) : rule(from) {
    const Match& match = from.key.match;
    Packet first = match.first_packet();
    first.protocol = 0;
    const Packet last{first.source | ~prefix_mask(match.source_length),
                      first.destination | ~prefix_mask(match.destination_length),
                      match.source_ports.high,
                      match.destination_ports.high,
                      0xFF,
                      {0xFF, 0xFF, 0xFF}};
    low = std::bit_cast<Halves>(first);
    width = std::bit_cast<Halves>(last) - low;
  }

  // Zero exactly if rule.key.match.contains(packet).
  std::uint64_t distance(const Packet& packet) const {
    Halves halves;
    __builtin_memcpy(&halves, &packet, sizeof halves);
    const Match& match = rule.key.match;
    const unsigned protocol_differs = (packet.protocol ^ match.protocol) & match.protocol_mask;
#ifdef GRACETREE_CLASSIFIER_X86
    const __m128i excess = _mm_subs_epu16(__m128i(halves - low), __m128i(width));
    return (_mm_movemask_epi8(_mm_cmpeq_epi16(excess, __m128i{})) ^ 0xFFFFU) | protocol_differs;
#else
    const auto outside = std::bit_cast<std::array<std::uint64_t, 2> >(halves - low > width);
    return outside[0] | outside[1] | protocol_differs;
#endif
  }

  Rule rule;
  Halves low;
  Halves width;
};
static_assert(sizeof(StoredRule) == kMinRuleBytes);

}  // namespace gracetree::classifier
