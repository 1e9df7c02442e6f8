// Builds the trees one after another, each from the rules that the last one deferred. A rule is deferred
// where it would be copied into too many children, or where a leaf is full. It may stay in that tree's other
// leaves, which does no harm. Each node takes the run of bits that is expected to defer the fewest rules.
#include <cmath>
#include <map>
#include <numeric>

#include "forest.hpp"

namespace gracetree::classifier::static_forest {
namespace {

using RuleId = std::uint16_t;          // its score less 1
using RuleList = std::vector<RuleId>;  // in ascending order

// These were tuned on six ClassBench sets; see journal/classifier-forest.md.
constexpr unsigned kLongestRootRun = 12;
constexpr unsigned kLongestRun = 8;
constexpr unsigned kStep = 2;         // between the runs that are tried, in bits
constexpr unsigned kMostCopies = 16;  // of a rule that counts as narrow
constexpr double kRisk = 0.1;  // that a child defers one of its excess rules, for each doubling of its size
// A cut copies its wide rules if it has no more than this, and otherwise defers them.
constexpr unsigned wide_rules_kept(unsigned levels_below) { return levels_below == 0 ? 6 : 24; }

// About a second. The largest public set needs a fiftieth of it.
constexpr std::uint64_t kMostWork = 400'000'000;

struct Field {
  unsigned offset;  // in a packet
  unsigned bits;
};
constexpr std::array<Field, 5> kFields = {{{0, 32}, {32, 32}, {64, 16}, {80, 16}, {96, 8}}};

struct Interval {
  std::uint32_t low, high;
};
using Box = std::array<Interval, kFields.size()>;

Box box_of(const Match& match) {
  const Packet low = match.first_packet(), high = match.last_packet();
  return {{{low.source, high.source},
           {low.destination, high.destination},
           {low.source_port, high.source_port},
           {low.destination_port, high.destination_port},
           {low.protocol, high.protocol}}};
}

// The children that a rule belongs in. They wrap round.
struct Spread {
  std::uint32_t first, count;
};

struct Cut {
  unsigned field = 0, shift = 0, length = 0;

  std::uint32_t children() const { return 1U << length; }
  Spread spread(const Box& box) const {
    const std::uint32_t low = box[field].low >> shift, high = box[field].high >> shift;
    return {low & (children() - 1), std::min(high - low, children() - 1) + 1};
  }
  bool is_wide(Spread spread) const { return spread.count > std::min(kMostCopies, children() / 2); }
};

class ForestBuilder {
 public:
  explicit ForestBuilder(std::span<const PlacedRule> rules) : rules_(rules), deferred_(rules.size()) {
    for (const PlacedRule& rule : rules) boxes_.push_back(box_of(rule.key.match));
  }

  std::optional<ForestDraft> build() {
    ForestDraft draft;
    Forest& forest = draft.forest;
    RuleList left(rules_.size());
    std::iota(left.begin(), left.end(), 0);
    while (!left.empty()) {
      if (forest.tree_count == Forest::kMostTrees) return std::nullopt;
      deferred_.assign(rules_.size(), false);
      subtrees_.clear();
      depth_ = 0;
      const Node root = node_for(left, Forest::kMostDepth);
      forest.trees[forest.tree_count++] = {root, depth_};
      std::erase_if(left, [this](RuleId rule) { return !deferred_[rule]; });
      if (too_costly()) return std::nullopt;
    }
    forest.leaf_count = static_cast<std::uint32_t>(leaves_.size());
    for (const RuleList& list : leaves_) {
      Leaf& leaf = draft.leaves.emplace_back();
      for (unsigned lane = 0; lane < list.size(); ++lane)
        leaf.put(lane, rules_[list[lane]].key.match, list[lane] + 1);
      draft.nodes.emplace_back(draft.nodes.size(), 0, 0);
    }
    const auto final = [&](Node node) { return node.is_leaf() ? node : node.moved_by(forest.leaf_count); };
    for (const Node node : inner_) draft.nodes.push_back(final(node));
    for (Forest::Tree& tree : forest.trees) tree.root = final(tree.root);
    forest.node_count = static_cast<std::uint32_t>(draft.nodes.size());
    return draft;
  }

 private:
  bool too_costly() const {
    return work_ > kMostWork ||
           leaves_.size() * sizeof(Leaf) + inner_.size() * sizeof(Node) > Forest::kMostBytes;
  }

  Node node_for(RuleList list, unsigned levels) {
    if (too_costly()) return {};
    if (list.size() > Leaf::kRules) std::erase_if(list, [this](RuleId rule) { return deferred_[rule]; });
    if (list.size() <= Leaf::kRules || levels == 0) return leaf_for(list);
    const auto [known, is_new] = subtrees_.try_emplace({levels, list});
    if (!is_new) return known->second;
    const std::optional<Cut> cut = best_cut(list, levels);
    if (!cut) return known->second = leaf_for(list);
    depth_ = std::max(depth_, Forest::kMostDepth + 1 - levels);

    std::vector<RuleList> lists(cut->children());
    unsigned wide = 0;
    for (const RuleId rule : list) wide += cut->is_wide(cut->spread(boxes_[rule])) ? 1 : 0;
    for (const RuleId rule : list) {
      const Spread spread = cut->spread(boxes_[rule]);
      if (wide > wide_rules_kept(levels - 1) && cut->is_wide(spread)) {
        deferred_[rule] = true;
        continue;
      }
      for (std::uint32_t i = 0; i < spread.count; ++i)
        lists[(spread.first + i) % cut->children()].push_back(rule);
    }
    const auto first = static_cast<std::uint32_t>(inner_.size());
    inner_.resize(first + cut->children());
    for (std::uint32_t child = 0; child < cut->children(); ++child) {
      const bool repeats = child > 0 && lists[child] == lists[child - 1];
      const Node node = repeats ? inner_[first + child - 1] : node_for(lists[child], levels - 1);
      inner_[first + child] = node;
    }
    return known->second = Node{first, kFields[cut->field].offset + cut->shift, cut->length};
  }

  // Neighbours share a leaf while their rules fit in it.
  Node leaf_for(RuleList list) {
    if (list.size() > Leaf::kRules) {
      std::ranges::stable_sort(list, std::greater{},
                               [this](RuleId rule) { return Tuple::of(rules_[rule].key.match).bits(); });
      for (const RuleId rule : std::span(list).subspan(Leaf::kRules)) deferred_[rule] = true;
      list.resize(Leaf::kRules);
      std::ranges::sort(list);
    }
    constexpr std::size_t kLeavesTried = 4;
    for (std::size_t leaf = leaves_.size(); leaf-- > 0 && leaves_.size() - leaf <= kLeavesTried;) {
      both_.clear();
      std::ranges::set_union(leaves_[leaf], list, std::back_inserter(both_));
      if (both_.size() > Leaf::kRules) continue;
      leaves_[leaf] = both_;
      return {static_cast<std::uint32_t>(leaf), 0, 0};
    }
    leaves_.push_back(std::move(list));
    return {static_cast<std::uint32_t>(leaves_.size() - 1), 0, 0};
  }

  // Nothing if no cut is better than a leaf.
  std::optional<Cut> best_cut(const RuleList& list, unsigned levels) {
    const unsigned longest = std::min<unsigned>(std::bit_width(list.size()) + 1,
                                                levels == Forest::kMostDepth ? kLongestRootRun : kLongestRun);
    std::optional<Cut> best;
    double least = static_cast<double>(list.size() - Leaf::kRules);
    for (unsigned field = 0; field < kFields.size() && least > 0; ++field) {
      for (unsigned end = kFields[field].bits; end >= kStep && least > 0; end -= kStep) {
        const unsigned length = std::min(longest, end);
        const Cut cut{field, end - length, length};
        const double cost = deferrals(list, cut, levels - 1, least);
        if (cost < least) best = cut, least = cost;
      }
    }
    return best;
  }

  // How many rules the cut defers, or is expected to in its children. It may stop counting at `enough`.
  double deferrals(const RuleList& list, const Cut& cut, unsigned levels_below, double enough) {
    work_ += list.size() + cut.children();
    steps_.assign(cut.children() + 1, 0);
    unsigned wide = 0;
    for (const RuleId rule : list) {
      const Spread spread = cut.spread(boxes_[rule]);
      if (cut.is_wide(spread)) {
        ++wide;
        continue;
      }
      const std::uint32_t end = spread.first + spread.count;
      ++steps_[spread.first];
      if (end > cut.children()) ++steps_[0];
      --steps_[end > cut.children() ? end - cut.children() : end];
    }
    const unsigned kept = wide <= wide_rules_kept(levels_below) ? wide : 0;
    double cost = wide - kept;
    int size = static_cast<int>(kept);
    for (std::uint32_t child = 0; child < cut.children() && cost < enough; ++child) {
      size += steps_[child];
      if (size <= static_cast<int>(Leaf::kRules)) continue;
      const double excess = size - static_cast<int>(Leaf::kRules);
      cost +=
          levels_below == 0 ? excess : excess * std::min(1.0, kRisk / levels_below * std::log2(size / 2.0));
    }
    return cost;
  }

  const std::span<const PlacedRule> rules_;
  std::vector<Box> boxes_;
  std::vector<RuleList> leaves_;
  std::vector<Node> inner_;  // their children's places do not yet count the leaves

  std::uint64_t work_ = 0;

  // Of the tree in hand.
  std::vector<bool> deferred_;
  std::map<std::pair<unsigned, RuleList>, Node> subtrees_;
  unsigned depth_ = 0;

  // Scratch.
  std::vector<int> steps_;  // from each child's size to the next one's
  RuleList both_;
};

}  // namespace

std::optional<ForestDraft> build_forest(std::vector<PlacedRule> rules) {
  if (rules.size() > Forest::kMostRules) return std::nullopt;
  std::ranges::sort(rules, [](const PlacedRule& a, const PlacedRule& b) { return precedes(b.key, a.key); });
  std::optional<ForestDraft> draft = ForestBuilder(rules).build();
  if (!draft) return draft;
  draft->forest.rules = static_cast<std::uint32_t>(rules.size());
  draft->positions.emplace_back();
  for (const PlacedRule& rule : rules) draft->positions.push_back(rule.position);
  return draft;
}

}  // namespace gracetree::classifier::static_forest
