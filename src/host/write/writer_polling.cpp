// When a writer starts grace periods, waits for them and runs its own frees.
#include "host/write/writer.hpp"

namespace gracetree::host {
namespace {

// A writer with this many frees waiting reads the clock and collects only once in as many retirements. With
// more waiting it does so more rarely, up to the second figure.
constexpr std::uint64_t kBusyStride = 32;
constexpr std::uint64_t kLongestStride = 256;
constexpr std::uint64_t kManyBytes = 16 << 20;  // waiting in a queue; then it collects at every call
constexpr std::uint64_t kMostCollected = 2 * kLongestStride;  // in one step
// A housekeeper keeps its slow tick for this long after a writer has polled, which spares rare writes a
// wakeup.
constexpr Duration kPollingLasts = 1s;

}  // namespace

// A writer with no free waiting has time to read the clock. It starts the grace period before it queues the
// free, since after a quiet spell each of the queue's lines is a cache miss.
void Writer::start_early(const FreeParams& terms) noexcept {
  if (terms.target.kind() != Kind::heap || terms.gate != 0) return;
  const Instant time = now();
  if (tracker_.grace.start_paced(newest_, Pace::retiring, time)) waiter_.started(time);
}

// Starts the grace period, collects earlier frees, and makes sure of a housekeeper in case no call follows.
void Writer::after_retiring(Queue& queue, std::uint64_t count) noexcept {
  JobLease& reaping = tracker_.header.reaping;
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
  if (tracker_.grace.start_paced(newest_, Pace::retiring, time)) waiter_.started(time);
  sections_.catch_up();
  if (collector_.waiting() > count) collect_at(time, kMostCollected);
  reaping.summon(time);
}

std::size_t Writer::collect() noexcept {
  end_series();
  sections_.catch_up();
  if (collector_.waiting() == 0 || !tracker_.segment.usable()) return 0;
  const Instant time = now();
  if (tracker_.grace.start_paced(newest_, Pace::collecting, time)) {
    waiter_.started(time);
    sections_.catch_up();
  }
  collect_at(time, kMostCollected);
  if (collector_.waiting() != 0) return collector_.waiting();
  std::atomic<Instant>& until = tracker_.segment.tracking.header->polled_until;
  if (until.load(kRelaxed) < time + kPollingLasts / 2) until.store(time + kPollingLasts, kRelaxed);
  return 0;
}

void Writer::collect_at(Instant time, std::uint64_t enough) noexcept {
  const std::optional<Ticket> ticket = collector_.oldest();
  if (!ticket) return;
  const Ticket completed = tracker_.grace.advance(waiter_, time);
  if (completed >= *ticket) collector_.drain(completed, enough);
  collector_.help(completed);
}

void Writer::open_gate(std::uint64_t gate) noexcept {
  end_series();
  if (!tracker_.segment.usable() || !tracker_.queues.open_gate(gate)) return;
  collect_at(now(), collector_.waiting());
  bool left = false;
  tracker_.queues.for_each_pending(
      [&](const Queue& queue) { left = left || tracker_.queues.open_front(queue); });
  if (left) tracker_.header.reaping.summon_now(now());
}

}  // namespace gracetree::host
