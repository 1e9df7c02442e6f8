#include "classifier/forest/tree_editor.hpp"

#include <algorithm>

#include "classifier/forest/plan.hpp"
#include "classifier/forest/touched_children.hpp"

namespace gracetree::classifier {
namespace {

// An insertion's cost is counted in cells.
constexpr std::size_t kCheapEnough = 4;
constexpr std::size_t kCostOfFullLeaf = 3;
constexpr std::size_t kCostOfChain = 12;
constexpr std::size_t kCostOfPassingTree = 128;
constexpr std::array<std::size_t, 4> kCostLimits = {16, 80, 512, 4096};

template <std::size_t kWords>
class TreeEditor {
 public:
  TreeEditor(Forest& forest, const Entry<kWords>& entry, Identity identity)
      : forest_(forest),
        memory_(forest.memory<kWords>()),
        roots_(forest.roots[Forest::family_of(kWords)]),
        entry_(entry),
        outline_(entry),
        identity_(identity) {}

  bool insert() {
    SharedEdge& root = choose_tree();
    open_leaf_ = &forest_.open_leaves[Forest::family_of(kWords)][&root - roots_.data()];
    return for_each_edge(root, {}, SIZE_MAX, [this](SharedEdge& edge, const Cell& cell) {
      lower_bound(edge);
      return edge.load().is_node() || add_to_cell(edge, cell);
    });
  }

  void erase() {
    for (SharedEdge& root : roots_) {
      if (root.load().target == 0) return;
      if (!is_in(root)) continue;
      for_each_edge(root, {}, SIZE_MAX, [&](SharedEdge& edge, const Cell& cell) {
        if (!edge.load().is_leaf()) return true;
        erase_beyond(edge.load());
        // A key enters the first tree with no entry, so a higher bound there would only take a line from the
        // readers.
        if (&root != roots_.data()) raise_bound(edge, cell);
        return true;
      });
      if (identity_ == Identity::kWithPosition) return;
    }
  }

  std::uint64_t steps() const { return steps_; }

 private:
  using Cell = Pattern<kWords>;
  using OwnLeaf = Leaf<kWords>;
  using Children = TouchedChildren<kWords>;

  // Calls `visit(edge, cell)` for each edge whose cell the entry touches, parents first. False if that
  // returned false, or one node has more than `most` such edges.
  template <typename Visit>
  bool for_each_edge(SharedEdge& top, Cell cell, std::size_t most, const Visit& visit) const {
    for (SharedEdge* edge = &top;;) {
      ++steps_;
      const Edge seen = edge->load();
      if (!visit(*edge, cell)) return false;
      if (!seen.is_node()) return true;
      Node<kWords>& node = memory_.node(seen.target);
      if (!outline_.fixes(node.mask))
        return outline_.fewest_children(node.mask) <= most && for_each_edge_below(node, cell, most, visit);
      for (std::size_t word = 0; word < kWords; ++word) {
        cell.mask[word] |= node.mask[word];
        cell.value[word] |= node.mask[word] & outline_.fixed.value[word];
      }
      edge = &node.children()[node.child_for(outline_.fixed.value)];
    }
  }

  template <typename Visit>
  [[gnu::noinline]] bool for_each_edge_below(Node<kWords>& node, const Cell& cell, std::size_t most,
                                             const Visit& visit) const {
    Children children(entry_, outline_, node, cell);
    return look_ahead(node, children, most) && children.for_each([&](std::size_t child, const Cell& part) {
      return for_each_edge(node.children()[child], part, most, visit);
    });
  }

  // Overlaps the cache misses of the first few children. False if there are more than `most`.
  bool look_ahead(Node<kWords>& node, Children& children, std::size_t most) const {
    if (!forest_.is_large) return true;
    std::array<const SharedEdge*, 64> edges;
    std::size_t count = 0;
    children.for_each([&](std::size_t child, const Cell&) {
      prefetch_line(edges[count++] = &node.children()[child]);
      return count < edges.size() && count <= most;
    });
    if (most != SIZE_MAX) return count <= most;
    for (const SharedEdge* edge : std::span(edges).first(count)) prefetch_leaf(memory_, edge->load().target);
    return true;
  }

  // A tree is skipped by packets whose rules are in trees with lower bounds, until its own bound falls.
  std::size_t cost_of_bound(Score bound) const {
    const auto is_lower = [bound](const SharedEdge& root) { return root.load().bound < bound; };
    return bound <= entry_.score
               ? 0
               : kCostOfPassingTree * static_cast<std::size_t>(std::ranges::count_if(roots_, is_lower));
  }

  // At least `limit` if the cost is. The first few leaves stand for all.
  std::size_t cost_in(SharedEdge& root, std::size_t limit) const {
    std::size_t cost = cost_of_bound(root.load().bound);
    std::array<const OwnLeaf*, 8> sample;
    std::size_t leaves = 0;
    const bool counted = for_each_edge(root, {}, limit, [&](const SharedEdge& edge, const Cell&) {
      const Edge seen = edge.load();
      if (seen.is_leaf() && leaves++ < sample.size())
        prefetch_room(*(sample[leaves - 1] = &memory_.leaf(seen.target)));
      return (cost += seen.is_node() ? 0 : 1) < limit;
    });
    if (!counted || leaves == 0) return counted ? cost : limit;
    const auto sampled = std::span(sample).first(std::min(leaves, sample.size()));
    std::size_t more = 0;
    for (const OwnLeaf* leaf : sampled)
      more += leaf->next.load().is_leaf()      ? kCostOfChain
              : free_lane(*leaf) == kLeafLanes ? kCostOfFullLeaf
                                               : 0;
    return cost + more * leaves / sampled.size();
  }

  // kLeafLanes if there is none.
  static unsigned free_lane(const OwnLeaf& leaf) {
    return std::countr_zero(leaf.lanes_with(kNoScore) | 1U << kLeafLanes);
  }

  // Not for writing: most sampled leaves stay as they are, and must stay in the readers' caches.
  static void prefetch_room(const OwnLeaf& leaf) {
    prefetch_line(&leaf.scores);
    prefetch_line(&leaf.next);
  }

  // The last of all trees is never cut, and so takes any entry.
  SharedEdge& choose_tree() const {
    const auto unused =
        std::ranges::find(roots_, 0U, [](const SharedEdge& root) { return root.load().target; });
    for (std::size_t limit : kCostLimits) {
      SharedEdge* best = nullptr;
      for (SharedEdge& root : std::span(roots_.begin(), unused)) {
        const std::size_t cost = cost_in(root, limit);
        if (cost <= kCheapEnough) return root;
        if (cost < limit) best = &root;
        limit = std::min(limit, cost);
      }
      if (best != nullptr) return *best;
    }
    return unused != roots_.end() ? *unused : roots_.back();
  }

  void lower_bound(SharedEdge& edge) const {
    const Edge seen = edge.load();
    if (seen.target != 0 && seen.bound > entry_.score) edge.store({seen.target, entry_.score});
  }

  // kLeafLanes if the leaf lacks the entry.
  unsigned lane_of_entry(const OwnLeaf& leaf) const {
    std::uint32_t lanes = leaf.lanes_with(entry_.score);
    if (lanes != 0 && identity_ == Identity::kWithPosition) lanes &= leaf.lanes_with(entry_.position);
    for (++steps_; lanes != 0; lanes &= lanes - 1, ++steps_) {
      const unsigned lane = std::countr_zero(lanes);
      Entry<kWords> other = leaf.get(lane);
      if (identity_ == Identity::kWithoutPosition) other.position = entry_.position;
      if (other == entry_) return lane;
    }
    return kLeafLanes;
  }

  // False if the leaf lacks the entry, and its first `lanes` are in use.
  bool put_in(OwnLeaf& leaf, unsigned lanes = kLeafLanes) const {
    if (lane_of_entry(leaf) < kLeafLanes) return true;
    const unsigned lane = free_lane(leaf);
    if (lane < lanes) leaf.put(lane, entry_);
    return lane < lanes;
  }

  // The last leaf of the head's run whose first score is below the entry's, or else the head. No leaf before
  // that one has the entry.
  OwnLeaf& start_in_run(OwnLeaf& head) const {
    const std::span<OwnLeaf> later(&head + 1, head.run_length - 1);
    return (&head)[std::ranges::lower_bound(later, entry_.score, {}, &OwnLeaf::first_score) - later.begin()];
  }

  OwnLeaf* leaf_with_entry(Edge edge) const {
    if (edge.bound > entry_.score) return nullptr;
    for (OwnLeaf* leaf = &start_in_run(memory_.leaf(edge.target));; leaf = &memory_.leaf(edge.target)) {
      if (lane_of_entry(*leaf) < kLeafLanes) return leaf;
      edge = leaf->next.load();
      if (edge.bound > entry_.score) return nullptr;
    }
  }

  bool is_in(const SharedEdge& root) const {
    Edge edge = root.load();
    while (edge.is_node() && edge.bound <= entry_.score) {
      Node<kWords>& node = memory_.node(edge.target);
      edge = node.children()[node.child_for(entry_.first_key())].load();
    }
    return leaf_with_entry(edge) != nullptr;
  }

  // The offset of new memory, or 0 if the block is full. It counts as used before it is written.
  std::uint32_t take(std::uint64_t bytes) {
    const std::uint64_t offset = forest_.used_bytes.load(host::kRelaxed);
    if (offset + bytes > forest_.capacity) return 0;
    forest_.used_bytes.store(offset + bytes, host::kRelaxed);
    return static_cast<std::uint32_t>(offset);
  }

  // Puts a leaf with the entries in the edge's place, followed by `next`.
  bool attach_leaf(SharedEdge& edge, std::span<const Entry<kWords>> entries, Edge next = {}) {
    const std::uint32_t offset = take(sizeof(OwnLeaf));
    if (offset == 0) return false;
    OwnLeaf& leaf = *new (memory_.base + offset) OwnLeaf;
    for (unsigned lane = 0; lane < entries.size(); ++lane) leaf.put(lane, entries[lane]);
    leaf.next.store(next);
    edge.store({offset + Edge::kLeaf, std::min(entries.front().score, next.bound)});
    return true;
  }

  bool add_to_cell(SharedEdge& edge, const Cell& cell) {
    const Edge seen = edge.load();
    if (seen.target == 0) return add_to_empty_cell(edge);
    OwnLeaf& head = memory_.leaf(seen.target);
    if (head.next.load().is_leaf() || &edge == &roots_.back()) return add_to_chain(seen);
    if (&head == last_leaf_ || put_in(head)) {
      last_leaf_ = &head;
      return true;
    }
    // The entries that the cell leaves behind will not be erased there, so no other cell may come to the
    // leaf.
    if (*open_leaf_ == seen.target) *open_leaf_ = 0;
    std::array<Entry<kWords>, kLeafLanes + 1> own{entry_};
    std::size_t count = 1;
    for (unsigned lane = 0; lane < kLeafLanes; ++lane) {
      own[count] = head.get(lane);
      count += own[count].touches(cell) ? 1 : 0;
    }
    const std::span entries = std::span(own).first(count);
    std::ranges::stable_sort(entries, {}, &Entry<kWords>::score);
    return count <= kLeafLanes ? attach_leaf(edge, entries) : split(edge, entries, cell);
  }

  bool add_to_empty_cell(SharedEdge& edge) {
    constexpr unsigned kLanesShared = 6;
    if (*open_leaf_ != 0 && put_in(memory_.leaf(*open_leaf_), kLanesShared)) {
      edge.store({*open_leaf_, entry_.score});
      return true;
    }
    const bool attached = attach_leaf(edge, {&entry_, 1});
    *open_leaf_ = edge.load().target;
    return attached;
  }

  // The entry goes in the leaf where searches for it start, or in one that edits have added directly after.
  bool add_to_chain(Edge head) {
    OwnLeaf& start = start_in_run(memory_.leaf(head.target));
    if (leaf_with_entry(head) != nullptr || put_in(start)) return true;
    const Edge next = start.next.load();
    const bool was_added =
        next.is_leaf() && (start.run_length == 1 || &memory_.leaf(next.target) != &start + 1);
    if (was_added) lower_bound(start.next);
    return (was_added && put_in(memory_.leaf(next.target))) || attach_leaf(start.next, {&entry_, 1}, next);
  }

  bool split(SharedEdge& edge, std::span<const Entry<kWords>> entries, const Cell& cell) {
    const TreePlan<kWords> plan = plan_subtree(entries, cell);
    std::uint64_t bytes = 0;
    plan.lay_out(entries, nullptr, bytes);
    std::uint64_t offset = take(bytes);
    if (offset != 0) edge.store(plan.lay_out(entries, memory_.base, offset));
    return offset != 0;
  }

  void erase_beyond(Edge edge) const {
    OwnLeaf* const leaf = leaf_with_entry(edge);
    if (leaf != nullptr) leaf->scores[lane_of_entry(*leaf)].store(kNoScore, host::kRelease);
  }

  void raise_bound(SharedEdge& edge, const Cell& cell) const {
    const Edge seen = edge.load();
    const OwnLeaf& head = memory_.leaf(seen.target);
    if (seen.bound != entry_.score || head.next.load().is_leaf()) return;
    Score bound = kNoScore;
    for (unsigned lane = 0; lane < kLeafLanes; ++lane) {
      if (head.score(lane) < bound && head.get(lane).touches(cell)) bound = head.score(lane);
    }
    edge.store({seen.target, bound});
  }

  Forest& forest_;
  const TreeMemory<kWords> memory_;
  Forest::Roots& roots_;
  const Entry<kWords>& entry_;
  const Outline<kWords> outline_;
  const Identity identity_;
  std::uint32_t* open_leaf_ = nullptr;  // of the tree that takes the entry
  const OwnLeaf* last_leaf_ = nullptr;  // known to have the entry; neighbouring cells often share it
  mutable std::uint64_t steps_ = 0;
};

}  // namespace

template <std::size_t kWords>
bool insert_entry(Forest& forest, const Entry<kWords>& entry, Identity identity) {
  if (forest.is_overworked()) return false;
  TreeEditor editor(forest, entry, identity);
  const bool fits = editor.insert();
  forest.charge(editor.steps());
  return fits;
}

template <std::size_t kWords>
void erase_entry(Forest& forest, const Entry<kWords>& entry, Identity identity) {
  if (forest.is_overworked()) return forest.has_strays.store(true, host::kRelaxed);
  TreeEditor editor(forest, entry, identity);
  editor.erase();
  forest.charge(editor.steps());
}

template bool insert_entry(Forest&, const Entry<kIpv4Words>&, Identity);
template bool insert_entry(Forest&, const Entry<kIpv6Words>&, Identity);
template void erase_entry(Forest&, const Entry<kIpv4Words>&, Identity);
template void erase_entry(Forest&, const Entry<kIpv6Words>&, Identity);

}  // namespace gracetree::classifier
