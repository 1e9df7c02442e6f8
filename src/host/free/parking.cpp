#include "host/free/parking.hpp"

#include <algorithm>

#include "host/os/try_allocating.hpp"
#include "host/write/appender.hpp"

namespace gracetree::host {
namespace {

// Appends copies of entries. The originals may be passed after finish().
class Mover {
 public:
  Mover(Tracker& tracker, ActorId self)
      : tracker_(tracker), appender_(tracker, {self, tracker.roster.life(self)}, QueueUse::adopting) {}

  // A parked copy keeps its ticket, by which barriers know it. Any other gets a new one, since housekeepers
  // take a queue's last ticket for its newest.
  bool add(const Entry& entry, bool parked) noexcept {
    const FreeTarget target = entry.target.parked(parked);
    Appender::Lane* const lane = appender_.reserve(target.queue_kind(), 1);
    if (lane == nullptr) return false;
    const BlockVersion claim = entry.claim();
    appender_.append(*lane, {target, 0, entry.note}, entry.id,
                     parked ? entry.ticket : tracker_.grace.ticket(), {&claim, 1});
    tracker_.queues.announce(*lane->queue);
    tracker_.pins.moves_in(tracker_.heap.format(claim.block.span()).pool()).fetch_add(1);
    tracker_.pins.header()->copies.fetch_add(1, kRelaxed);
    if (!oldest_ || entry.ticket < *oldest_) oldest_ = entry.ticket;
    step("park.copied");
    return true;
  }

  void finish() noexcept {
    appender_.release_queues();
    if (!oldest_) return;
    PinHeader& pins = *tracker_.pins.header();
    pins.moves.fetch_add(1);
    // The queue that the bytes leave has an allowance for them, which would otherwise be used again.
    tracker_.header.cap_epoch.fetch_add(1);
    // The fence in announce() pairs with that in barrier(): it finds the copy, or its ticket is seen here.
    if (pins.awaited.load() >= *oldest_) tracker_.header.redone_frees.fetch_add(1);
    tracker_.header.reaping.summon(now());
    step("park.told");
  }

 private:
  Tracker& tracker_;
  Appender appender_;
  std::optional<Ticket> oldest_;
};

class Review {
 public:
  explicit Review(Tracker& tracker) : tracker_(tracker) {}

  // Throws std::bad_alloc.
  void read() {
    tracker_.queues.for_each_pending([&](Queue& queue) {
      Stretch stretch{&queue, queue.head.load()};
      for (std::optional<Entry> entry;
           (entry = Queues::peek(queue, stretch.first + stretch.entries.size())) && entry->target.parked();) {
        stretch.entries.push_back(*entry);
        if (is_pending(*entry)) blocks_.push_back({entry->claim()});
      }
      if (!stretch.entries.empty()) stretches_.push_back(std::move(stretch));
    });
    if (blocks_.empty()) return;
    std::ranges::sort(blocks_, {}, [](const Block& block) { return key(block.claim); });
    for (std::size_t i = 1; i < blocks_.size(); ++i) {
      if (key(blocks_[i - 1].claim) == key(blocks_[i].claim)) blocks_[i - 1].repeated = true;
    }
    tracker_.pins.for_each_block(tracker_.pins.extent().groups(), [&](BlockId pinned) {
      for (auto block = first_from({pinned, BlockState{}});
           block != blocks_.end() && block->claim.block.bits() == pinned.bits() && !block->pinned; ++block)
        block->pinned = true;
    });
  }

  bool any() const noexcept { return !stretches_.empty(); }

  // A queue that has only single entries of pinned blocks is left alone.
  void move(ActorId self) noexcept {
    for (const Stretch& stretch : stretches_) {
      const auto stays = [&](const Entry& entry) {
        const Block* const block = find(entry);
        return block != nullptr && block->pinned && !block->repeated;
      };
      if (std::ranges::all_of(stretch.entries, stays)) continue;
      Mover mover(tracker_, self);
      const bool copied = std::ranges::all_of(stretch.entries, [&](const Entry& entry) {
        Block* const block = find(entry);
        return block == nullptr || block->copied || (block->copied = mover.add(entry, block->pinned));
      });
      mover.finish();
      if (!copied) return;
      tracker_.queues.pass(*stretch.queue, stretch.first, stretch.first + stretch.entries.size(),
                           stretch.entries.back().queued_bytes);
      step("park.passed");
    }
  }

 private:
  struct Stretch {
    Queue* queue;
    std::uint64_t first;
    std::vector<Entry> entries{};
  };
  struct Block {
    BlockVersion claim;
    bool pinned = false;
    bool repeated = false;  // two freers have parked it at once
    bool copied = false;
  };

  static std::pair<std::uint64_t, std::uint64_t> key(BlockVersion claim) noexcept {
    return {claim.block.bits(), claim.state.bits()};
  }
  bool is_pending(const Entry& entry) const noexcept {
    return tracker_.heap.state(entry.claim().block) == entry.state;
  }
  std::vector<Block>::iterator first_from(BlockVersion claim) noexcept {
    return std::partition_point(blocks_.begin(), blocks_.end(),
                                [&](const Block& block) { return key(block.claim) < key(claim); });
  }
  // Null if the free had already run.
  Block* find(const Entry& entry) noexcept {
    const auto block = first_from(entry.claim());
    return block != blocks_.end() && key(block->claim) == key(entry.claim()) ? &*block : nullptr;
  }

  Tracker& tracker_;
  std::vector<Stretch> stretches_;
  std::vector<Block> blocks_;  // one for each entry that is still pending, in order of key()
};

}  // namespace

bool park(Tracker& tracker, ActorId self, std::span<const Entry> entries) noexcept {
  Mover mover(tracker, self);
  const bool copied = std::ranges::all_of(entries, [&](const Entry& entry) {
    // If another has run the free, the pin is on a later use of the block.
    return tracker.heap.state(entry.claim().block) != entry.state || mover.add(entry, true);
  });
  mover.finish();
  return copied;
}

bool review_parked(Tracker& tracker, ActorId self) noexcept {
  Review review(tracker);
  if (!try_allocating([&] { review.read(); })) return true;
  review.move(self);
  return review.any();
}

}  // namespace gracetree::host
