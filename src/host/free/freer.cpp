#include "host/free/freer.hpp"

#include <cstring>

#include "host/free/parking.hpp"

namespace gracetree::host {

std::size_t Freer::drain(Queue& queue, Ticket completed) noexcept {
  Freed freed;
  const std::span<const BlockVersion> blocks = drain(queue, completed, freed);
  for (const BlockVersion& claim : blocks) tracker_.heap.hint(claim.block);
  return blocks.size();
}

std::span<const BlockVersion> Freer::drain(Queue& queue, Ticket completed, Freed& freed) noexcept {
  Heap& heap = tracker_.heap;
  stuck_ = false;
  const bool observed = static_cast<bool>(tracker_.options.on_free);
  const std::uint64_t first = queue.head.load(kAcquire);
  const std::size_t most = std::min(queue.tail.load(kAcquire) - first, kBatch);
  step("free.counted");
  const bool has_pins = tracker_.pins.header() != nullptr;
  if (has_pins && most != 0 && due(queue.entries[first % kQueueEntries].load(), completed)) [[unlikely]] {
    completed = pins_.catch_up(completed);
    stuck_ = !due(queue.entries[first % kQueueEntries].load(), completed);
  } else if (has_pins) {
    return {};
  }
  std::size_t count = 0;
  std::uint64_t queued_bytes = 0;
  for (; count < most; ++count) {
    const Entry entry = queue.entries[(first + count) % kQueueEntries].load();
    if (entry.free_kind() != Kind::heap || !due(entry, completed)) break;
    freed[count] = entry.claim();
    queued_bytes = entry.queued_bytes;
    heap.prefetch_state(entry.claim().block);
    if (observed) __builtin_prefetch(heap.data(heap.ref(entry.claim().block)));
  }
  // As in Queues::peek(). Whoever has moved the head is at work on this queue.
  if (count == 0 || queue.head.load(kAcquire) != first) return {};
  std::uint64_t parked = 0;
  if (tracker_.pins.any()) [[unlikely]] {
    parked = park_pinned(queue, first, std::span(freed).first(count));
    if (stuck_) return {};
  }
  for (std::size_t i = 0; i < count; ++i) {
    if ((parked & bit(i)) != 0) continue;
    if (!observed) {
      heap.advance(freed[i], Use::free);
    } else if (const std::optional<Entry> entry = Queues::peek(queue, first + i); entry && claim(*entry)) {
      finish(*entry, prepare(*entry));
    }
    step("free.done");
  }
  tracker_.queues.pass(queue, first, first + count, queued_bytes);
  step("free.passed");
  return std::span(freed).first(count);
}

// Returns a bit for each of the blocks that is pinned. They are those of the entries from `first` on.
[[gnu::noinline]] std::uint64_t Freer::park_pinned(const Queue& queue, std::uint64_t first,
                                                   std::span<const BlockVersion> blocks) noexcept {
  static_assert(kBatch <= 64);
  const std::uint64_t pinned = pins_.held(blocks).to_ullong();
  step("pin.read");
  std::array<Entry, kBatch> entries;
  std::size_t count = 0;
  for_each_bit(pinned, [&](unsigned i) {
    if (const std::optional<Entry> entry = Queues::peek(queue, first + i)) entries[count++] = *entry;
  });
  stuck_ = count != 0 && !park(tracker_, id_, std::span(entries).first(count));
  return pinned;
}

bool Freer::run(Queue& queue, std::uint64_t position, const Entry& entry,
                const KindHandler& handler) noexcept {
  const BlockVersion block = entry.claim();
  if (tracker_.pins.header() != nullptr && pins_.catch_up(tracker_.tree.completed()) < entry.ticket)
    return false;
  const bool parked = tracker_.pins.any() && park_pinned(queue, position, {&block, 1}) != 0;
  if (parked && stuck_) return false;
  const bool claimed = !parked && claim(entry);
  tracker_.queues.pass(queue, position, position + 1, entry.queued_bytes);
  if (!claimed) return true;
  step("handler.passed");
  const Free free = prepare(entry);
  const bool ran = free.adopted && handler.already_ran && handler.already_ran(free);
  tracker_.segment.end_forked_child();
  if (!ran) handler.run(free);
  tracker_.segment.end_forked_child();
  step("handler.ran");
  finish(entry, free);
  tracker_.heap.hint(entry.claim().block);
  return true;
}

bool Freer::claim(const Entry& entry) noexcept {
  if (tracker_.heap.state(entry.claim().block) != entry.state) return false;
  set_bit(tracker_.segment.freers[index_of(id_) / 64], index_of(id_));
  actor_.in_hand.store(entry);
  next_phase();
  step("free.noted");
  if (!tracker_.heap.advance(entry.claim(), Use::freeing, id_)) {
    next_phase();
    return false;
  }
  step("free.claimed");
  note_all_done();
  return true;
}

// Readies a claimed block for the code that will see it.
Free Freer::prepare(const Entry& entry) noexcept {
  const BlockId block = entry.claim().block;
  const Ref ref = tracker_.heap.ref(block);
  const std::size_t bytes =
      entry.target.bytes() >= FreeTarget::kMovedBlock ? tracker_.heap.bytes(block) : entry.target.bytes();
  tracker_.heap.checks().allow({tracker_.heap.data(ref), bytes});
  if (entry.target.bytes() == FreeTarget::kMovedBlock) std::memset(tracker_.heap.data(ref), 0, bytes);
  return {.id = entry.id,
          .kind = entry.free_kind(),
          .block = ref,
          .bytes = {tracker_.heap.data(ref), bytes},
          .note = entry.note,
          .adopted = entry.state.use() == Use::freeing};
}

void Freer::finish(const Entry& entry, const Free& free) noexcept {
  if (tracker_.options.on_free) tracker_.options.on_free(free);
  tracker_.segment.end_forked_child();
  step("free.observed");
  note_done();
  tracker_.heap.move({entry.claim().block, entry.state.then(Use::freeing, id_)}, Use::free);
  step("free.finished");
  next_phase();
}

}  // namespace gracetree::host
