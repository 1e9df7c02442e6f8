// The pool of queues that hold deferred frees, and the cap on their bytes.
//
// A queue has at most one owner, who appends. Nobody owns its entries: any thread may run them, so a free
// needs no hand-over when its writer goes idle, leaves or dies. An owner whose queue is full lets go of it
// and takes another. All entries of a queue have one kind. The pool grows only if no queue without an owner
// has room, so its memory follows the number of entries, however often writers come and go.
//
// The cap. An owner publishes the bytes that it is about to add, fences, and goes ahead if they fit in its
// allowance. To get an allowance it publishes one, fences, and adds up every queue; of two that do so at
// once, one sees the other. A writer that finds no room revokes all allowances by raising the epoch. No
// shared total exists for a crash to leave wrong, and a steady writer touches no shared line.
//
// Adding up thousands of queues is slow, so whoever does leaves a note of the room that it found. Each later
// allowance counts against that room, used or not, and a writer adds up again only once the room is gone.
#pragma once

#include <algorithm>
#include <optional>

#include "host/os/steps.hpp"
#include "host/segment/segment.hpp"

namespace gracetree::host {

class Queues {
 public:
  explicit Queues(Segment& segment) : segment_(segment), header_(*segment.header) {}

  // The owner's side. `owner` is a Life::token().
  // A queue with room for one swap's frees, in which nothing would hold up a free with this gate but grace
  // periods and earlier frees of its kind. Null if the pool, or the file system under it, is used up.
  Queue* acquire(std::uint64_t owner, Kind kind, std::uint64_t gate, QueueUse use) noexcept;
  // Repeatable, and safe for an adopter to call on a dead owner's behalf.
  void release(Queue& queue, std::uint64_t owner) noexcept;
  static std::uint64_t room(const Queue& queue) noexcept {
    return kQueueEntries - (queue.tail.load(kRelaxed) - queue.head.load(kAcquire));
  }
  // Promises bytes up to the running total `needed`, and on to `wanted` if the allowance has room. Ends with
  // a full fence. False if the cap refuses.
  bool admit(Queue& queue, std::uint64_t needed, std::uint64_t wanted, Instant& next_attempt) noexcept;
  // Takes bytes that the caller has published out of the noted room, and returns the sum of all so taken.
  // Ends with a full fence, which pairs with itself in other writers.
  std::uint64_t count_as_granted(std::uint64_t bytes) noexcept {
    const std::uint64_t sum = segment_.tracking.header->granted_bytes.fetch_add(bytes) + bytes;
    fence_after_swap();
    return sum;
  }
  static bool allows(const Queue& queue, std::uint64_t needed) noexcept {
    return needed <= queue.freed_bytes.load(kRelaxed) + queue.allowance.load(kRelaxed);
  }
  // After the tail has been raised: makes sure that housekeepers look at the queue.
  void announce(const Queue& queue) noexcept;
  // True if this call moved the gate. The caller must then summon a housekeeper if any free is due.
  bool open_gate(std::uint64_t gate) noexcept;

  // The consumer's side.
  // The entry at `position`, unless it is not there yet or has been passed.
  static std::optional<Entry> peek(const Queue& queue, std::uint64_t position) noexcept;
  static std::optional<Entry> front(const Queue& queue) noexcept;
  bool gate_open(std::uint64_t gate) const noexcept { return gate == 0 || gate <= header_.gate.load(); }
  // A parked entry counts as behind a closed gate.
  bool gate_open(const Entry& entry) const noexcept {
    return !entry.target.parked() && gate_open(entry.gate);
  }
  // The front entry, unless its gate is closed.
  std::optional<Entry> open_front(const Queue& queue) const noexcept {
    const std::optional<Entry> entry = front(queue);
    return entry && gate_open(*entry) ? entry : std::nullopt;
  }
  // Records that the entries from `first` to `end`, whose running total is given, have all been claimed.
  void pass(Queue& queue, std::uint64_t first, std::uint64_t end, std::uint64_t queued_bytes) noexcept;

  std::span<Queue> in_use() const noexcept { return segment_.queues.first(header_.queues_used.load()); }
  bool all_in_use() const noexcept { return in_use().size() == segment_.queues.size(); }
  std::size_t index_of_queue(const Queue& queue) const noexcept {
    return static_cast<std::size_t>(&queue - segment_.queues.data());
  }
  template <class Visit>
  void for_each_pending(Visit visit) const {
    for_each_in(segment_.pending_queues, visit);
  }
  // Sets the queue's pending bit if it has entries.
  void mark_if_pending(const Queue& queue) noexcept;
  void unmark_if_empty(const Queue& queue) noexcept;

  // A queue is offered to other writers when its owner lets go of it, or goes idle, with entries left. They
  // run its due frees, and may take it if it has no owner. An offer is only advice.
  void offer(const Queue& queue) noexcept;
  // Only for the queue's owner.
  void end_offer(const Queue& queue) noexcept;
  void end_offer_if_empty(const Queue& queue) noexcept;
  template <class Visit>
  void for_each_offered(Visit visit) const {
    for_each_in(segment_.holdings.roomy_queues, visit);
  }

  static std::uint64_t pending_bytes(const Queue& queue) noexcept;

 private:
  template <class Visit>
  void for_each_in(std::span<const Word> bitmap, Visit visit) const {
    for_each_in_bitmap(bitmap.first((in_use().size() + 63) / 64),
                       [&](std::size_t index) { visit(segment_.queues[index]); });
  }
  void mark(const Queue& queue) noexcept {
    const std::size_t index = index_of_queue(queue);
    set_bit(segment_.pending_queues[index / 64], index);
  }
  bool grow(std::size_t used, QueueUse use) noexcept;
  Queue* acquire_roomy(std::uint64_t owner, Kind kind, std::uint64_t gate, QueueUse use) noexcept;
  bool suits(const Queue& queue, Kind kind, std::uint64_t gate) const noexcept;
  template <class Check>
  bool try_acquire(Queue& queue, std::uint64_t owner, QueueUse use, Check usable) noexcept;
  bool renew_allowance(Queue& queue, std::uint64_t pending, Instant& next_attempt) noexcept;
  std::uint64_t add_up(std::uint64_t epoch) const noexcept;
  bool fits(Queue& queue, std::uint64_t allowance) noexcept;

  Segment& segment_;
  Header& header_;
  std::atomic<std::uint64_t> probe_{0};
  Word committed_{0};  // how many queues this handle knows to have memory
};

inline bool Queues::admit(Queue& queue, std::uint64_t needed, std::uint64_t wanted,
                          Instant& next_attempt) noexcept {
  const std::uint64_t freed = queue.freed_bytes.load(kRelaxed);
  const std::uint64_t allowed = freed + queue.allowance.load(kRelaxed);
  queue.promised_bytes.store(std::max(needed, std::min(wanted, allowed)), kRelaxed);
  full_fence();  // pairs with renew_allowance(): a new epoch is seen here, or these bytes are seen there
  if (needed <= allowed && queue.allowance_epoch.load(kRelaxed) == header_.cap_epoch.load()) return true;
  queue.promised_bytes.store(needed, kRelaxed);
  return renew_allowance(queue, needed - freed, next_attempt);
}

inline void Queues::announce(const Queue& queue) noexcept {
  step("queue.published");
  full_fence();  // pairs with unmark_if_empty(), open_gate() and JobLease::resign()
  mark(queue);
}

inline std::optional<Entry> Queues::peek(const Queue& queue, std::uint64_t position) noexcept {
  if (position >= queue.tail.load(kAcquire)) return std::nullopt;
  step("queue.peeking");
  const Entry entry = queue.entries[position % kQueueEntries].load();
  // The owner overwrites an entry only after it has seen `head` pass it.
  if (queue.head.load(kAcquire) > position) return std::nullopt;
  return entry;
}

}  // namespace gracetree::host
