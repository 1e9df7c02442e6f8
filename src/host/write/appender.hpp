// One actor's end of the queues. It owns one for each kind that it has lately retired, and the rest are for
// heap frees. Those it fills in turn, so that a fast writer keeps its allowances and stays away from the
// pool. Once the pool is large, a writer that retires only now and then shares: it has a queue for one call
// at a time. So thousands of those need neither memory of their own nor a housekeeper's visit each.
#pragma once

#include "host/segment/tracker.hpp"
#include "host/write/call_pace.hpp"

namespace gracetree::host {

class Appender {
 public:
  // How long a lane keeps its queue: for good, or for one call, by choice or because the pool cannot grow.
  enum class Tenure : std::uint8_t { owned, shared, passing };

  struct Lane {
    Kind kind = Kind::heap;
    Queue* queue = nullptr;
    std::uint64_t queued_bytes = 0;
    Tenure tenure = Tenure::owned;
    bool unused = false;  // nothing of this actor's has gone into it

    bool has_room(std::size_t count) const noexcept {
      return queue != nullptr && Queues::room(*queue) >= count;
    }
  };

  Appender(Tracker& tracker, Place place, QueueUse use = QueueUse::owning)
      : tracker_(tracker), place_(place), use_(use) {}
  Appender(const Appender&) = delete;
  Appender& operator=(const Appender&) = delete;

  // A lane with room for `count` entries, or null if no queue can be had.
  Lane* reserve(Kind kind, std::size_t count, std::uint64_t gate = 0) noexcept {
    return kind == Kind::heap && heap_lane_->has_room(count) ? heap_lane_ : find_room(kind, count, gate);
  }
  // Sets bytes aside under the cap, or past it if `exempt`, and as many again for each of `more` calls if
  // that comes free. The first call after withdraw() ends with a full fence.
  bool admit(Lane& lane, std::uint64_t bytes, std::size_t more, bool exempt) noexcept;
  // Takes back what admit() set aside and append() has not used.
  static void withdraw(Lane& lane) noexcept { lane.queue->promised_bytes.store(lane.queued_bytes, kRelaxed); }
  // Queues a free for each block, with consecutive ids. Queues::announce() must follow.
  void append(Lane& lane, const FreeParams& terms, FreeId id, Ticket ticket,
              std::span<const BlockVersion> blocks) noexcept;
  void release(Lane& lane) noexcept;
  void release_queues() noexcept;

 private:
  static constexpr std::size_t kEntriesAhead =
      12;  // fetched before they are written, or each swap waits for one

  // Bytes that the cap has not been asked for, and that may yet be taken back.
  static constexpr std::uint64_t kMostExemptAhead = 16 << 10;

  Lane* find_room(Kind kind, std::size_t count, std::uint64_t gate) noexcept;
  Tenure choose_tenure() noexcept;

  Tracker& tracker_;
  Place place_;
  QueueUse use_;
  std::array<Lane, kQueuesPerActor> lanes_;  // the first is always for heap frees
  Lane* heap_lane_ = lanes_.data();
  unsigned evictions_ = 0;
  Instant next_admission_{};
  CallPace pace_;
};

inline bool Appender::admit(Lane& lane, std::uint64_t bytes, std::size_t more, bool exempt) noexcept {
  const std::uint64_t needed = lane.queued_bytes + bytes;
  if (needed <= lane.queue->promised_bytes.load(kRelaxed)) return true;
  if (!exempt) return tracker_.queues.admit(*lane.queue, needed, needed + more * bytes, next_admission_);
  const std::uint64_t ahead = std::min(more * bytes, kMostExemptAhead);
  lane.queue->promised_bytes.store(needed + ahead, kRelaxed);
  tracker_.queues.count_as_granted(bytes + ahead);  // its fence stands in for that of Queues::admit(), as [A]
  return true;
}

inline void Appender::append(Lane& lane, const FreeParams& terms, FreeId id, Ticket ticket,
                             std::span<const BlockVersion> blocks) noexcept {
  Queue& queue = *lane.queue;
  std::uint64_t tail = queue.tail.load(kRelaxed);
  std::uint64_t queued_bytes = lane.queued_bytes;
  for (const BlockVersion& claim : blocks) {
    queued_bytes += tracker_.heap.charge(claim.block, terms.target);
    queue.entries[tail++ % kQueueEntries].store({.target = terms.target.of(claim.block),
                                                 .state = claim.state,
                                                 .ticket = ticket,
                                                 .gate = terms.gate,
                                                 .queued_bytes = queued_bytes,
                                                 .id = id,
                                                 .note = {terms.note[0], terms.note[1]}});
    id = FreeId{static_cast<std::uint64_t>(id) + bit(kActorBits)};
  }
  prefetch_to_write(&queue.entries[(tail + kEntriesAhead) % kQueueEntries]);
  lane.queued_bytes = queued_bytes;
  lane.unused = false;
  // An adopter's frees were admitted for the dead.
  if (queue.promised_bytes.load(kRelaxed) < queued_bytes) queue.promised_bytes.store(queued_bytes, kRelaxed);
  step("queue.written");
  queue.tail.store(tail, kRelease);  // pairs with Queues::peek()
}

}  // namespace gracetree::host
