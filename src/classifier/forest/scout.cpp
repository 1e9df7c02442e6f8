#include "classifier/forest/scout.hpp"

namespace gracetree::classifier {
namespace {

// An entry seldom joins a tree whose root has more of the bits that the entry leaves free than the first of
// these, and is seldom found in one with more than the second.
constexpr int kFreeBitsOfLink = 2, kFreeBitsOfErasure = 6;

}  // namespace

[[gnu::flatten]] void Scout::add(const Match& match, Score erased) {
  if (match.is_wide() || count_ == ways_.size()) return;
  const PacketWords words = words_of(match.first_packet());
  const auto pair = [](std::uint64_t low, std::uint64_t high) { return low | high << 32; };
  Way& way = ways_[count_] = {
      .key = {pair(words[0], words[1]), pair(words[2], words[3])},
      .free_address_bits = ~pair(prefix_mask(match.source_length), prefix_mask(match.destination_length)),
      .erased = erased};
  count_ += enter_next_tree(way) ? 1 : 0;
}

[[gnu::flatten]] void Scout::advance_all() {
  for (std::size_t way = count_; way-- > 0;) {
    if (!advance(ways_[way])) ways_[way] = ways_[--count_];
  }
}

bool Scout::advance(Way& way) const {
  const TreeMemory<kIpv4Words> memory = forest_->memory<kIpv4Words>();
  const bool links = way.erased == kNoScore;
  if (way.edge == 0) {
    if (Edge{way.target}.is_leaf())
      return memory.leaf(way.target).lanes_with(way.erased) == 0 && enter_next_tree(way);
    pass(way, way.target);
    if (way.edge - way.target >= sizeof(Leaf<kIpv4Words>)) return true;  // else it came with the node's mask
  }
  const Edge edge = reinterpret_cast<const SharedEdge*>(memory.base + way.edge)->load();
  if (edge.target == 0 || edge.bound > way.erased) return !links && enter_next_tree(way);
  prefetch_leaf(memory, edge.target);
  way.edge = 0;
  way.target = edge.target;
  return !links || !edge.is_leaf();
}

bool Scout::enter_next_tree(Way& way) const {
  const int most_free = way.erased == kNoScore ? kFreeBitsOfLink : kFreeBitsOfErasure;
  while (way.tree < kMostTrees) {
    const Edge root = forest_->roots[Forest::family_of(kIpv4Words)][way.tree++].load();
    if (!root.is_node()) break;
    const std::uint64_t address_bits = forest_->memory<kIpv4Words>().node(root.target).mask.front();
    if (root.bound <= way.erased &&
        AnyMachineBits::count(address_bits & way.free_address_bits) <= most_free) {
      pass(way, root.target);
      return true;
    }
  }
  return false;
}

void Scout::pass(Way& way, std::uint32_t node) const {
  const TreeMemory<kIpv4Words> memory = forest_->memory<kIpv4Words>();
  const SharedEdge* const edge = memory.node(node).children() + memory.node(node).child_for(way.key);
  prefetch_line(edge);
  way.edge = static_cast<std::uint32_t>(reinterpret_cast<const std::byte*>(edge) - memory.base);
}

}  // namespace gracetree::classifier
