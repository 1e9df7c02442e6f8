#include "host/free/freer.hpp"

#include <cstring>

namespace gracetree::host {

std::size_t Freer::drain(Queue& queue, Ticket completed) noexcept {
  Freed freed;
  const std::span<const BlockVersion> blocks = drain(queue, completed, freed);
  for (const BlockVersion& claim : blocks) tracker_.heap.hint(claim.block);
  return blocks.size();
}

std::span<const BlockVersion> Freer::drain(Queue& queue, Ticket completed, Freed& freed) noexcept {
  Heap& heap = tracker_.heap;
  const bool observed = static_cast<bool>(tracker_.options.on_free);
  const std::uint64_t first = queue.head.load(kAcquire);
  const std::size_t most = std::min(queue.tail.load(kAcquire) - first, kBatch);
  step("free.counted");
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
  for (std::size_t i = 0; i < count; ++i) {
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

void Freer::run(Queue& queue, std::uint64_t position, const Entry& entry,
                const KindHandler& handler) noexcept {
  const bool claimed = claim(entry);
  tracker_.queues.pass(queue, position, position + 1, entry.queued_bytes);
  if (!claimed) return;
  step("handler.passed");
  const Free free = prepare(entry);
  const bool ran = free.adopted && handler.already_ran && handler.already_ran(free);
  tracker_.segment.end_forked_child();
  if (!ran) handler.run(free);
  tracker_.segment.end_forked_child();
  step("handler.ran");
  finish(entry, free);
  tracker_.heap.hint(entry.claim().block);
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
