// Walking a forest. No branch depends on a packet, and no packet's work on another's, so the core overlaps
// their cache misses by itself.
#include "forest.hpp"

#ifdef GRACETREE_CLASSIFIER_X86
#include <immintrin.h>
#endif

namespace gracetree::classifier::static_forest {
namespace {

constexpr std::size_t kAtOnce = 32;
using Leaves = std::array<const Leaf*, Forest::kMostTrees>;

template <unsigned kDepth>
void descend(const Forest& forest, unsigned tree, std::span<const Packet> packets, Leaves* reached) {
  const Node* const nodes = forest.nodes();
  const Leaf* const leaves = forest.leaves();
  const Node root = forest.trees[tree].root;
#pragma GCC unroll 4
  for (const Packet& packet : packets) {
    std::uint32_t place = root.child_for(packet);
    for (unsigned level = 1; level < kDepth; ++level) place = nodes[place].child_for(packet);
    (*reached++)[tree] = leaves + nodes[place].first_child();
  }
}

std::uint16_t best_score(const Packet& packet, std::span<const Leaf* const> leaves) {
  std::uint16_t best = 0;
  for (const Leaf* leaf : leaves) {
    for (unsigned lane = 0; lane < Leaf::kRules; ++lane) {
      const auto outside = [&](std::uint16_t port, unsigned place) {
        return static_cast<std::uint16_t>(port - leaf->first_ports[place]) > leaf->port_widths[place] ? 1U
                                                                                                      : 0U;
      };
      const std::uint32_t differences =
          ((packet.source ^ leaf->sources[lane]) & leaf->source_masks[lane]) |
          ((packet.destination ^ leaf->destinations[lane]) & leaf->destination_masks[lane]) |
          outside(packet.source_port, 2 * lane) | outside(packet.destination_port, 2 * lane + 1) |
          (Leaf::signs_of(packet) & leaf->forbidden_signs[lane]);
      best = std::max(best, static_cast<std::uint16_t>(differences == 0 ? leaf->scores[lane] : 0));
    }
  }
  return best;
}

#ifdef GRACETREE_CLASSIFIER_X86
[[gnu::target("avx2")]] inline __m256i load_lanes(const void* lanes) {
  return _mm256_load_si256(static_cast<const __m256i*>(lanes));
}

[[gnu::target("avx2")]] inline __m256i word_in_every_lane(const Packet& packet, std::size_t offset) {
  int word = 0;
  std::memcpy(&word, reinterpret_cast<const std::byte*>(&packet) + offset, sizeof word);
  return _mm256_set1_epi32(word);
}

[[gnu::target("avx2")]] inline std::uint16_t best_score_avx2(const Packet& packet,
                                                             std::span<const Leaf* const> leaves) {
  const __m256i source = word_in_every_lane(packet, offsetof(Packet, source));
  const __m256i destination = word_in_every_lane(packet, offsetof(Packet, destination));
  const __m256i ports = word_in_every_lane(packet, offsetof(Packet, source_port));
  // Leaf::signs_of(): the protocol twice, the second inverted, and the two bytes of flags.
  const __m256i signs = _mm256_shuffle_epi8(word_in_every_lane(packet, offsetof(Packet, protocol)),
                                            _mm256_set1_epi32(0x0201'0000)) ^
                        _mm256_set1_epi32(0xFF00);
  __m256i best{};
#pragma GCC unroll 8
  for (const Leaf* leaf : leaves) {
    const __m256i differences =
        ((source ^ load_lanes(&leaf->sources)) & load_lanes(&leaf->source_masks)) |
        ((destination ^ load_lanes(&leaf->destinations)) & load_lanes(&leaf->destination_masks)) |
        _mm256_subs_epu16(_mm256_sub_epi16(ports, load_lanes(&leaf->first_ports)),
                          load_lanes(&leaf->port_widths)) |
        (signs & load_lanes(&leaf->forbidden_signs));
    best = _mm256_max_epi32(best, load_lanes(&leaf->scores) & _mm256_cmpeq_epi32(differences, __m256i{}));
  }
  const __m128i eight = _mm_packus_epi32(_mm256_castsi256_si128(best), _mm256_extracti128_si256(best, 1));
  return static_cast<std::uint16_t>(~_mm_cvtsi128_si32(_mm_minpos_epu16(~eight)));
}
#endif

template <auto kBestScore>
void score_all(const Forest& forest, std::span<const Packet> packets, std::uint16_t* scores) {
  static_assert(Forest::kMostDepth == 3);
  std::array<Leaves, kAtOnce> reached;
  const unsigned trees = forest.tree_count;
  for (std::size_t first = 0; first < packets.size(); first += kAtOnce) {
    const auto some = packets.subspan(first, std::min(kAtOnce, packets.size() - first));
    for (unsigned tree = 0; tree < trees; ++tree) {
      const unsigned depth = forest.trees[tree].depth;
      depth == 3   ? descend<3>(forest, tree, some, reached.data())
      : depth == 2 ? descend<2>(forest, tree, some, reached.data())
                   : descend<1>(forest, tree, some, reached.data());
    }
    const auto test_leaves = [&](unsigned count) {
      for (std::size_t i = 0; i < some.size(); ++i)
        *scores++ = kBestScore(some[i], std::span(reached[i]).first(count));
    };
    // The usual counts get loops of their own, which are unrolled.
    trees == 2   ? test_leaves(2)
    : trees == 3 ? test_leaves(3)
    : trees == 4 ? test_leaves(4)
                 : test_leaves(trees);
  }
}

}  // namespace

void Forest::score(std::span<const Packet> packets, std::uint16_t* scores) const {
#ifdef GRACETREE_CLASSIFIER_X86
  if (vectors_in_use != Vectors::kBaseline)
    return with_avx2([&] { score_all<best_score_avx2>(*this, packets, scores); });
#endif
  score_all<best_score>(*this, packets, scores);
}

void Leaf::put(unsigned lane, const Match& match, std::uint16_t score) {
  sources[lane] = match.source;
  destinations[lane] = match.destination;
  source_masks[lane] = prefix_mask(match.source_length);
  destination_masks[lane] = prefix_mask(match.destination_length);
  for (unsigned place = 2 * lane; const PortRange range : {match.source_ports, match.destination_ports}) {
    first_ports[place] = range.low;
    port_widths[place++] = static_cast<std::uint16_t>(range.high - range.low);
  }
  const auto against = [](std::uint32_t value, std::uint32_t mask) { return (mask & ~value) | value << 8; };
  forbidden_signs[lane] =
      against(match.protocol, match.protocol_mask) | against(match.tcp_flags, match.tcp_flags_mask) << 16;
  scores[lane] = score;
}

std::size_t ForestDraft::bytes() const {
  const std::size_t used = sizeof forest + std::span(leaves).size_bytes() + std::span(nodes).size_bytes() +
                           std::span(positions).size_bytes();
  return (used + alignof(Forest) - 1) / alignof(Forest) * alignof(Forest);
}

void ForestDraft::copy_to(std::byte* block) const {
  for (const auto part : {std::as_bytes(std::span(&forest, 1)), std::as_bytes(std::span(leaves)),
                          std::as_bytes(std::span(nodes)), std::as_bytes(std::span(positions))})
    block = std::ranges::copy(part, block).out;
}

}  // namespace gracetree::classifier::static_forest
