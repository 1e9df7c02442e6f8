// The pool of queues that hold deferred frees, and the cap on their bytes.
//
// A queue has at most one owner, who appends. Nobody owns its entries: any thread may run them, so a free
// needs no hand-over when its writer goes idle, leaves or dies. An owner whose queue is full lets go of it
// and takes an empty one. All entries of a queue have one kind.
//
// The cap. An owner publishes the bytes that it is about to add, fences, and goes ahead if they fit in its
// allowance. To get an allowance it publishes one, fences, and adds up every queue; of two that do so at
// once, one sees the other. A writer that finds no room revokes all allowances by raising the epoch. No
// shared total exists for a crash to leave wrong, and a steady writer touches no shared line.
#pragma once

#include <optional>

#include "host/heap.hpp"
#include "host/steps.hpp"

namespace gracetree::host {

class Queues {
 public:
  Queues(Segment& segment, Heap& heap) : segment_(segment), header_(*segment.header), heap_(heap) {}

  // The owner's side. `owner` is a Life::token().
  // Null if the pool, or the file system under it, is used up.
  Queue* acquire(std::uint64_t owner, bool recycles) noexcept;
  // Repeatable, and safe for an adopter to call on a dead owner's behalf.
  void release(Queue& queue, std::uint64_t owner) noexcept;
  static std::uint64_t room(const Queue& queue) noexcept {
    return kQueueEntries - (queue.tail.load(kRelaxed) - queue.head.load(kAcquire));
  }
  // Promises bytes up to the running total `promised`. Ends with a full fence. False if the cap refuses.
  bool admit(Queue& queue, std::uint64_t promised, Instant& next_attempt) noexcept;
  // Needs room(). Publishes nothing until publish().
  void write(Queue& queue, std::uint64_t position, const Entry& entry) noexcept;
  void publish(Queue& queue, std::uint64_t tail) noexcept;
  // Blocks that consumers have freed from this queue without hinting them, oldest first.
  static std::optional<BlockId> recyclable(const Queue& queue, std::uint64_t ahead) noexcept;
  static void take_recyclable(Queue& queue) noexcept {
    queue.recycled.store(queue.recycled.load(kRelaxed) + 1, kRelaxed);
  }

  // The consumer's side.
  // The entry at `position`, unless it is not there yet or has been passed.
  static std::optional<Entry> peek(const Queue& queue, std::uint64_t position) noexcept;
  static std::optional<Entry> front(const Queue& queue) noexcept;
  bool gate_open(const Entry& entry) const noexcept {
    return entry.gate == 0 || entry.gate <= header_.gate.load();
  }
  // The front entry, unless its gate is closed.
  std::optional<Entry> open_front(const Queue& queue) const noexcept {
    const std::optional<Entry> entry = front(queue);
    return entry && gate_open(*entry) ? entry : std::nullopt;
  }
  // Records that the entries from `first` to `end`, the last of which is `last`, have all been claimed.
  void pass(Queue& queue, std::uint64_t first, std::uint64_t end, const Entry& last) noexcept;

  std::span<Queue> in_use() const noexcept { return segment_.queues.first(header_.queues_used.load()); }
  bool all_in_use() const noexcept { return in_use().size() == segment_.queues.size(); }
  std::size_t index_of_queue(const Queue& queue) const noexcept {
    return static_cast<std::size_t>(&queue - segment_.queues.data());
  }
  template <class Visit>
  void for_each_pending(Visit visit) const {
    const std::size_t words = (in_use().size() + 63) / 64;
    for_each_in_bitmap(segment_.pending_queues.first(words),
                       [&](std::size_t index) { visit(segment_.queues[index]); });
  }
  // Sets the queue's pending bit if it has entries.
  void mark_if_pending(const Queue& queue) noexcept;
  void unmark_if_empty(const Queue& queue) noexcept;

  static std::uint64_t pending_bytes(const Queue& queue) noexcept;

 private:
  void mark(const Queue& queue) noexcept {
    const std::size_t index = index_of_queue(queue);
    set_bit(segment_.pending_queues[index / 64], index);
  }
  bool try_acquire(Queue& queue, std::uint64_t owner, bool recycles) noexcept;
  bool renew_allowance(Queue& queue, std::uint64_t pending, Instant& next_attempt) noexcept;
  bool fits(Queue& queue, std::uint64_t allowance) noexcept;
  void hint_recyclable(const Queue& queue, std::uint64_t first, std::uint64_t end) noexcept;

  Segment& segment_;
  Header& header_;
  Heap& heap_;
  std::atomic<std::uint64_t> probe_{0};
};

inline bool Queues::admit(Queue& queue, std::uint64_t promised, Instant& next_attempt) noexcept {
  queue.promised_bytes.store(promised, kRelaxed);
  full_fence();  // pairs with renew_allowance(): a new epoch is seen here, or these bytes are seen there
  const std::uint64_t pending = promised - queue.freed_bytes.load(kRelaxed);
  if (pending <= queue.allowance.load(kRelaxed) &&
      queue.allowance_epoch.load(kRelaxed) == header_.cap_epoch.load()) {
    return true;
  }
  return renew_allowance(queue, pending, next_attempt);
}

inline void Queues::write(Queue& queue, std::uint64_t position, const Entry& entry) noexcept {
  const std::uint64_t recycled = queue.recycled.load(kRelaxed);
  if (position - recycled >= kQueueEntries) {  // about to overwrite the only note of a free block
    hint_recyclable(queue, recycled, recycled + 1);
    queue.recycled.store(recycled + 1, kRelaxed);
  }
  queue.entries[position % kQueueEntries].store(entry);
}

inline void Queues::publish(Queue& queue, std::uint64_t tail) noexcept {
  // Release: pairs with peek(). The swap's fence pairs with unmark_if_empty() and Duty::resign().
  queue.tail.exchange(tail);
  fence_after_swap();
  step("queue.published");
  mark(queue);
}

inline std::optional<BlockId> Queues::recyclable(const Queue& queue, std::uint64_t ahead) noexcept {
  const std::uint64_t position = queue.recycled.load(kRelaxed) + ahead;
  if (position >= queue.head.load(kAcquire)) return std::nullopt;
  return queue.entries[position % kQueueEntries].load().claim().block;
}

inline std::optional<Entry> Queues::peek(const Queue& queue, std::uint64_t position) noexcept {
  if (position >= queue.tail.load(kAcquire)) return std::nullopt;
  const Entry entry = queue.entries[position % kQueueEntries].load();
  // The owner overwrites an entry only after it has seen `head` pass it.
  if (queue.head.load(kAcquire) > position) return std::nullopt;
  return entry;
}

}  // namespace gracetree::host
