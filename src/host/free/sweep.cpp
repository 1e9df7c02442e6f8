#include "host/free/sweep.hpp"

#include "host/pin/pin_view.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint32_t kBatch =
    Pins::kMostAsked;  // blocks whose states are read before one check of their span

class Sweep {
 public:
  Sweep(Tracker& tracker, Structure structure)
      : tracker_(tracker),
        heap_(tracker.heap),
        structure_(structure),
        pool_(Structures::pool_of(structure)),
        shared_spans_(tracker.structures.shared_spans(structure)) {}

  // True if nothing of the structure is left.
  bool run(const std::function<bool()>& go_on) {
    if (actor_in_the_way() || single_frees_queued() || single_frees_claimed(go_on)) return false;
    step("sweep.begun");
    if (tracker_.pins.any()) pins_.renew();
    bool clean = true;
    for (const std::uint32_t span : heap_.spans()) {
      const Format format = heap_.format(span);
      if (!may_have_blocks(span, format)) continue;
      if (!go_on()) return false;
      clean = sweep_span(span, format) && clean;
    }
    step("sweep.ending");
    if (clean) tracker_.structures.vacate(structure_);
    return clean;
  }

 private:
  bool may_have_blocks(std::uint32_t span, Format format) const {
    return format.in(pool_) || (format.in(Pool::shared) && (shared_spans_ & bit(span)) != 0);
  }
  // For a block that is not free.
  bool owns(Format format, BlockState state) const {
    return format.in(pool_) || (format.in(Pool::shared) && static_cast<Pool>(state.owner()) == pool_);
  }

  // A builder, or a dead writer whose swap may yet retire one of the blocks.
  bool actor_in_the_way() const {
    bool found = false;
    for_each_in_bitmap(tracker_.segment.holdings.writers, [&](std::size_t index) {
      const auto id = static_cast<ActorId>(index);
      const Life life = tracker_.roster.life(id);
      if (life.phase() == Life::Phase::vacant || !tracker_.roster.is_processor(id)) return;
      found = found || tracker_.structures.has_builder({id, life}, structure_) ||
              (life.phase() == Life::Phase::dead && tracker_.roster.actor(id).intent_word.load() != 0);
    });
    return found;
  }

  // True too if one may have moved past the search, to or from a queue of parked frees.
  bool single_frees_queued() const {
    const auto moves = [&] {
      return tracker_.pins.header() != nullptr ? tracker_.pins.moves_in(pool_).load() : 0;
    };
    const std::uint64_t moves_before = moves();
    for (const Queue& queue : tracker_.queues.in_use()) {
      const std::uint64_t tail = queue.tail.load();
      for (std::uint64_t position = queue.head.load(); position < tail; ++position) {
        const std::optional<Entry> entry = Queues::peek(queue, position);
        if (!entry) continue;
        const BlockId block = entry->claim().block;
        if (owns(heap_.format(block.span()), entry->state) && heap_.state(block) == entry->state) return true;
      }
    }
    return moves() != moves_before;
  }

  // A handler may follow its block's pointers, also when it is run again after its claimant's death. True too
  // if the look was cut short.
  bool single_frees_claimed(const std::function<bool()>& go_on) const {
    for (const std::uint32_t span : heap_.spans()) {
      const Format format = heap_.format(span);
      if (!may_have_blocks(span, format)) continue;
      if (!go_on()) return true;
      for (std::uint32_t index = 0; index < kClasses[format.size_class()].blocks; ++index) {
        const BlockState state = heap_.state({span, index});
        if (state.use() == Use::freeing && owns(format, state)) return true;
      }
    }
    return false;
  }

  // False if a draft, a claimed free or a pinned block is left in the span. Blocks that are set apart take
  // the span with them out of the pool, so that the structure ends whether or not they are ever freed.
  bool sweep_span(std::uint32_t span, Format format) {
    const std::uint32_t blocks = kClasses[format.size_class()].blocks;
    bool clean = true;
    bool any_set_apart = false;
    bool any_live = false;
    for (std::uint32_t first = 0; first < blocks; first += kBatch) {
      std::array<BlockVersion, kBatch> live;
      std::size_t count = 0;
      for (std::uint32_t index = first; index < std::min(first + kBatch, blocks); ++index) {
        const BlockVersion claim{{span, index}, heap_.state({span, index})};
        if (!owns(format, claim.state)) continue;
        if (claim.state.use() == Use::live && !claim.state.set_apart()) live[count++] = claim;
        any_set_apart = any_set_apart || claim.state.set_apart();
        clean = clean && (claim.state.use() == Use::live || claim.state.use() == Use::free);
      }
      // It was emptied and taken, or else closed or opened.
      if (const Format now = heap_.format(span); now != format) return !may_have_blocks(span, now);
      if (!tracker_.structures.current(structure_)) return false;
      any_live = any_live || count > 0;
      if (count > 0) step("sweep.checked");
      const Pins::Held pinned =
          count > 0 && tracker_.pins.any() ? pins_.held({live.data(), count}) : Pins::Held{};
      clean = clean && pinned.none();
      for (std::size_t i = 0; i < count; ++i) {
        if (!pinned[i]) heap_.advance(live[i], Use::free);
      }
    }
    if (format.in(Pool::shared)) {
      if (any_live) heap_.hint_span(span);
      if (any_live) heap_.disown(span);
      return clean;
    }
    if (clean && any_set_apart) {
      // The word is read first, so a late swap cannot take the span from the pool's next structure.
      const SpanWord word = heap_.span_word(span);
      clean = word.format() == format && tracker_.structures.current(structure_) &&
              heap_.change_pool(span, word, Pool::orphaned);
    }
    heap_.hint_span(span);
    if (clean) heap_.disown(span);
    return clean;
  }

  Tracker& tracker_;
  Heap& heap_;
  Structure structure_;
  Pool pool_;
  std::uint64_t shared_spans_;
  PinView pins_{tracker_.pins};
};

}  // namespace

bool sweep_structures(Tracker& tracker, const std::function<bool()>& go_on) noexcept {
  bool finished_any = false;
  for (bool again = true; std::exchange(again, false);) {  // a structure may hold the roots of others
    tracker.structures.for_each_ended([&](Structure structure) {
      if (Sweep(tracker, structure).run(go_on)) again = finished_any = true;
    });
  }
  return finished_any;
}

}  // namespace gracetree::host
