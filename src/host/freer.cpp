#include "host/freer.hpp"

namespace gracetree::host {
namespace {

// Larger blocks are shown to every allocator at once, and not kept for their writer to reuse.
constexpr std::uint64_t kLargestRecycled = 4096;

}  // namespace

std::size_t Freer::drain(Queue& queue, Ticket completed) noexcept {
  const std::uint64_t first = queue.head.load(kAcquire);
  std::array<std::uint64_t, kBatch> blocks;  // NOLINT(*-member-init): filled as far as `count`
  std::size_t count = 0;
  Entry last{};
  for (; count < kBatch; ++count) {
    const std::optional<Entry> entry = Queues::peek(queue, first + count);
    if (!entry || entry->free_kind() != Kind::heap || !due(*entry, completed)) break;
    last = *entry;
    blocks[count] = last.block;
    if (!tracker_.options.on_free) {
      tracker_.heap.advance(last.claim(), Use::free);
    } else if (claim(last)) {
      finish(last, describe(last));
    }
    step("free.done");
  }
  if (count == 0) return 0;
  tracker_.queues.pass(queue, first, first + count, last);
  step("free.passed");
  const bool recycles = queue.recycles.load();  // after `head` is raised: pairs with Queues::release()
  for (const std::uint64_t bits : std::span(blocks).first(count)) {
    if (!recycles || tracker_.heap.bytes(BlockId{bits}) > kLargestRecycled) tracker_.heap.hint(BlockId{bits});
  }
  return count;
}

void Freer::run(Queue& queue, std::uint64_t position, const Entry& entry,
                const KindHandler& handler) noexcept {
  const bool claimed = claim(entry);
  tracker_.queues.pass(queue, position, position + 1, entry);
  if (!claimed) return;
  step("handler.passed");
  const Free free = describe(entry);
  if (!(free.adopted && handler.already_ran && handler.already_ran(free))) handler.run(free);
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
  return true;
}

Free Freer::describe(const Entry& entry) const noexcept {
  const BlockId block = entry.claim().block;
  const Ref ref = tracker_.heap.ref(block);
  const std::size_t bytes = entry.bytes == Entry::kWholeBlock ? tracker_.heap.bytes(block) : entry.bytes;
  return {.id = entry.id,
          .kind = entry.free_kind(),
          .block = ref,
          .bytes = {tracker_.segment.base() + ref.offset(), bytes},
          .note = entry.note,
          .adopted = entry.state.use() == Use::freeing};
}

void Freer::finish(const Entry& entry, const Free& free) noexcept {
  if (tracker_.options.on_free) tracker_.options.on_free(free);
  step("free.observed");
  tracker_.heap.finish_free({entry.claim().block, entry.state.then(Use::freeing, id_)});
  step("free.finished");
  next_phase();
}

}  // namespace gracetree::host
