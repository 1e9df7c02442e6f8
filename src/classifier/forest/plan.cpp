// Trees are planned one after another, each from the entries that the last one deferred. A node's mask grows
// a bit at a time, for as long as that separates entries. An entry is deferred once it has been copied into
// too many cells. The last tree defers nothing, and stops cutting where copies would pass its allowance.
//
// journal/classifier-forest.md has the measurements behind the constants.
#include "classifier/forest/plan.hpp"

#include <cmath>
#include <numeric>

#include "classifier/forest/bit_choice.hpp"
#include "classifier/forest/forest.hpp"

namespace gracetree::classifier {
namespace {

constexpr unsigned kMostDepth = 5;
constexpr int kMostHalvings = 6;
constexpr unsigned kMoreHalvingsBelowRoot = 3;
constexpr std::size_t kPiecesOfLargeNode = 1 << 16;
constexpr std::size_t kPiecesWorthAPoll = 256;
constexpr unsigned kNeverDefer = UINT32_MAX / 2;

struct Limits {
  unsigned halvings;  // of an entry in the root, before it is deferred
  unsigned decay;     // see BitChoice
  double allowance;   // copies of each entry, on average

  bool defers() const { return halvings != kNeverDefer; }
};

template <std::size_t kWords>
class TreePlanner {
 public:
  TreePlanner(std::span<const Entry<kWords>> entries, Limits limits, const KeepGoing& keep_going)
      : entries_(entries), limits_(limits), keep_going_(keep_going), deferred_(entries.size()) {}

  // Leaves the deferred entries in `ids`. Nothing, with `ids` unchanged, if a tree that defers passes its
  // allowance or the work is ended.
  std::optional<TreePlan<kWords>> plan(std::vector<std::uint32_t>& ids, const Pattern<kWords>& cell = {}) {
    Pieces pieces;
    pieces.reserve(ids.size());
    for (const std::uint32_t id : ids)
      narrow(pieces.emplace_back(Piece<kWords>{entries_[id].fixed, id, 0}), cell.mask.back(),
             cell.value.back());
    if (limits_.defers())
      budget_ = static_cast<std::size_t>(limits_.allowance * static_cast<double>(ids.size()));
    plan_.root = grow(pieces, cell, 0, limits_.allowance);
    if (failed_) return std::nullopt;
    // An entry may have reached some tips before it was deferred.
    for (auto& vertex : plan_.vertices) {
      if (vertex.node.mask != Key<kWords>{}) continue;
      std::uint32_t* const first = plan_.lists.data() + vertex.first;
      vertex.count =
          std::remove_if(first, first + vertex.count, [this](auto id) { return deferred_[id]; }) - first;
    }
    std::erase_if(ids, [this](std::uint32_t id) { return !deferred_[id]; });
    return std::move(plan_);
  }

 private:
  using Pieces = std::vector<Piece<kWords>>;

  // A node in the making. Only cells with pieces are listed.
  struct Cut {
    struct Cell {
      std::uint32_t first, count;
      Key<kWords> value;
    };
    std::span<Piece<kWords>> pieces_of(const Cell& cell) {
      return std::span(pieces).subspan(cell.first, cell.count);
    }

    Key<kWords> mask;  // with the bits of the nodes above
    Pieces pieces;
    std::vector<Cell> cells;
  };

  bool narrow(Piece<kWords>& piece, std::uint64_t mask, std::uint64_t value) const {
    const std::optional<Pattern<1>> bits = entries_[piece.id].transport_within(mask, value);
    if (!bits) return false;
    piece.fixed.mask.back() = bits->mask[0];
    piece.fixed.value.back() = bits->value[0];
    return true;
  }

  // Returns the vertex.
  std::uint32_t grow(std::span<Piece<kWords>> pieces, const Pattern<kWords>& cell, unsigned depth,
                     double allowance) {
    pieces = {pieces.begin(), std::remove_if(pieces.begin(), pieces.end(),
                                             [this](const auto& piece) { return deferred_[piece.id]; })};
    if (failed_ || pieces.empty()) return 0;
    if (pieces.size() <= kLeafLanes || depth == kMostDepth) return add_tip(pieces);
    Cut& cut = cuts_[depth];
    cut.mask = cell.mask;
    cut.pieces.assign(pieces.begin(), pieces.end());
    cut.cells.assign(1, {0, static_cast<std::uint32_t>(pieces.size()), cell.value});
    choose_mask(cut, depth, allowance);
    if (cut.mask == cell.mask) return add_tip(pieces);

    Node<kWords> node;
    std::ranges::transform(cut.mask, cell.mask, node.mask.begin(), std::bit_xor{});
    const std::size_t first = plan_.lists.size();
    plan_.lists.resize(first + node.child_count());
    const std::uint32_t vertex = add_vertex(node, first);
    allowance *= static_cast<double>(pieces.size()) / static_cast<double>(cut.pieces.size() + 1);
    for (const auto& part : cut.cells) {
      const std::uint32_t child = grow(cut.pieces_of(part), {cut.mask, part.value}, depth + 1, allowance);
      plan_.lists[first + node.child_for(part.value)] = child;
    }
    return vertex;
  }

  void choose_mask(Cut& cut, unsigned depth, double allowance) {
    const std::size_t size = cut.pieces.size();
    Key<kWords> candidates{}, zeros{};
    for (const Piece<kWords>& piece : cut.pieces) {
      for (std::size_t word = 0; word < kWords; ++word) {
        candidates[word] |= piece.fixed.value[word];
        zeros[word] |= piece.fixed.mask[word] & ~piece.fixed.value[word];
      }
    }
    std::ranges::transform(candidates, zeros, candidates.begin(), std::bit_and{});
    candidates.back() |= UINT32_MAX;  // a cut may make ranges fix more bits of their ports
    const std::size_t most_pieces =
        limits_.defers() ? budget_ : static_cast<std::size_t>(allowance * static_cast<double>(size));
    // A wider node saves levels, but a large one must be sparing with the cache.
    const bool is_large = size > kPiecesOfLargeNode;
    float least_gain = 0;
    for (auto bits = std::bit_width(size) + (is_large || !limits_.defers() ? 0 : 2); bits > 0; --bits) {
      failed_ = size > kPiecesWorthAPoll && !keep_going_();
      const auto [bit, gain] = best_bit(cut, candidates);
      if (failed_ || gain <= least_gain) return;
      if (least_gain == 0) least_gain = gain * (is_large ? 0.1F : 0.02F);
      halve(cut, bit, limits_.halvings + (depth != 0 ? kMoreHalvingsBelowRoot : 0));
      if (halved_.pieces.size() > most_pieces) {
        failed_ = limits_.defers();
        return;
      }
      std::swap(cut, halved_);
    }
  }

  typename BitChoice<kWords>::Best best_bit(Cut& cut, const Key<kWords>& candidates) const {
    constexpr std::size_t kDraws = 256, kPiecesInDraw = 16;
    BitChoice<kWords> choice(candidates, limits_.decay);
    // A cell is drawn in proportion to its size.
    const std::size_t step = cut.pieces.size() <= kDraws * kPiecesInDraw ? 1 : cut.pieces.size() / kDraws;
    for (const auto& cell : cut.cells) {
      const std::size_t draws = (cell.first + cell.count) / step - cell.first / step;
      const auto sampled = std::min<std::size_t>({cell.count, draws * kPiecesInDraw, choice.kMostSampled});
      if (draws != 0) choice.add_cell(cut.pieces_of(cell), sampled, draws * step);
    }
    return choice.best();
  }

  // Makes `halved_` the cut with one more bit.
  void halve(Cut& cut, unsigned bit, unsigned most_halvings) {
    const unsigned word = bit / 64;
    const std::uint64_t flag = host::bit(bit);
    const bool of_port = word == kWords - 1 && flag >> kSignsShift == 0;
    halved_.mask = cut.mask;
    halved_.mask[word] |= flag;
    halved_.cells.clear();
    halved_.pieces.clear();
    halved_.pieces.reserve(cut.pieces.size() * 5 / 4);
    for (const auto& cell : cut.cells) {
      const std::span<Piece<kWords>> pieces = cut.pieces_of(cell);
      chosen_.resize(std::max(chosen_.size(), pieces.size()));
      for (const std::uint64_t side : {std::uint64_t{0}, flag}) {
        Key<kWords> value = cell.value;
        value[word] |= side;
        std::size_t count = 0;
        for (const Piece<kWords>& piece : pieces) {  // with no branch, since the bit is as random as can be
          chosen_[count] = &piece;
          count += ((piece.fixed.value[word] ^ side) & piece.fixed.mask[word] & flag) == 0 ? 1 : 0;
        }
        const auto first = static_cast<std::uint32_t>(halved_.pieces.size());
        for (const Piece<kWords>* source : std::span(chosen_).first(count)) {
          Piece<kWords>& piece = halved_.pieces.emplace_back(*source);
          if ((piece.fixed.mask[word] & flag) != 0) continue;
          const std::uint64_t mask = halved_.mask.back();
          const bool reaches = !deferred_[piece.id] && (!of_port || narrow(piece, mask, value.back()));
          const bool copied =
              reaches && (!of_port || entries_[piece.id].transport_within(mask, value.back() ^ flag));
          piece.halvings += copied ? 1 : 0;
          if (piece.halvings > most_halvings) deferred_[piece.id] = true;
          if (!reaches || deferred_[piece.id]) halved_.pieces.pop_back();
        }
        const auto end = static_cast<std::uint32_t>(halved_.pieces.size());
        if (end != first) halved_.cells.push_back({first, end - first, value});
      }
    }
  }

  // Pieces that are in no other cell overlap for good, and stay. Of the others, the best stay while they fit.
  std::uint32_t add_tip(std::span<const Piece<kWords>> pieces) {
    const std::size_t first = plan_.lists.size();
    auto room = std::ptrdiff_t{kLeafLanes} - std::ranges::count(pieces, 0U, &Piece<kWords>::halvings);
    for (const Piece<kWords>& piece : pieces) {
      room -= piece.halvings != 0 ? 1 : 0;
      if (piece.halvings != 0 && room < 0 && limits_.defers()) {
        deferred_[piece.id] = true;
      } else {
        plan_.lists.push_back(piece.id);
      }
    }
    copies_ += plan_.lists.size() - first;
    failed_ =
        failed_ || copies_ > budget_ || (plan_.vertices.size() % kPiecesWorthAPoll == 0 && !keep_going_());
    return add_vertex({}, first);
  }

  std::uint32_t add_vertex(const Node<kWords>& node, std::size_t first) {
    plan_.vertices.push_back(
        {node, static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(plan_.lists.size() - first)});
    return static_cast<std::uint32_t>(plan_.vertices.size() - 1);
  }

  const std::span<const Entry<kWords>> entries_;
  const Limits limits_;
  const KeepGoing& keep_going_;
  TreePlan<kWords> plan_;
  std::vector<bool> deferred_;
  std::size_t copies_ = 0, budget_ = SIZE_MAX;
  bool failed_ = false;

  // Scratch.
  std::array<Cut, kMostDepth> cuts_;  // by depth
  Cut halved_;
  std::vector<const Piece<kWords>*> chosen_;
};

std::vector<std::uint32_t> ids_below(std::size_t count) {
  std::vector<std::uint32_t> ids(count);
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

// The tree that defers the fewest of `left`, among a few that are tried. Nothing if the work was ended.
template <std::size_t kWords>
std::optional<TreePlan<kWords>> plan_next(std::span<const Entry<kWords>> entries,
                                          std::vector<std::uint32_t>& left, bool is_last,
                                          const KeepGoing& keep_going) {
  const auto all = static_cast<double>(entries.size()), count = static_cast<double>(left.size());
  const double allowance = std::max({40'000.0, all / 2, count * 5}) / count;
  const bool is_long = count > all / 4 && count > 20'000;
  std::optional<TreePlan<kWords>> best;
  std::vector<std::uint32_t> fewest;
  for (int halvings = std::min(std::ilogb(allowance) + 1, kMostHalvings);
       !is_last && !best && halvings >= 0 && keep_going(); --halvings) {
    for (unsigned decay = 2; decay >= (is_long ? 2 : 1) && !(best && fewest.empty()); --decay) {
      std::vector<std::uint32_t> deferred = left;
      auto plan = TreePlanner(entries, {static_cast<unsigned>(halvings), decay, allowance}, keep_going)
                      .plan(deferred);
      if (!plan || (best && deferred.size() >= fewest.size())) continue;
      best = std::move(plan);
      fewest = std::move(deferred);
    }
  }
  // Entries that nearly all overlap would need a tree for each few of them.
  if (!best || fewest.size() * 16 > left.size() * 15)
    return TreePlanner(entries, {kNeverDefer, 1, std::min(allowance, 64.0)}, keep_going).plan(left);
  left = std::move(fewest);
  return best;
}

}  // namespace

template <std::size_t kWords>
std::vector<TreePlan<kWords>> plan_trees(std::span<const Entry<kWords>> entries,
                                         const KeepGoing& keep_going) {
  constexpr unsigned kMostPlanned = kMostTrees - 4;  // edits may need the others
  std::vector<TreePlan<kWords>> plans;
  for (std::vector<std::uint32_t> left = ids_below(entries.size()); !left.empty();) {
    auto plan = plan_next(entries, left, plans.size() + 1 == kMostPlanned, keep_going);
    if (!plan) break;
    plans.push_back(std::move(*plan));
  }
  return plans;
}

template <std::size_t kWords>
TreePlan<kWords> plan_subtree(std::span<const Entry<kWords>> entries, const Pattern<kWords>& cell) {
  const KeepGoing always = [] { return true; };
  std::vector<std::uint32_t> ids = ids_below(entries.size());
  return TreePlanner(entries, {kNeverDefer, 1, 3}, always).plan(ids, cell).value();
}

template std::vector<TreePlan<kIpv4Words>> plan_trees(std::span<const Entry<kIpv4Words>>, const KeepGoing&);
template std::vector<TreePlan<kIpv6Words>> plan_trees(std::span<const Entry<kIpv6Words>>, const KeepGoing&);
template TreePlan<kIpv4Words> plan_subtree(std::span<const Entry<kIpv4Words>>, const Pattern<kIpv4Words>&);
template TreePlan<kIpv6Words> plan_subtree(std::span<const Entry<kIpv6Words>>, const Pattern<kIpv6Words>&);

}  // namespace gracetree::classifier
