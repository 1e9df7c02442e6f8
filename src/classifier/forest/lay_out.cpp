#include <algorithm>

#include "classifier/forest/plan.hpp"

namespace gracetree::classifier {
namespace {

template <std::size_t kWords>
class Layout {
 public:
  Layout(const TreePlan<kWords>& plan, std::span<const Entry<kWords>> entries, std::byte* block,
         std::uint64_t& used)
      : plan_(plan), entries_(entries), memory_{block}, used_(used) {}

  Edge add_vertex(std::uint32_t number) {
    const auto& vertex = plan_.vertices[number];
    const Ids list = std::span(plan_.lists).subspan(vertex.first, vertex.count);
    if (vertex.node.mask != Key<kWords>{}) return add_node(vertex.node, list);
    if (list.empty()) return {};
    return {list.size() <= kLeafLanes ? share_leaf(list) : add_run(list), entries_[list.front()].score};
  }

 private:
  using Ids = std::span<const std::uint32_t>;

  struct OpenLeaf {
    bool lacks(std::uint32_t id) const { return std::count(ids.begin(), ids.begin() + count, id) == 0; }

    std::uint32_t target = 0, count = 0;
    std::array<std::uint32_t, kLeafLanes> ids{};
  };

  bool writes() const { return memory_.base != nullptr; }
  std::uint32_t take(std::size_t bytes) {
    return static_cast<std::uint32_t>(std::exchange(used_, used_ + (bytes + 63) / 64 * 64));
  }

  Edge add_node(const Node<kWords>& node, Ids children) {
    Edge edge{take(sizeof node + children.size() * sizeof(SharedEdge))};
    SharedEdge* out = writes() ? (new (&memory_.node(edge.target)) Node<kWords>(node))->children() : nullptr;
    for (const std::uint32_t number : children) {
      const Edge child = number != 0 ? add_vertex(number) : Edge{};
      edge.bound = std::min(edge.bound, child.bound);
      if (writes()) (new (out++) SharedEdge)->store(child);
    }
    return edge;
  }

  std::uint32_t add_leaf() {
    const std::uint32_t target = take(sizeof(Leaf<kWords>)) + Edge::kLeaf;
    if (writes()) new (&memory_.leaf(target)) Leaf<kWords>;
    return target;
  }

  // Neighbouring cells share a leaf while that leaves a lane free.
  std::uint32_t share_leaf(Ids ids) {
    OpenLeaf* best = nullptr;
    std::ptrdiff_t fewest = kLeafLanes;
    for (OpenLeaf& open : open_) {
      const auto added = std::ranges::count_if(ids, [&](std::uint32_t id) { return open.lacks(id); });
      if (open.target == 0 || added >= fewest || (added != 0 && open.count + added >= kLeafLanes)) continue;
      best = &open;
      fewest = added;
    }
    if (best == nullptr) *(best = &open_[opened_++ % open_.size()]) = {add_leaf()};
    for (const std::uint32_t id : ids) {
      if (!best->lacks(id)) continue;
      if (writes()) memory_.leaf(best->target).put(best->count, entries_[id]);
      best->ids[best->count++] = id;
    }
    return best->target;
  }

  std::uint32_t add_run(Ids ids) {
    const auto head = static_cast<std::uint32_t>(used_ + Edge::kLeaf);
    for (std::size_t first = 0; first < ids.size(); first += kLeafLanes) {
      const std::uint32_t target = add_leaf();
      if (!writes()) continue;
      Leaf<kWords>& leaf = memory_.leaf(target);
      const Ids rest = ids.subspan(first);
      for (unsigned lane = 0; lane < kLeafLanes && lane < rest.size(); ++lane)
        leaf.put(lane, entries_[rest[lane]]);
      leaf.run_length = static_cast<std::uint32_t>((rest.size() + kLeafLanes - 1) / kLeafLanes);
      leaf.first_score = leaf.score(0);
      if (leaf.run_length > 1)
        leaf.next.store({static_cast<std::uint32_t>(target + sizeof leaf), entries_[rest[kLeafLanes]].score});
    }
    return head;
  }

  const TreePlan<kWords>& plan_;
  const std::span<const Entry<kWords>> entries_;
  const TreeMemory<kWords> memory_;
  std::uint64_t& used_;
  std::array<OpenLeaf, 4> open_;
  std::size_t opened_ = 0;
};

}  // namespace

template <std::size_t kWords>
Edge TreePlan<kWords>::lay_out(std::span<const Entry<kWords>> entries, std::byte* block,
                               std::uint64_t& used) const {
  return Layout<kWords>(*this, entries, block, used).add_vertex(root);
}

template struct TreePlan<kIpv4Words>;
template struct TreePlan<kIpv6Words>;

}  // namespace gracetree::classifier
