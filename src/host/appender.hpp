// One actor's end of the queues: it owns one for each kind that it retires.
#pragma once

#include <vector>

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
  Lane* reserve(Kind kind, std::size_t count) noexcept;
  // Sets bytes aside under the cap, or past it if `exempt`. Ends with a full fence.
  bool admit(Lane& lane, std::uint64_t bytes, bool exempt) noexcept;
  // Takes back what admit() set aside.
  static void withdraw(Lane& lane) noexcept { lane.queue->promised_bytes.store(lane.queued_bytes, kRelaxed); }
  // Queues a free for each block, like `model` but with consecutive ids.
  void append(Lane& lane, Entry model, std::span<const Claim> blocks) noexcept;
  void release_queues() noexcept;

 private:
  void release(Lane& lane) noexcept;

  Tracker& tracker_;
  Place place_;
  Lane heap_lane_;
  std::vector<Lane> other_lanes_;
  Instant next_admission_{};
};

}  // namespace gracetree::host
