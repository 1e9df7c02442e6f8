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
#include "classifier/forest/scratch.hpp"
#include "classifier/threads.hpp"

namespace gracetree::classifier {
namespace {

constexpr unsigned kMostDepth = 5;
constexpr int kMostHalvings = 6;
constexpr unsigned kMoreHalvingsBelowRoot = 3;
constexpr std::size_t kPiecesOfLargeNode = 1 << 16;
constexpr std::size_t kPiecesWorthAPoll = 256;
constexpr std::size_t kPiecesWorthAThread = 1 << 14;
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
    for (auto& vertex : plan_.vertices) {
      if (vertex.is_node()) continue;
      std::uint32_t* const first = plan_.lists.data() + vertex.first;
      vertex.count =
          std::remove_if(first, first + vertex.count, [this](auto id) { return deferred_[id]; }) - first;
    }
    std::erase_if(ids, [this](std::uint32_t id) { return !deferred_[id]; });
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

  // One thread's part in halving a cut. Its pieces and cells go to places of their own in the next cut.
  struct alignas(64) Share {
    std::span<const typename Cut::Cell> cells;
    std::size_t first_piece, end_piece, first_cell, end_cell;
    std::vector<std::uint32_t> deferred;
    std::vector<const Piece<kWords>*> chosen;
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
    const auto is_deferred = [this](const auto& piece) { return deferred_[piece.id]; };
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
    plan_.lists.resize(first + node.child_count());
    const std::uint32_t vertex = add_vertex(node, first);
    allowance *= static_cast<double>(pieces.size()) / static_cast<double>(cut.size + 1);
    for (const auto& part : cut.cells) {
      const std::uint32_t child = grow(cut.pieces_of(part), {cut.mask, part.value}, depth + 1, allowance);
      plan_.lists[first + node.child_for(part.value)] = child;
    }
    return vertex;
  }

  void choose_mask(Cut& cut, unsigned depth, double allowance) {
    const std::size_t size = cut.size;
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
      typename BitChoice<kWords>::Best best;
      vectorized([&] { best = best_bit(cut, candidates); });
      const auto [bit, gain] = best;
      if (failed_ || gain <= least_gain) return;
      if (least_gain == 0) least_gain = gain * (is_large ? 0.1F : 0.02F);
      halve(cut, bit, limits_.halvings + (depth != 0 ? kMoreHalvingsBelowRoot : 0));
      if (halved_.size > most_pieces) {
        failed_ = limits_.defers();
        return;
      }
      std::swap(cut, halved_);
    }
  }

  typename BitChoice<kWords>::Best best_bit(Cut& cut, const Key<kWords>& candidates) const {
    constexpr std::size_t kDraws = 256, kPiecesInDraw = 16, kCellsForDraw = 64;
    BitChoice<kWords> choice(candidates, limits_.decay);
    // A cell is drawn in proportion to its size.
    const std::size_t step = cut.size <= kDraws * kPiecesInDraw ? 1 : cut.size / kDraws;
    std::size_t undrawn = 0;
    // Of very many cells, each that is looked at stands for several. An even stride would fix a bit.
    const std::size_t stride = cut.cells.size() / (kDraws * kCellsForDraw) | 1;
    for (std::size_t number = 0; number < cut.cells.size(); number += stride) {
      const auto& cell = cut.cells[number];
      if ((undrawn += cell.count * stride) < step) continue;
      const std::size_t draws = undrawn / step;
      undrawn %= step;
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
    auto end = halved_.cells.begin();
    for (Share& share : shares) {
      halved_.size += share.end_piece - share.first_piece;
      const auto cells = std::span(halved_.cells).first(share.end_cell).subspan(share.first_cell);
      end = cells.data() == &*end ? end + cells.size() : std::copy(cells.begin(), cells.end(), end);
      for (const std::uint32_t id : share.deferred) deferred_[id] = true;
      share.deferred.clear();
    }
    halved_.cells.erase(end, halved_.cells.end());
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
      const std::size_t first = cell;
      share.first_piece = 2 * pieces;
      share.first_cell = 2 * first;
      if (part + 1 == parts) cell = cut.cells.size();
      for (; cell < cut.cells.size() && pieces + cut.cells[cell].count / 2 < cut.size * (part + 1) / parts;
           ++cell)
        pieces += cut.cells[cell].count;
      share.cells = std::span(cut.cells).first(cell).subspan(first);
    }
    return std::span(shares_).first(parts);
  }

  void halve_share(Cut& cut, Share& share, unsigned bit, unsigned most_halvings) {
    const unsigned word = bit / 64;
    const std::uint64_t flag = host::bit(bit), mask = halved_.mask.back();
    const bool of_port = word == kWords - 1 && flag >> kSignsShift == 0;
    Piece<kWords>* const out = halved_.pieces.data();
    auto end = static_cast<std::uint32_t>(share.first_piece);
    share.end_cell = share.first_cell;
    for (const auto& cell : share.cells) {
      const std::span<Piece<kWords>> pieces = cut.pieces_of(cell);
      share.chosen.resize(std::max(share.chosen.size(), pieces.size()));
      for (const std::uint64_t side : {std::uint64_t{0}, flag}) {
        Key<kWords> value = cell.value;
        value[word] |= side;
        std::size_t count = 0;
        for (const Piece<kWords>& piece : pieces) {  // with no branch, since the bit is as random as can be
          share.chosen[count] = &piece;
          count += ((piece.fixed.value[word] ^ side) & piece.fixed.mask[word] & flag) == 0 ? 1 : 0;
        }
        const std::uint32_t first = end;
        for (const Piece<kWords>* source : std::span(share.chosen).first(count)) {
          Piece<kWords>& piece = out[end++] = *source;
          if ((source->fixed.mask[word] & flag) != 0) continue;
          const bool reaches = !deferred_[piece.id] && (!of_port || narrow(piece, mask, value.back()));
          const bool copied =
              reaches && (!of_port || entries_[piece.id].transport_within(mask, value.back() ^ flag));
          piece.halvings += copied ? 1 : 0;
          if (piece.halvings > most_halvings) share.deferred.push_back(piece.id);
          if (!reaches || piece.halvings > most_halvings) --end;
        }
        if (end != first) halved_.cells[share.end_cell++] = {first, end - first, value};
      }
    }
    share.end_piece = end;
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
  const unsigned threads_;
  TreePlan<kWords> plan_;
  std::vector<bool> deferred_;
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
