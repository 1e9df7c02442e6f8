// One actor's end of the queues: it owns one for heap frees, and one for each kind that it has lately
// retired.
#pragma once

#include "host/tracker.hpp"

namespace gracetree::host {

class Appender {
 public:
  struct Lane {
    Kind kind = Kind::heap;
    Queue* queue = nullptr;
    std::uint64_t queued_bytes = 0;
  };

  Appender(Tracker& tracker, Place place) : tracker_(tracker), place_(place) {}

  Queue* heap_queue() const noexcept { return heap_lane_.queue; }
  // A lane with room for `count` entries, or null if no queue can be had.
  Lane* reserve(Kind kind, std::size_t count) noexcept {
    const bool ready =
        kind == Kind::heap && heap_lane_.queue != nullptr && Queues::room(*heap_lane_.queue) >= count;
    return ready ? &heap_lane_ : find_room(kind, count);
  }
  // Sets bytes aside under the cap, or past it if `exempt`. Ends with a full fence.
  bool admit(Lane& lane, std::uint64_t bytes, bool exempt) noexcept;
  // Takes back what admit() set aside.
  static void withdraw(Lane& lane) noexcept { lane.queue->promised_bytes.store(lane.queued_bytes, kRelaxed); }
  // Queues a free for each block, like `model` but with consecutive ids.
  void append(Lane& lane, Entry model, std::span<const Claim> blocks) noexcept;
  void release_queues() noexcept;

 private:
  Lane* find_room(Kind kind, std::size_t count) noexcept;
  void release(Lane& lane) noexcept;

  Tracker& tracker_;
  Place place_;
  Lane heap_lane_;
  std::array<Lane, kQueuesPerActor - 1> other_lanes_;
  unsigned evictions_ = 0;
  Instant next_admission_{};
};

inline bool Appender::admit(Lane& lane, std::uint64_t bytes, bool exempt) noexcept {
  if (exempt) {
    lane.queue->promised_bytes.store(lane.queued_bytes + bytes, kRelaxed);
    full_fence();  // stands in for the one in Queues::admit(), which callers use as [A]
    return true;
  }
  if (tracker_.queues.admit(*lane.queue, lane.queued_bytes + bytes, next_admission_)) return true;
  withdraw(lane);
  return false;
}

inline void Appender::append(Lane& lane, Entry model, std::span<const Claim> blocks) noexcept {
  std::uint64_t tail = lane.queue->tail.load(kRelaxed);
  for (const Claim& claim : blocks) {
    model.block = claim.block.bits();
    model.state = claim.state;
    model.queued_bytes = lane.queued_bytes += tracker_.heap.bytes(claim.block);
    tracker_.queues.write(*lane.queue, tail++, model);
    model.id = FreeId{static_cast<std::uint64_t>(model.id) + bit(kActorBits)};
  }
  lane.queue->promised_bytes.store(lane.queued_bytes, kRelaxed);
  step("queue.written");
  tracker_.queues.publish(*lane.queue, tail);
}

}  // namespace gracetree::host
