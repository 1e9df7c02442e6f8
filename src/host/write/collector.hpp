// A writer's own heap frees: where it has queued them, and running them before a housekeeper has to.
//
// All of this is a private note. Others may run the same frees, and take over a queue that the writer let go.
// A writer that goes idle may sleep before its frees fall due, and a housekeeper that has had nothing to do
// is slow to come. So it offers them to the writers that are still at work, which costs no wakeup.
#pragma once

#include "host/free/freer.hpp"
#include "host/heap/block_cache.hpp"

namespace gracetree::host {

class Collector {
 public:
  Collector(Tracker& tracker, ActorId actor, BlockCache& cache)
      : tracker_(tracker), freer_(tracker, actor), cache_(cache) {}

  // The writer has appended the last `count` entries of the queue.
  void note(Queue& queue, std::uint64_t count) noexcept {
    const std::uint64_t tail = queue.tail.load(kRelaxed);
    waiting_ += count;
    if (std::exchange(unoffered_, &queue) == nullptr) tracker_.queues.end_offer(queue);
    if (!runs_.empty() && runs_.back().queue == &queue && runs_.back().end == tail - count) {
      runs_.back().end = tail;
    } else {
      begin({&queue, tail - count, tail});
    }
  }
  // How many frees had not run at the last look.
  std::uint64_t waiting() const noexcept { return waiting_; }
  // Looks again. Returns the ticket of the oldest that has not run, unless its gate is closed.
  std::optional<Ticket> oldest() noexcept;
  // Runs due frees, oldest first, until it has run `enough`.
  void drain(Ticket completed, std::uint64_t enough) noexcept;
  // Offers the newest frees to other writers, until the next note().
  void offer() noexcept {
    if (unoffered_ != nullptr && tracker_.segment.usable()) [[unlikely]]
      tracker_.queues.offer(*std::exchange(unoffered_, nullptr));
  }
  // Runs some of the due frees that have been offered. It looks once for each value of `completed`.
  void help(Ticket completed) noexcept;
  // Leaves the rest to housekeepers.
  void forget() noexcept;

 private:
  struct Run {
    Queue* queue;
    std::uint64_t next;
    std::uint64_t end;
  };

  void begin(Run run) noexcept;
  Queue* oldest_queue() noexcept;

  Tracker& tracker_;
  Freer freer_;
  BlockCache& cache_;
  std::vector<Run> runs_;  // oldest first
  std::uint64_t waiting_ = 0;
  Queue* unoffered_ = nullptr;  // the last that was appended to, until offer()
  Ticket helped_;
  Freer::Freed freed_;
};

}  // namespace gracetree::host
