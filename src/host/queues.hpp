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
  // The next block that consumers have freed from this queue without hinting it.
  static std::optional<BlockId> recycle(Queue& queue) noexcept;

  // The consumer's side.
  // The entry at `position`, unless it is not there yet or has been passed.
  static std::optional<Entry> peek(const Queue& queue, std::uint64_t position) noexcept;
  static std::optional<Entry> front(const Queue& queue) noexcept;
  bool gate_open(const Entry& entry) const noexcept {
    return entry.gate == 0 || entry.gate <= header_.gate.load();
  }
  // Records that the entries from `first` to `end`, the last of which is `last`, have all been claimed.
  void pass(Queue& queue, std::uint64_t first, std::uint64_t end, const Entry& last) noexcept;

  std::span<Queue> in_use() const noexcept { return segment_.queues.first(header_.queues_used.load()); }
  std::size_t index_of_queue(const Queue& queue) const noexcept {
    return static_cast<std::size_t>(&queue - segment_.queues.data());
  }
  template <class Visit>
  void for_each_pending(Visit visit) const {
    const std::size_t words = (in_use().size() + 63) / 64;
    for (std::size_t word = 0; word < words; ++word) {
      for_each_bit(segment_.pending_queues[word].load(),
                   [&](unsigned place) { visit(segment_.queues[word * 64 + place]); });
    }
  }
  // Sets the queue's pending bit if it has entries.
  void mark_if_pending(const Queue& queue) noexcept;
  void unmark_if_empty(const Queue& queue) noexcept;

  static std::uint64_t pending_bytes(const Queue& queue) noexcept;

 private:
  bool try_acquire(Queue& queue, std::uint64_t owner, bool recycles) noexcept;
  bool fits(Queue& queue, std::uint64_t allowance) noexcept;
  void hint_recyclable(const Queue& queue, std::uint64_t first, std::uint64_t end) noexcept;

  Segment& segment_;
  Header& header_;
  Heap& heap_;
  std::atomic<std::uint64_t> probe_{0};
};

}  // namespace gracetree::host
