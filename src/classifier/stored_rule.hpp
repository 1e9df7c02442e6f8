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
    Packet last = match.last_packet();
    if (match.protocol_mask != 0) last.protocol = match.protocol;
    low = halves_of(match.first_packet());
    width = halves_of(last) - low;
  }

  static Halves halves_of(const Packet& packet) {
    using Words = std::uint32_t __attribute__((vector_size(16)));
    const PacketWords words = words_of(packet);
    return Halves(Words{words[0], words[1], words[2], words[3]});
  }

  // All zero only if the rule matches. A protocol mask other than 0 and 0xFF makes no interval, so such a
  // rule may match although this is not zero.
  Halves excess(const Packet& packet) const {
    Halves halves;
    __builtin_memcpy(&halves, &packet, sizeof halves);
#ifdef GRACETREE_CLASSIFIER_X86
    return Halves(_mm_subs_epu16(__m128i(halves - low), __m128i(width)));
#else
    return Halves(halves - low > width);
#endif
  }

  // Zero exactly if rule.key.match.contains(packet).
  std::uint64_t distance(const Packet& packet) const {
    const Match& match = rule.key.match;
    const unsigned protocol_differs = (packet.protocol ^ match.protocol) & match.protocol_mask;
    return (nonzero_halves(excess(packet)) & 0x0FFF) | protocol_differs;
  }

  // Two bits for each half that is not zero.
  static std::uint32_t nonzero_halves(Halves halves) {
#ifdef GRACETREE_CLASSIFIER_X86
    return ~static_cast<std::uint32_t>(_mm_movemask_epi8(__m128i(halves == 0))) & 0xFFFF;
#else
    std::uint32_t bits = 0;
    for (int i = 0; i < 8; ++i) bits |= (halves[i] != 0 ? 3U : 0U) << 2 * i;
    return bits;
#endif
  }

  Rule rule;
  Halves low;
  Halves width;
};
static_assert(sizeof(StoredRule) == kMinRuleBytes);

}  // namespace gracetree::classifier
