// The compiled form of a small table: a few shallow decision trees, in one heap block that never changes. A
// node picks a child by a run of the packet's bits, and a leaf has up to eight rules, which are tested at
// once. Every rule is in all the leaves of some one tree that its packets can reach. Rules that would crowd a
// tree are left to the next.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "classifier/index/index.hpp"

namespace gracetree::classifier::static_forest {

// Leaf n is the node at place n, whose run is empty and whose one child is itself. Each field is a load of
// its own, which is cheaper than unpacking one word.
class Node {
 public:
  constexpr Node() = default;
  // The run begins at `offset` among the packet's 128 bits, and lies within one 32-bit word.
  constexpr Node(std::uint32_t first_child, unsigned offset, unsigned length)
      : shift_(static_cast<std::uint8_t>(offset % 32)),
        word_(static_cast<std::uint8_t>(offset / 32)),
        mask_(static_cast<std::uint16_t>((1U << length) - 1)),
        first_child_(first_child) {}

  constexpr std::uint32_t first_child() const { return first_child_; }
  constexpr bool is_leaf() const { return mask_ == 0; }
  constexpr Node moved_by(std::uint32_t places) const {
    Node moved = *this;
    moved.first_child_ += places;
    return moved;
  }

  std::uint32_t child_for(const Packet& packet) const {
    std::uint32_t word = 0;
    std::memcpy(&word, reinterpret_cast<const std::byte*>(&packet) + sizeof word * word_, sizeof word);
    return first_child_ + (word >> shift_ & mask_);
  }

 private:
  std::uint8_t shift_ = 0;
  std::uint8_t word_ = 0;
  std::uint16_t mask_ = 0;
  std::uint32_t first_child_ = 0;
};

struct alignas(64) Leaf {
  static constexpr unsigned kRules = 8;

  // A packet's protocol and flags, each as its set bits and its clear bits.
  static std::uint32_t signs_of(const Packet& packet) {
    return packet.protocol | (packet.protocol ^ 0xFFU) << 8 | std::uint32_t{packet.tcp_flags.set} << 16 |
           std::uint32_t{packet.tcp_flags.clear} << 24;
  }
  void put(unsigned lane, const Match& match, std::uint16_t score);

  std::array<std::uint32_t, kRules> sources, source_masks, destinations, destination_masks;
  std::array<std::uint16_t, 2 * kRules> first_ports, port_widths;  // each source's, then its destination's
  std::array<std::uint32_t, kRules> forbidden_signs;
  std::array<std::uint32_t, kRules> scores;  // the highest wins; 0 in an empty lane
};
static_assert(sizeof(Leaf) == 256);

// The block goes on with the leaves, the nodes, and the position of the rule with each score.
struct alignas(64) Forest {
  static constexpr std::size_t kMostRules = UINT16_MAX;
  static constexpr std::size_t kMostBytes = 6 << 20;  // of leaves and nodes
  static constexpr unsigned kMostTrees = 8;           // with more, the tuples are quicker
  static constexpr unsigned kMostDepth = 3;

  struct Tree {
    Node root;
    std::uint32_t depth;
  };

  const Leaf* leaves() const { return reinterpret_cast<const Leaf*>(this + 1); }
  const Node* nodes() const { return reinterpret_cast<const Node*>(leaves() + leaf_count); }
  const SlotPosition* positions() const {
    return reinterpret_cast<const SlotPosition*>(nodes() + node_count);
  }

  // Gives each packet's highest score, or 0. It takes a later fragment for a whole packet.
  void score(std::span<const Packet> packets, std::uint16_t* scores) const;

  std::uint32_t zero = 0;  // where a rule has its number; see holds_rule()
  std::uint32_t rules = 0;
  std::uint64_t index_id = 0;
  std::uint64_t links = 0;  // RecentLinks::count, when the rules were read
  std::uint32_t leaf_count = 0;
  std::uint32_t node_count = 0;
  std::uint32_t tree_count = 0;
  std::array<Tree, kMostTrees> trees{};
};

// A forest in the memory of the process that built it.
struct ForestDraft {
  std::size_t bytes() const;
  void copy_to(std::byte* block) const;

  Forest forest;
  std::vector<Leaf> leaves;
  std::vector<Node> nodes;
  std::vector<SlotPosition> positions;
};

struct PlacedRule {
  RuleKey key;
  SlotPosition position;
};

// Nothing if the rules pass one of Forest's limits, or take too long.
std::optional<ForestDraft> build_forest(std::vector<PlacedRule> rules);

}  // namespace gracetree::classifier::static_forest
