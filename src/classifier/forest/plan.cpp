// Trees are planned one after another, each from the entries that the last one deferred. A node's mask grows
// a bit at a time, for as long as that separates entries. An entry is deferred once it has been copied into
// too many cells. The last tree defers nothing, and stops cutting where copies would pass its allowance.
//
// journal/classifier-forest.md has the measurements behind the constants.
#include "classifier/forest/plan.hpp"

#include <cmath>
#include <mutex>
#include <numeric>

#include "classifier/forest/bit_choice.hpp"
#include "classifier/forest/forest.hpp"
#include "classifier/forest/scratch.hpp"
#include "classifier/threads.hpp"
#include "cluster/protocol/invariant.hpp"

namespace gracetree::classifier {
namespace {

constexpr unsigned kMostDepth = 5;
constexpr int kMostHalvings = 6;
constexpr unsigned kMoreHalvingsBelowRoot = 3;
constexpr std::size_t kPiecesOfLargeNode = 1 << 16;
constexpr std::size_t kPiecesWorthAPoll = 256;
constexpr std::size_t kPiecesWorthAThread = 1 << 14;
constexpr std::size_t kPiecesWorthLimbs = 6000;
constexpr std::size_t kMostLimbs = 32;
constexpr unsigned kBothSides = 3;
constexpr unsigned kNeverDefer = UINT32_MAX / 2;

class IdSet {
 public:
  explicit IdSet(std::size_t ids) : words_(ids / 64 + 1) {}

  bool has(std::uint32_t id) const { return (words_[id / 64] & host::bit(id)) != 0; }
  void add(std::uint32_t id) { words_[id / 64] |= host::bit(id); }
  void operator|=(const IdSet& other) {
    std::ranges::transform(words_, other.words_, words_.begin(), std::bit_or{});
  }

 private:
  std::vector<std::uint64_t> words_;
};

struct Limits {
  unsigned halvings;  // of an entry in the root, before it is deferred
  unsigned decay;     // see BitChoice
  double allowance;   // copies of each entry, on average

  bool defers() const { return halvings != kNeverDefer; }
};

template <std::size_t kWords>
class TreePlanner {
 public:
  TreePlanner(std::span<const Entry<kWords>> entries, Limits limits, const KeepGoing& keep_going,
              unsigned threads)
      : entries_(entries),
        limits_(limits),
        keep_going_(keep_going),
        threads_(threads),
        deferred_(entries.size()) {}

  // Leaves the deferred entries in `ids`. Nothing, with `ids` unchanged, if a tree that defers passes its
  // allowance or the work is ended.
  std::optional<TreePlan<kWords>> plan(std::vector<std::uint32_t>& ids, const Pattern<kWords>& cell = {}) {
    Pieces& pieces = cuts_[0].pieces;
    make_room(pieces, 2 * ids.size());  // for the second halving
    pieces.resize(ids.size());
    in_parallel_runs(threads_, ids.size(), kPiecesWorthAThread, [&](std::size_t first, std::size_t end) {
      for (; first < end; ++first) {
        pieces[first] = {entries_[ids[first]].fixed, ids[first], 0};
        narrow(pieces[first], cell.mask.back(), cell.value.back());
      }
    });
    if (limits_.defers())
      budget_ = static_cast<std::size_t>(limits_.allowance * static_cast<double>(ids.size()));
    plan_.root = grow(pieces, cell, 0, limits_.allowance);
    if (failed_) return std::nullopt;
    // An entry may have reached some tips before it was deferred.
    const auto is_deferred = [this](std::uint32_t id) { return deferred_.has(id); };
    in_parallel_runs(
        threads_, plan_.vertices.size(), kPiecesWorthAThread, [&](std::size_t first, std::size_t end) {
          for (auto& vertex : std::span(plan_.vertices).first(end).subspan(first)) {
            if (vertex.is_node()) continue;
            const auto listed = std::span(plan_.lists).subspan(vertex.first, vertex.count);
            vertex.count = std::remove_if(listed.begin(), listed.end(), is_deferred) - listed.begin();
          }
        });
    protocol::ensure(has_placed(ids, cell), "a plan has each entry that it has not deferred");
    std::erase_if(ids, std::not_fn(is_deferred));
    return std::move(plan_);
  }

 private:
  using Pieces = Scratch<Piece<kWords>>;

  // A node in the making. Only cells with pieces are listed.
  struct Cut {
    struct Cell {
      std::uint32_t first, count;
      Key<kWords> value;
    };
    std::span<Piece<kWords>> pieces_of(const Cell& cell) {
      return std::span(pieces).subspan(cell.first, cell.count);
    }

    Key<kWords> mask;      // with the bits of the nodes above
    Pieces pieces;         // with gaps between the cells
    std::size_t size = 0;  // without them
    Scratch<Cell> cells;
  };

  // One thread's part in halving a cut. Its pieces and cells go to places of their own in the next cut, one
  // for each value of the bit.
  struct alignas(64) Share {
    struct Side {
      std::uint32_t first_piece, end_piece;
      typename Cut::Cell *first_cell, *end_cell;
    };
    std::span<const typename Cut::Cell> cells;
    std::array<Side, 2> sides;
    std::vector<std::uint32_t> deferred;
  };

  bool narrow(Piece<kWords>& piece, std::uint64_t mask, std::uint64_t value) const {
    const std::optional<Pattern<1>> bits = entries_[piece.id].transport_within(mask, value);
    if (!bits) return false;
    piece.fixed.mask.back() = bits->mask[0];
    piece.fixed.value.back() = bits->value[0];
    return true;
  }

  bool has_placed(std::span<const std::uint32_t> ids, const Pattern<kWords>& cell) const {
    IdSet placed = deferred_;
    for (const auto& vertex : plan_.vertices) {
      if (vertex.is_node()) continue;
      for (const std::uint32_t id : std::span(plan_.lists).subspan(vertex.first, vertex.count))
        placed.add(id);
    }
    return std::ranges::all_of(ids, [&](auto id) { return placed.has(id) || !entries_[id].touches(cell); });
  }

  // Returns the vertex.
  std::uint32_t grow(std::span<Piece<kWords>> pieces, const Pattern<kWords>& cell, unsigned depth,
                     double allowance) {
    const auto is_deferred = [this](const auto& piece) { return deferred_.has(piece.id); };
    if (depth != 0) pieces = {pieces.begin(), std::remove_if(pieces.begin(), pieces.end(), is_deferred)};
    if (failed_ || pieces.empty()) return 0;
    if (pieces.size() <= kLeafLanes || depth == kMostDepth) return add_tip(pieces);
    Cut& cut = cuts_[depth];
    cut.mask = cell.mask;
    if (depth != 0) cut.pieces.assign(pieces.begin(), pieces.end());  // the root's are in place
    cut.size = pieces.size();
    cut.cells.assign(1, {0, static_cast<std::uint32_t>(pieces.size()), cell.value});
    choose_mask(cut, depth, allowance);
    if (cut.mask == cell.mask) return add_tip(pieces);

    Node<kWords> node;
    std::ranges::transform(cut.mask, cell.mask, node.mask.begin(), std::bit_xor{});
    const std::size_t first = plan_.lists.size();
    plan_.lists.resize(first + node.child_count(), 0);
    const std::uint32_t vertex = add_vertex(node, first);
    allowance *= static_cast<double>(pieces.size()) / static_cast<double>(cut.size + 1);
    if (depth == 0 && pieces.size() > kPiecesWorthLimbs) {
      grow_limbs(cut, node, allowance);
      return vertex;
    }
    for (const auto& part : cut.cells) {
      const std::uint32_t child = grow(cut.pieces_of(part), {cut.mask, part.value}, depth + 1, allowance);
      plan_.lists[first + node.child_for(part.value)] = child;
    }
    return vertex;
  }

  // A limb has the root's cells that agree in the first bits chosen. Few entries leave those bits free, so a
  // limb loses little by not knowing what the others defer, and all can grow at once.
  struct Limb {
    std::vector<const typename Cut::Cell*> cells;
    std::vector<std::uint32_t> children;  // a vertex of `plan` for each cell
    TreePlan<kWords> plan;
    std::uint32_t vertex_shift = 0, list_shift = 0;  // from `plan` to the whole tree's
  };

  void grow_limbs(Cut& cut, const Node<kWords>& root, double allowance) {
    std::vector<Limb> limbs(limb_bits_.child_count());
    for (const auto& cell : cut.cells) limbs[limb_bits_.child_for(cell.value)].cells.push_back(&cell);
    const IdSet deferred_by_root = deferred_;
    std::mutex mutex;  // guards this planner
    share_jobs(threads_, limbs.size(), [&](std::size_t limb) {
      if (const std::lock_guard lock(mutex); failed_) return;
      TreePlanner planner(entries_, limits_, keep_going_, 1);
      planner.deferred_ = deferred_by_root;
      planner.budget_ = budget_;
      planner.grow_limb(cut, limbs[limb], allowance);
      const std::lock_guard lock(mutex);
      deferred_ |= planner.deferred_;
      copies_ += planner.copies_;
      failed_ = failed_ || planner.failed_ || copies_ > budget_;
    });
    if (failed_) return;
    std::size_t vertices = plan_.vertices.size(), listed = plan_.lists.size();
    for (Limb& limb : limbs) {
      limb.vertex_shift = std::exchange(vertices, vertices + limb.plan.vertices.size());
      limb.list_shift = std::exchange(listed, listed + limb.plan.lists.size());
    }
    plan_.vertices.resize(vertices);
    plan_.lists.resize(listed);
    share_jobs(threads_, limbs.size(), [&](std::size_t limb) { graft(limbs[limb], root); });
  }

  void grow_limb(Cut& cut, Limb& limb, double allowance) {
    constexpr std::size_t kCellsAhead = 8;
    for (std::size_t i = 0; i < limb.cells.size(); ++i) {
      if (i + 2 * kCellsAhead < limb.cells.size()) {
        prefetch_line(limb.cells[i + 2 * kCellsAhead]);
        prefetch_line(&cut.pieces_of(*limb.cells[i + kCellsAhead]).front());
        prefetch_line(&cut.pieces_of(*limb.cells[i + kCellsAhead]).back().halvings);
      }
      limb.children.push_back(
          grow(cut.pieces_of(*limb.cells[i]), {cut.mask, limb.cells[i]->value}, 1, allowance));
    }
    limb.plan = std::move(plan_);
  }

  // The root's children are listed first.
  void graft(const Limb& limb, const Node<kWords>& root) {
    const auto renumber = [&](std::uint32_t vertex) { return vertex != 0 ? vertex + limb.vertex_shift : 0; };
    std::ranges::copy(limb.plan.lists, plan_.lists.begin() + limb.list_shift);
    auto* out = &plan_.vertices[limb.vertex_shift];
    for (auto vertex : limb.plan.vertices) {
      vertex.first += limb.list_shift;
      const auto listed = std::span(plan_.lists).subspan(vertex.first, vertex.count);
      if (vertex.is_node()) std::ranges::transform(listed, listed.begin(), renumber);
      *out++ = vertex;
    }
    for (std::size_t i = 0; i < limb.cells.size(); ++i)
      plan_.lists[root.child_for(limb.cells[i]->value)] = renumber(limb.children[i]);
  }

  void choose_mask(Cut& cut, unsigned depth, double allowance) {
    const std::size_t size = cut.size;
    const std::size_t most_pieces =
        limits_.defers() ? budget_ : static_cast<std::size_t>(allowance * static_cast<double>(size));
    // A wider node saves levels, but a large one must be sparing with the cache.
    const bool is_large = size > kPiecesOfLargeNode;
    float least_gain = 0;
    for (auto bits = std::bit_width(size) + (is_large || !limits_.defers() ? 0 : 2); bits > 0; --bits) {
      failed_ = size > kPiecesWorthAPoll && !keep_going_();
      typename BitChoice<kWords>::Best best;
      vectorized([&] { best = best_bit(cut); });
      const auto [bit, gain] = best;
      if (failed_ || gain <= least_gain) return;
      if (least_gain == 0) least_gain = gain * (is_large ? 0.1F : 0.02F);
      halve(cut, bit, limits_.halvings + (depth != 0 ? kMoreHalvingsBelowRoot : 0));
      if (halved_.size > most_pieces) {
        failed_ = limits_.defers();
        return;
      }
      std::swap(cut, halved_);
      if (depth == 0 && limb_bits_.child_count() < kMostLimbs) limb_bits_.mask[bit / 64] |= host::bit(bit);
    }
  }

  typename BitChoice<kWords>::Best best_bit(Cut& cut) const {
    constexpr std::size_t kDraws = 256, kPiecesInDraw = 16, kCellsForDraw = 64, kMostUnsampled = 1 << 14;
    BitChoice<kWords> choice(limits_.decay);
    // A cell is drawn in proportion to its size.
    const std::size_t step = cut.size <= kMostUnsampled ? 1 : cut.size / kDraws;
    // Each step has one draw, at a random place. Evenly spaced draws would all agree in the first bits
    // chosen.
    const auto place_of = [step](std::size_t draw) {
      return draw * step + multiply_high(static_cast<std::uint32_t>(mix(draw)), step);
    };
    std::size_t passed = 0, drawn = 0, next_place = place_of(0);
    // Of very many cells, each that is looked at stands for several. An even stride would fix a bit.
    const std::size_t stride = cut.cells.size() / (kDraws * kCellsForDraw) | 1;
    for (std::size_t number = 0; number < cut.cells.size(); number += stride) {
      const auto& cell = cut.cells[number];
      if ((passed += cell.count * stride) <= next_place) continue;
      std::size_t draws = cell.count;
      if (step != 1) {
        for (draws = 0; next_place < passed; ++draws) next_place = place_of(++drawn);
      }
      const auto sampled = std::min<std::size_t>({cell.count, draws * kPiecesInDraw, choice.kMostSampled});
      choice.add_cell(cut.pieces_of(cell), sampled, draws * step);
    }
    return choice.best();
  }

  // Makes `halved_` the cut with one more bit. Entries count as deferred only afterwards, so that the result
  // does not depend on the shares.
  void halve(Cut& cut, unsigned bit, unsigned most_halvings) {
    halved_.mask = cut.mask;
    halved_.mask[bit / 64] |= host::bit(bit);
    make_room(halved_.pieces, 2 * cut.size);
    make_room(halved_.cells, 2 * cut.cells.size());
    const std::span<Share> shares = share_out(cut);
    in_parallel(shares.size(), {},
                [&](unsigned part) { halve_share(cut, shares[part], bit, most_halvings); });
    halved_.size = 0;
    auto* end = halved_.cells.data();
    for (const unsigned value : {0, 1}) {
      for (const Share& share : shares) {
        const auto& side = share.sides[value];
        halved_.size += side.end_piece - side.first_piece;
        end = side.first_cell == end ? side.end_cell : std::copy(side.first_cell, side.end_cell, end);
      }
    }
    for (Share& share : shares) {
      for (const std::uint32_t id : share.deferred) deferred_.add(id);
      share.deferred.clear();
    }
    halved_.cells.resize(end - halved_.cells.data());
  }

  // Keeps none of the items. A cut grows with each bit, so this leaves room for that.
  template <typename Item>
  static void make_room(Scratch<Item>& items, std::size_t count) {
    items.clear();
    if (count > items.capacity()) items.reserve(2 * count);
    items.resize(count);
  }

  std::span<Share> share_out(const Cut& cut) {
    const unsigned parts = threads_for(threads_, std::min(cut.cells.size(), cut.size / kPiecesWorthAThread));
    shares_.resize(std::max<std::size_t>(shares_.size(), parts));
    std::size_t cell = 0, pieces = 0;
    for (unsigned part = 0; part < parts; ++part) {
      Share& share = shares_[part];
      const std::size_t first = cell, first_piece = pieces;
      if (part + 1 == parts) std::tie(cell, pieces) = std::pair(cut.cells.size(), cut.size);
      for (; cell < cut.cells.size() && pieces + cut.cells[cell].count / 2 < cut.size * (part + 1) / parts;
           ++cell)
        pieces += cut.cells[cell].count;
      share.cells = std::span(cut.cells).first(cell).subspan(first);
      for (const unsigned value : {0, 1}) {
        const auto place = static_cast<std::uint32_t>(value * cut.size + first_piece);
        auto* const cells = halved_.cells.data() + value * cut.cells.size() + first;
        share.sides[value] = {place, place, cells, cells};
      }
    }
    return std::span(shares_).first(parts);
  }

  void halve_share(Cut& cut, Share& share, unsigned bit, unsigned most_halvings) {
    const unsigned word = bit / 64;
    const std::uint64_t flag = host::bit(bit);
    Piece<kWords>* const out = halved_.pieces.data();
    auto [zeros, ones] = share.sides;
    Key<kWords> set{};
    set[word] = flag;
    for (const auto& cell : share.cells) {
      const std::uint32_t first_zero = zeros.end_piece, first_one = ones.end_piece;
      for (const Piece<kWords>& piece : cut.pieces_of(cell)) {
        // With no branch on the bit, which is as random as can be.
        Piece<kWords>&zero = out[zeros.end_piece], &one = out[ones.end_piece];
        zero = piece;
        one = piece;
        const unsigned reached = (piece.fixed.mask[word] & flag) != 0
                                     ? 1 + (piece.fixed.value[word] >> bit % 64 & 1)
                                     : copy_free(zero, one, cell.value.back(), bit, most_halvings, share);
        zeros.end_piece += reached & 1;
        ones.end_piece += reached >> 1;
      }
      *zeros.end_cell = {first_zero, zeros.end_piece - first_zero, cell.value};
      *ones.end_cell = {first_one, ones.end_piece - first_one};
      std::ranges::transform(cell.value, set, ones.end_cell->value.begin(), std::bit_or{});
      zeros.end_cell += zeros.end_piece != first_zero ? 1 : 0;
      ones.end_cell += ones.end_piece != first_one ? 1 : 0;
    }
    share.sides = {zeros, ones};
  }

  // Finishes the two copies of a piece that does not fix the bit. Bit n of the result says whether the side
  // with the value n keeps its copy.
  unsigned copy_free(Piece<kWords>& zero, Piece<kWords>& one, std::uint64_t transport, unsigned bit,
                     unsigned most_halvings, Share& share) const {
    if (deferred_.has(zero.id)) return 0;
    if (bit / 64 == kWords - 1 && bit % 64 < kSignsShift) {
      const unsigned reached = (narrow(zero, halved_.mask.back(), transport) ? 1 : 0) |
                               (narrow(one, halved_.mask.back(), transport | host::bit(bit)) ? 2 : 0);
      if (reached != kBothSides) return reached;
    }
    one.halvings = ++zero.halvings;
    if (zero.halvings <= most_halvings) return kBothSides;
    share.deferred.push_back(zero.id);
    return 0;
  }

  // Pieces that are in no other cell overlap for good, and stay. Of the others, the best stay while they fit.
  std::uint32_t add_tip(std::span<const Piece<kWords>> pieces) {
    const std::size_t first = plan_.lists.size();
    auto room = std::ptrdiff_t{kLeafLanes} - std::ranges::count(pieces, 0U, &Piece<kWords>::halvings);
    for (const Piece<kWords>& piece : pieces) {
      room -= piece.halvings != 0 ? 1 : 0;
      if (piece.halvings != 0 && room < 0 && limits_.defers()) {
        deferred_.add(piece.id);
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
  const unsigned threads_;
  TreePlan<kWords> plan_;
  IdSet deferred_;
  Node<kWords> limb_bits_{};
  std::size_t copies_ = 0, budget_ = SIZE_MAX;
  bool failed_ = false;

  // Scratch.
  std::array<Cut, kMostDepth> cuts_;  // by depth
  Cut halved_;
  std::vector<Share> shares_;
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
                                          const KeepGoing& keep_going, unsigned threads) {
  const auto all = static_cast<double>(entries.size()), count = static_cast<double>(left.size());
  const double allowance = std::max({40'000.0, all / 2, count * 5}) / count;
  const bool is_long = count > all / 4 && count > 20'000;
  std::optional<TreePlan<kWords>> best;
  std::vector<std::uint32_t> fewest;
  for (int halvings = std::min(std::ilogb(allowance) + 1, kMostHalvings);
       !is_last && !best && halvings >= 0 && keep_going(); --halvings) {
    const auto try_decay = [&, halvings](unsigned decay) {
      std::vector<std::uint32_t> deferred = left;
      auto plan =
          TreePlanner(entries, {static_cast<unsigned>(halvings), decay, allowance}, keep_going, threads)
              .plan(deferred);
      return std::pair(std::move(plan), std::move(deferred));
    };
    // With no thread of its own, the second try runs only if it is needed.
    Task<decltype(try_decay(1))> second(
        {}, [&] { return try_decay(1); }, !is_long && threads > 1 && count > 500);
    std::tie(best, fewest) = try_decay(2);
    if (is_long || (best && fewest.empty())) continue;
    if (auto [plan, deferred] = second.get(); plan && (!best || deferred.size() < fewest.size())) {
      best = std::move(plan);
      fewest = std::move(deferred);
    }
  }
  // Entries that nearly all overlap would need a tree for each few of them.
  if (!best || fewest.size() * 16 > left.size() * 15)
    return TreePlanner(entries, {kNeverDefer, 1, std::min(allowance, 64.0)}, keep_going, threads).plan(left);
  left = std::move(fewest);
  return best;
}

}  // namespace

template <std::size_t kWords>
std::vector<TreePlan<kWords>> plan_trees(std::span<const Entry<kWords>> entries, const KeepGoing& keep_going,
                                         unsigned threads) {
  constexpr unsigned kMostPlanned = kMostTrees - 4;  // edits may need the others
  std::vector<TreePlan<kWords>> plans;
  for (std::vector<std::uint32_t> left = ids_below(entries.size()); !left.empty();) {
    protocol::ensure(plans.size() < kMostPlanned, "a forest's last tree defers nothing");
    auto plan = plan_next(entries, left, plans.size() + 1 == kMostPlanned, keep_going, threads);
    if (!plan) break;
    plan->find_boughs(threads);
    plans.push_back(std::move(*plan));
  }
  return plans;
}

template <std::size_t kWords>
TreePlan<kWords> plan_subtree(std::span<const Entry<kWords>> entries, const Pattern<kWords>& cell) {
  const KeepGoing always = [] { return true; };
  std::vector<std::uint32_t> ids = ids_below(entries.size());
  return TreePlanner(entries, {kNeverDefer, 1, 3}, always, 1).plan(ids, cell).value();
}

template std::vector<TreePlan<kIpv4Words>> plan_trees(std::span<const Entry<kIpv4Words>>, const KeepGoing&,
                                                      unsigned);
template std::vector<TreePlan<kIpv6Words>> plan_trees(std::span<const Entry<kIpv6Words>>, const KeepGoing&,
                                                      unsigned);
template TreePlan<kIpv4Words> plan_subtree(std::span<const Entry<kIpv4Words>>, const Pattern<kIpv4Words>&);
template TreePlan<kIpv6Words> plan_subtree(std::span<const Entry<kIpv6Words>>, const Pattern<kIpv6Words>&);

}  // namespace gracetree::classifier
