// The parts of a decision tree, which lookups read while one thread edits them. A node picks a child by any
// set of the key's bits. The keys that reach an edge are its cell. A leaf has eight entries, which are tested
// at once, and may lead on to another leaf.
//
// Invariants, which hold wherever an editor stops:
//  - A node or leaf is whole before an edge leads to it, and its memory is never used again.
//  - An entry keeps its lane until it is erased, even if the edge that led there has been replaced.
//  - An edge's bound is at most the score of each entry beyond it that touches its cell.
// Cells may share a leaf, so a leaf may have entries that do not touch the cell that led to it.
//
// A lane is used again at once, so a lookup may read parts of two entries. It checks what it finds.
#pragma once

#include <atomic>
#include <cstddef>

#include "classifier/forest/entry.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {

struct alignas(8) Edge {
  static constexpr std::uint32_t kLeaf = 1;

  bool is_leaf() const { return (target & kLeaf) != 0; }
  bool is_node() const { return target != 0 && !is_leaf(); }

  std::uint32_t target = 0;  // an offset in the forest's block, plus kLeaf for a leaf; or 0
  Score bound = kNoScore;
};

// Loads acquire and stores release, so that a target is seen as its maker left it.
class SharedEdge {
 public:
  Edge load() const { return std::bit_cast<Edge>(bits_.load(host::kAcquire)); }
  void store(Edge edge) { bits_.store(std::bit_cast<std::uint64_t>(edge), host::kRelease); }

 private:
  host::Word bits_ = std::bit_cast<std::uint64_t>(Edge{});
};

// x86's pext and popcnt if the machine has them, for code that is not compiled for one kind of machine.
struct AnyMachineBits {
  static std::uint64_t extract(std::uint64_t word, std::uint64_t mask) {
    std::uint64_t bits = 0;
#ifdef GRACETREE_CLASSIFIER_X86
    if (vectors_in_use != Vectors::kBaseline) [[likely]] {
      asm volatile("pext %2, %1, %0" : "=r"(bits) : "r"(word), "r"(mask));
      return bits;
    }
#endif
    for (int filled = 0; mask != 0;) {
      const int start = std::countr_zero(mask);
      const std::uint64_t rest = mask & (mask + (mask & -mask));
      bits |= (word & (mask ^ rest)) >> start << filled;
      filled += std::countr_one(mask >> start);
      mask = rest;
    }
    return bits;
  }

  static int count(std::uint64_t word) {
#ifdef GRACETREE_CLASSIFIER_X86
    if (vectors_in_use != Vectors::kBaseline) [[likely]] {
      asm volatile("popcnt %0, %0" : "+r"(word) : : "cc");
      return static_cast<int>(word);
    }
#endif
    return std::popcount(word);
  }
};

// An edge for each value of the mask's bits follows the node.
template <std::size_t kWords>
struct Node {
  template <typename Bits = AnyMachineBits>
  std::size_t child_for(const Key<kWords>& key) const {
    std::size_t child = 0;
    for (std::size_t word = 0; word < kWords; ++word)
      child = child << Bits::count(mask[word]) | Bits::extract(key[word], mask[word]);
    return child;
  }
  std::size_t child_count() const { return child_for(mask) + 1; }
  SharedEdge* children() { return reinterpret_cast<SharedEdge*>(this + 1); }

  Key<kWords> mask;
};

inline constexpr unsigned kLeafLanes = 8;

template <std::size_t kWords>
struct alignas(64) Leaf {
  static constexpr std::size_t kPieces = 2 * (kWords - 1);  // of 32 bits, in the two addresses
  template <typename T>
  using Lanes = std::array<std::atomic<T>, kLeafLanes>;

  Leaf() {
    for (auto& score : scores) score.store(kNoScore, host::kRelaxed);
  }

  // These need no order: the change that adds an entry is committed later, by a swap of the phase.
  void put(unsigned lane, const Entry<kWords>& entry) {
    for (std::size_t piece = 0; piece < kPieces; ++piece) {
      const auto half = [piece](const Key<kWords>& key) {
        return static_cast<std::uint32_t>(key[piece / 2] >> piece % 2 * 32);
      };
      addresses[piece][lane].store(half(entry.fixed.value), host::kRelaxed);
      free_bits[piece][lane].store(std::countr_zero(half(entry.fixed.mask)), host::kRelaxed);
    }
    const auto [source, destination] = entry.ports;
    const std::uint32_t lows = source.low | std::uint32_t{destination.low} << 16;
    first_ports[lane].store(lows, host::kRelaxed);
    port_widths[lane].store((source.high | std::uint32_t{destination.high} << 16) - lows, host::kRelaxed);
    forbidden_signs[lane].store(entry.forbidden_signs, host::kRelaxed);
    positions[lane].store(entry.position, host::kRelaxed);
    scores[lane].store(entry.score, host::kRelease);  // last, for the successor of a killed editor
  }

  Entry<kWords> get(unsigned lane) const {
    Entry<kWords> entry{.score = score(lane), .position = positions[lane].load(host::kRelaxed)};
    for (std::size_t piece = 0; piece < kPieces; ++piece) {
      const std::uint64_t mask = prefix_mask(32 - free_bits[piece][lane].load(host::kRelaxed));
      entry.fixed.mask[piece / 2] |= mask << piece % 2 * 32;
      entry.fixed.value[piece / 2] |= std::uint64_t{addresses[piece][lane].load(host::kRelaxed)}
                                      << piece % 2 * 32;
    }
    const std::uint32_t lows = first_ports[lane].load(host::kRelaxed);
    const std::uint32_t highs = lows + port_widths[lane].load(host::kRelaxed);
    for (unsigned side = 0; side < entry.ports.size(); ++side) {
      entry.ports[side] = {static_cast<std::uint16_t>(lows >> 16 * side),
                           static_cast<std::uint16_t>(highs >> 16 * side)};
    }
    const auto signs = std::bit_cast<std::array<std::uint8_t, 4>>(forbidden_signs[lane].load(host::kRelaxed));
    set_signs(entry, signs[3], signs[0] | signs[3], signs[2], signs[1] | signs[2]);
    entry.forbidden_signs = std::bit_cast<std::uint32_t>(signs);  // with any of SetSigns
    return entry;
  }

  Score score(unsigned lane) const { return scores[lane].load(host::kRelaxed); }

  // Bit i is set if lane i has the score, or the position.
  std::uint32_t lanes_with(Score wanted) const { return lanes_with(scores, wanted); }
  std::uint32_t lanes_with(SlotPosition wanted) const { return lanes_with(positions, wanted); }

  template <typename T>
  static std::uint32_t lanes_with(const Lanes<T>& values, T wanted) {
#ifdef GRACETREE_CLASSIFIER_X86
    const auto* const halves = reinterpret_cast<const __m128i*>(&values);
    const __m128i all = _mm_set1_epi32(static_cast<int>(wanted));
    const __m128i same = _mm_packs_epi32(_mm_cmpeq_epi32(halves[0], all), _mm_cmpeq_epi32(halves[1], all));
    return static_cast<std::uint32_t>(_mm_movemask_epi8(_mm_packs_epi16(same, __m128i{})));
#else
    std::uint32_t lanes = 0;
    for (unsigned lane = 0; lane < kLeafLanes; ++lane)
      lanes |= (values[lane].load(host::kRelaxed) == wanted ? 1U : 0U) << lane;
    return lanes;
#endif
  }

  bool holds(unsigned lane, const Key<kWords>& key) const {
    for (std::size_t piece = 0; piece < kPieces; ++piece) {
      const std::uint64_t half = static_cast<std::uint32_t>(key[piece / 2] >> piece % 2 * 32);
      if ((half ^ addresses[piece][lane].load(host::kRelaxed)) >>
              free_bits[piece][lane].load(host::kRelaxed) !=
          0)
        return false;
    }
    const auto has_port = [&](unsigned shift) {
      return static_cast<std::uint16_t>((key.back() >> shift) -
                                        (first_ports[lane].load(host::kRelaxed) >> shift)) <=
             static_cast<std::uint16_t>(port_widths[lane].load(host::kRelaxed) >> shift);
    };
    return has_port(0) && has_port(16) &&
           (signs_of(key.back()) & forbidden_signs[lane].load(host::kRelaxed)) == 0;
  }

  std::array<Lanes<std::uint32_t>, kPieces> addresses;
  Lanes<std::uint32_t> first_ports, port_widths, forbidden_signs;
  Lanes<Score> scores;  // kNoScore in an empty lane
  Lanes<SlotPosition> positions;
  std::array<Lanes<std::uint8_t>, kPieces> free_bits;
  SharedEdge next;
  // Entries that no cut separates are laid out in order of score, in a run of adjacent leaves. These are the
  // leaves of its run from this one on, and the first score that this one was given.
  std::uint32_t run_length = 1;
  Score first_score = 0;
};
static_assert(sizeof(Leaf<kIpv4Words>) == 256 && sizeof(Leaf<kIpv6Words>) == 512);

// The block in which edges' targets lie.
template <std::size_t kWords>
struct TreeMemory {
  Node<kWords>& node(std::uint32_t target) const { return *reinterpret_cast<Node<kWords>*>(base + target); }
  Leaf<kWords>& leaf(std::uint32_t target) const {
    return *reinterpret_cast<Leaf<kWords>*>(base + target - Edge::kLeaf);
  }

  std::byte* base;
};

// For a node, these lines hold its mask and its first children.
template <std::size_t kWords>
void prefetch_leaf(TreeMemory<kWords> memory, std::uint32_t target) {
  for (std::size_t line = 0; line < sizeof(Leaf<kWords>); line += 64)
    prefetch_line(memory.base + target + line);
}

// Only the lines that tell whether a leaf, or one that follows it, may hold a key's source.
template <std::size_t kWords>
void prefetch_sources(TreeMemory<kWords> memory, std::uint32_t target) {
  const std::byte* const leaf = memory.base + target;
  for (std::size_t line = 0; line < sizeof(Leaf<kWords>::addresses) / 2; line += 64)
    prefetch_line(leaf + line);
  prefetch_line(leaf + offsetof(Leaf<kWords>, free_bits));
  prefetch_line(leaf + offsetof(Leaf<kWords>, next));
}

}  // namespace gracetree::classifier
