// When a writer starts grace periods, scans for them and runs its own frees.
#include "host/write/writer.hpp"

namespace gracetree::host {
namespace {

// A writer with this many frees waiting reads the clock and scans only once in as many retirements. With
// more waiting it does so more rarely, up to the second figure.
constexpr std::uint64_t kBusyStride = 32;
constexpr std::uint64_t kLongestStride = 256;
constexpr std::uint64_t kManyBytes = 16 << 20;  // waiting in a queue; then it scans at every call
constexpr std::uint64_t kMostCollected = 2 * kLongestStride;  // in one step

}  // namespace

// Starts the grace period, collects earlier frees, and makes sure of a housekeeper in case no call follows.
void Writer::after_retiring(Queue& queue, std::uint64_t count) noexcept {
  Duty& reaping = tracker_.header.reaping;
  const std::uint64_t tail = queue.tail.load(kRelaxed);
  const std::uint64_t head = queue.head.load(kRelaxed);
  const std::uint64_t waiting = std::max(tail - head, collector_.waiting());
  const bool on_stride = count >= until_stride_;
  until_stride_ = on_stride ? std::clamp(waiting / 2, kBusyStride, kLongestStride) : until_stride_ - count;
  if (tail - head >= kBusyStride && !on_stride && !reaping.vacant() &&
      Queues::pending_bytes(queue) < kManyBytes)
    return;
  const Instant time = now();
  if (on_stride && queue.sample_position.load(kRelaxed) <= head) {
    queue.sample_start.store(time, kRelaxed);
    queue.sample_position.store(tail, kRelease);
  }
  tracker_.grace.start_paced(newest_, Pace::retiring, time);
  if (collector_.waiting() > count) {
    collect_at(time, kMostCollected);
  } else {
    patience_.begin(now());
  }
  reaping.summon(time);
}

std::size_t Writer::collect() noexcept {
  if (collector_.waiting() == 0 || !tracker_.segment.usable()) return 0;
  const Instant time = now();
  tracker_.grace.start_paced(newest_, Pace::collecting, time);
  if (patience_.worth_scanning(time)) collect_at(time, kMostCollected);
  return collector_.waiting();
}

void Writer::collect_at(Instant time, std::uint64_t enough) noexcept {
  const std::optional<Ticket> ticket = collector_.oldest();
  if (!ticket) return;
  Ticket completed = tracker_.tree.completed();
  if (completed < *ticket && tracker_.tree.started() >= *ticket) completed = tracker_.grace.advance(time);
  patience_.scanned(completed >= *ticket);
  if (completed >= *ticket) collector_.drain(completed, enough);
}

void Writer::open_gate(std::uint64_t gate) noexcept {
  if (!tracker_.segment.usable() || !tracker_.queues.open_gate(gate)) return;
  collect_at(now(), collector_.waiting());
  bool left = false;
  tracker_.queues.for_each_pending(
      [&](const Queue& queue) { left = left || tracker_.queues.open_front(queue); });
  if (left) tracker_.header.reaping.summon_now(now());
}

}  // namespace gracetree::host
