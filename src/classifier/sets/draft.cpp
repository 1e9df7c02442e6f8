#include "classifier/sets/draft.hpp"

#include "classifier/sets/leaves.hpp"
#include "cluster/protocol/invariant.hpp"

namespace gracetree::classifier::sets {
namespace {

using Span = std::span<const IpPrefix>;

// Each list is in order.
struct Changes {
  bool empty() const { return removed.empty() && added.empty(); }
  const Address& some_address() const { return (removed.empty() ? added : removed).front().address; }

  // Those for which `is_first` holds, and the others, which follow them.
  template <typename IsFirst>
  std::pair<Changes, Changes> split(IsFirst is_first) const {
    const auto count = [&](Span list) {
      return static_cast<std::size_t>(std::partition_point(list.begin(), list.end(), is_first) -
                                      list.begin());
    };
    const std::size_t removals = count(removed), additions = count(added);
    return {{removed.first(removals), added.first(additions)},
            {removed.subspan(removals), added.subspan(additions)}};
  }

  Span removed, added;
};

// An aligned run of a node's edges.
struct Run {
  Run lower() const { return {node, depth, first, width / 2}; }
  Run upper() const { return {node, depth, first + width / 2, width / 2}; }
  std::span<Edge> edges() const { return std::span(node.edges).subspan(first, width); }
  Edge target() const { return node.edges[first].target(); }
  // Whether one edge stands for all of it.
  bool is_whole() const {
    if (width == 1) return true;
    if (depth == 0 || edges().back().target() != target()) return false;
    return target() || std::ranges::none_of(edges(), [](Edge edge) { return static_cast<bool>(edge); });
  }
  void point_to(Edge block) const {
    for (Edge& edge : edges()) edge.bits = (edge.bits & Edge::kCovered) | block.bits;
  }

  Node& node;
  unsigned depth, first, width;
};

template <typename Leaf>
class TrieEditor {
 public:
  TrieEditor(Arena& arena, std::int64_t most_growth)
      : arena_(arena), store_(arena.store()), most_growth_(most_growth) {}

  // Gives a copy of the node with the changes made, or null if it would be empty. `old` may be null.
  Edge edit_node(Edge old, unsigned depth, Changes changes) {
    if (changes.empty()) return old;
    Node node = old ? store_.at<Node>(old) : Node{};
    if (old) arena_.drop(old);
    node.prefixes += static_cast<std::uint32_t>(changes.added.size() - changes.removed.size());
    Prefixes removed_below, added_below;
    const std::array own = node.own;
    changes = {take_own(node, depth, changes.removed, removed_below),
               take_own(node, depth, changes.added, added_below)};
    if (node.own != own) mark_covered(node);
    edit_run({node, depth, 0, Node::kEdges}, changes);
    return node.prefixes != 0 ? make(node) : Edge{};
  }

  Edge pack(Edge edge) {
    if (!edge.is_node()) return edge && arena_.must_move(edge) ? move(edge, store_.at<Leaf>(edge)) : edge;
    Node node = store_.at<Node>(edge);
    Edge from, to;
    for (Edge& child : node.edges) {
      if (std::exchange(from, child.target()) != child.target()) to = pack(from);
      child.bits = (child.bits & Edge::kCovered) | to.bits;
    }
    return arena_.must_move(edge) || node.edges != store_.at<Node>(edge).edges ? move(edge, node) : edge;
  }

 private:
  template <typename Block>
  Edge make(const Block& block) {
    if (arena_.growth() > most_growth_) throw RootDraft::TooLarge{};
    return arena_.make(block);
  }
  template <typename Block>
  Edge move(Edge old, const Block& block) {
    arena_.drop(old);
    return make(block);
  }

  // Flips the bits of the prefixes that end in this node, and gives the others, which may lie in `rest`.
  static Span take_own(Node& node, unsigned depth, Span prefixes, Prefixes& rest) {
    const auto is_own = [depth](const IpPrefix& prefix) { return prefix.length <= depth + 8; };
    if (std::ranges::none_of(prefixes, is_own)) return prefixes;
    for (const IpPrefix& prefix : prefixes) {
      if (!is_own(prefix)) {
        rest.push_back(prefix);
        continue;
      }
      const unsigned place = Node::place_of(byte_at(prefix.address, depth), prefix.length - depth);
      node.own[place / 64] ^= std::uint64_t{1} << place % 64;
    }
    return rest;
  }

  static void mark_covered(Node& node) {
    std::array<bool, 2 * Node::kEdges> covered{};
    for (unsigned place = 1; place < covered.size(); ++place)
      covered[place] = covered[place / 2] || node.owns(place);
    for (unsigned byte = 0; byte < Node::kEdges; ++byte)
      node.edges[byte].bits =
          node.edges[byte].target().bits | (covered[Node::kEdges + byte] ? Edge::kCovered : 0);
  }

  static auto halves(const Run& run, const Changes& changes) {
    return changes.split([depth = run.depth, middle = run.upper().first](const IpPrefix& prefix) {
      return byte_at(prefix.address, depth) < middle;
    });
  }

  void edit_run(const Run& run, const Changes& changes) {
    if (changes.empty()) return;
    if (!run.is_whole()) {
      const auto [lower, upper] = halves(run, changes);
      edit_run(run.lower(), lower);
      edit_run(run.upper(), upper);
      if (!changes.removed.empty() && run.depth != 0) join_halves(run, changes.some_address());
      return;
    }
    const Edge old = run.target();
    if (!old) return fill(run, changes.added);
    Prefixes before;
    before.reserve(kLeafLanes);
    if (!old.is_node()) {
      append_leaf(store_.at<Leaf>(old), changes.some_address(), before);
    } else if (const Node& child = store_.at<Node>(old);
               child.prefixes + changes.added.size() - changes.removed.size() > kLeafLanes) {
      return run.point_to(edit_node(old, run.depth + 8, changes));
    } else {
      append_node<Leaf>(store_, child, changes.some_address().first_bits(run.depth + 8), run.depth + 8,
                        before);
    }
    for_each_in_trie(store_, old, [this](Edge block) { arena_.drop(block); });
    std::erase_if(
        before, [&](const IpPrefix& prefix) { return std::ranges::binary_search(changes.removed, prefix); });
    Prefixes after(before.size() + changes.added.size());
    std::ranges::merge(before, changes.added, after.begin());
    fill(run, after);
  }

  // For a run whose old blocks have been dropped.
  void fill(const Run& run, Span prefixes) {
    if (prefixes.empty()) return run.point_to({});
    if (prefixes.size() <= kLeafLanes) {
      Leaf leaf{};
      for (std::size_t lane = 0; lane < kLeafLanes; ++lane)
        set_lane(leaf, lane, lane_of(prefixes[std::min(lane, prefixes.size() - 1)]));
      return run.point_to(make(leaf));
    }
    if (run.width == 1) return run.point_to(edit_node({}, run.depth + 8, {.added = prefixes}));
    const auto [lower, upper] = halves(run, {.added = prefixes});
    fill(run.lower(), lower.added);
    fill(run.upper(), upper.added);
  }

  void join_halves(const Run& run, const Address& path) {
    const Edge lower = run.lower().target(), upper = run.upper().target();
    if (lower.is_node() || upper.is_node() || !run.lower().is_whole() || !run.upper().is_whole()) return;
    if (!lower || !upper) return run.point_to(lower ? lower : upper);
    if (lanes_used(store_.at<Leaf>(lower)) + lanes_used(store_.at<Leaf>(upper)) > kLeafLanes) return;
    Prefixes both;
    for (const Edge half : {lower, upper}) {
      append_leaf(store_.at<Leaf>(half), path, both);
      arena_.drop(half);
    }
    fill(run, both);
  }

  Arena& arena_;
  const SetStore& store_;
  const std::int64_t most_growth_;
};

}  // namespace

RootDraft::RootDraft(Arena& arena) : arena_(arena), store_(arena.store()) {
  if (const Edge root = store_.root) root_ = store_.at<Root>(root);
}

RootDraft::~RootDraft() { arena_.abandon(); }

void RootDraft::edit(StoredSet& set, Span removed, Span added, std::int64_t most_growth) {
  const std::int64_t before = arena_.growth();
  const auto [ipv4, ipv6] =
      Changes{removed, added}.split([](const IpPrefix& prefix) { return prefix.family == Family::kIpv4; });
  set.tries[0] = TrieEditor<Ipv4Leaf>(arena_, most_growth).edit_node(set.tries[0], 0, ipv4);
  set.tries[1] = TrieEditor<Ipv6Leaf>(arena_, most_growth).edit_node(set.tries[1], 0, ipv6);
  set.prefixes[0] += ipv4.added.size() - ipv4.removed.size();
  set.prefixes[1] += ipv6.added.size() - ipv6.removed.size();
  set.bytes += static_cast<std::uint64_t>(arena_.growth() - before);
}

Edge RootDraft::replace_in_list(Edge head, std::uint64_t key, const StoredSet* set) {
  Edge rest;
  if (head) {
    StoredSet old = store_.at<StoredSet>(head);
    arena_.drop(head);
    if (old.key != key) {
      old.next = replace_in_list(old.next, key, set);
      return arena_.make(old);
    }
    rest = old.next;
    root_.bytes -= old.bytes;
    --root_.sets;
    root_.closed_sets -= old.closed_at != 0 ? 1 : 0;
  }
  if (set == nullptr) return rest;
  StoredSet next = *set;
  next.next = rest;
  root_.bytes += next.bytes;
  ++root_.sets;
  root_.closed_sets += next.closed_at != 0 ? 1 : 0;
  return arena_.make(next);
}

void RootDraft::put(const StoredSet& set) {
  Edge& bucket = root_.buckets[Root::bucket_of(set.key)];
  bucket = replace_in_list(bucket, set.key, &set);
}

void RootDraft::erase(const StoredSet& set) {
  const std::int64_t before = arena_.growth();
  for (const Edge trie : set.tries)
    for_each_in_trie(store_, trie, [this](Edge block) { arena_.drop(block); });
  protocol::ensure(std::cmp_equal(before - arena_.growth(), set.bytes),
                   "a set counts the bytes of its blocks");
  Edge& bucket = root_.buckets[Root::bucket_of(set.key)];
  bucket = replace_in_list(bucket, set.key, nullptr);
}

Edge RootDraft::pack_list(Edge head) {
  if (!head) return head;
  StoredSet set = store_.at<StoredSet>(head);
  arena_.drop(head);
  set.tries = {TrieEditor<Ipv4Leaf>(arena_, INT64_MAX).pack(set.tries[0]),
               TrieEditor<Ipv6Leaf>(arena_, INT64_MAX).pack(set.tries[1])};
  set.next = pack_list(set.next);
  return arena_.make(set);
}

void RootDraft::pack() {
  for (Edge& bucket : root_.buckets) bucket = pack_list(bucket);
}

void RootDraft::publish() {
  if (const Edge old = store_.root) arena_.drop(old);
  arena_.publish(arena_.make(root_));
}

}  // namespace gracetree::classifier::sets
