#include <algorithm>
#include <numeric>

#include "classifier/forest/plan.hpp"
#include "classifier/threads.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kVerticesInBough = 1 << 12;
constexpr std::size_t kMostBoughs = 64;
constexpr std::size_t kChildrenAhead = 8;

template <std::size_t kWords>
class Layout {
 public:
  Layout(const TreePlan<kWords>& plan, std::span<const Entry<kWords>> entries, std::byte* block,
         std::uint64_t& used)
      : plan_(plan), entries_(entries), memory_{block}, used_(used) {}

  Edge add_vertex(std::uint32_t number) {
    const auto& vertex = plan_.vertices[number];
    const Ids list = std::span(plan_.lists).subspan(vertex.first, vertex.count);
    if (vertex.is_node()) {
      const auto [edge, out] = begin_node(vertex.node);
      return {edge.target, add_children(vertex, out)};
    }
    if (list.empty()) return {};
    return {list.size() <= kLeafLanes ? share_leaf(list) : add_run(list),
            writes() ? entries_[list.front()].score : kNoScore};
  }

  // Gives the edge, without its bound, and where the children's edges go.
  std::pair<Edge, SharedEdge*> begin_node(const Node<kWords>& node) {
    const Edge edge{take(sizeof node + node.child_count() * sizeof(SharedEdge))};
    return {edge, writes() ? (new (&memory_.node(edge.target)) Node<kWords>(node))->children() : nullptr};
  }

  // Adds one of so many equal runs of the vertex's children, and gives their bound.
  Score add_children(const typename TreePlan<kWords>::Vertex& vertex, SharedEdge* out, std::size_t run = 0,
                     std::size_t runs = 1) {
    Score bound = kNoScore;
    for (std::size_t index = vertex.count * run / runs; index < vertex.count * (run + 1) / runs; ++index) {
      fetch_ahead(std::span(plan_.lists).subspan(vertex.first + index, vertex.count - index));
      const std::uint32_t number = plan_.lists[vertex.first + index];
      const Edge child = number != 0 ? add_vertex(number) : Edge{};
      bound = std::min(bound, child.bound);
      if (writes()) (new (out + index) SharedEdge)->store(child);
    }
    return bound;
  }

 private:
  using Ids = std::span<const std::uint32_t>;

  struct OpenLeaf {
    // With no branch, over every lane.
    bool lacks(std::uint32_t id) const {
      std::uint32_t same = 0;
      for (const std::uint32_t held : ids) same |= held == id ? 1 : 0;
      return same == 0;
    }

    std::uint32_t target = 0, count = 0;
    std::array<std::uint32_t, kLeafLanes> ids = [] {
      std::array<std::uint32_t, kLeafLanes> none{};
      none.fill(UINT32_MAX);
      return none;
    }();
  };

  bool writes() const { return memory_.base != nullptr; }
  std::uint32_t take(std::size_t bytes) {
    return static_cast<std::uint32_t>(std::exchange(used_, used_ + (bytes + 63) / 64 * 64));
  }

  // The children were planned in another order, so each step from a child to its entries would miss the
  // cache.
  void fetch_ahead(Ids children) const {
    if (children.size() <= 3 * kChildrenAhead) return;
    prefetch_line(&plan_.vertices[children[3 * kChildrenAhead]]);
    prefetch_line(plan_.lists.data() + plan_.vertices[children[2 * kChildrenAhead]].first);
    const auto& near = plan_.vertices[children[kChildrenAhead]];
    if (!writes() || near.is_node()) return;
    for (const std::uint32_t id : std::span(plan_.lists).subspan(near.first, near.count)) {
      prefetch_line(&entries_[id].score);
      prefetch_line(&entries_[id].position);
    }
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
Edge TreePlan<kWords>::lay_out(std::span<const Entry<kWords>> entries, std::byte* block, std::uint64_t& used,
                               unsigned threads) const {
  Layout<kWords> layout(*this, entries, block, used);
  if (bough_bytes.empty()) return layout.add_vertex(root);
  const auto begun = layout.begin_node(vertices[root].node);
  std::vector<std::uint64_t> starts;
  for (const std::uint64_t bytes : bough_bytes) starts.push_back(std::exchange(used, used + bytes));
  if (block == nullptr) return {};
  std::vector<Score> bounds(starts.size());
  share_jobs(threads, starts.size(), [&](std::size_t bough) {
    std::uint64_t next = starts[bough];
    bounds[bough] = Layout<kWords>(*this, entries, block, next)
                        .add_children(vertices[root], begun.second, bough, starts.size());
  });
  return {begun.first.target, std::ranges::min(bounds)};
}

template <std::size_t kWords>
void TreePlan<kWords>::find_boughs(unsigned threads) {
  bough_bytes.resize(std::min(vertices.size() / kVerticesInBough, kMostBoughs));
  share_jobs(threads, bough_bytes.size(), [this](std::size_t bough) {
    std::uint64_t bytes = 0;
    Layout<kWords>(*this, {}, nullptr, bytes)
        .add_children(vertices[root], nullptr, bough, bough_bytes.size());
    bough_bytes[bough] = bytes;
  });
}

template struct TreePlan<kIpv4Words>;
template struct TreePlan<kIpv6Words>;

}  // namespace gracetree::classifier
