#include "host/write/queues.hpp"

#include <algorithm>

#include "host/os/steps.hpp"

namespace gracetree::host {
namespace {

constexpr std::size_t kProbes = 64;                // for an unused queue, before the pool grows
constexpr std::uint64_t kProbeStride = 1'000'003;  // a prime larger than most pools

bool empty(const Queue& queue) { return queue.head.load() == queue.tail.load(); }

}  // namespace

Queue* Queues::acquire(std::uint64_t owner) noexcept {
  for (;;) {
    const std::span<Queue> used = in_use();
    const bool can_grow = used.size() < segment_.queues.size();
    const auto probe = [&](std::size_t count, std::uint64_t stride) -> Queue* {
      const std::uint64_t start = used.size() > kProbes ? probe_.fetch_add(count, kRelaxed) : 0;
      for (std::size_t i = 0; i < count; ++i) {
        Queue& queue = used[(start + i) * stride % used.size()];
        if (try_acquire(queue, owner)) return &queue;
      }
      return nullptr;
    };
    if (Queue* queue = probe(std::min(used.size(), kProbes), kProbeStride)) return queue;
    if (!can_grow || !segment_.commit(&segment_.queues[used.size()], sizeof(Queue)))
      return probe(used.size(), 1);
    swap_if(header_.queues_used, used.size(), used.size() + 1);
    if (Queue& fresh = segment_.queues[used.size()]; try_acquire(fresh, owner)) return &fresh;
  }
}

bool Queues::try_acquire(Queue& queue, std::uint64_t owner) noexcept {
  if (queue.owner.load() != 0 || !empty(queue) || !swap_if(queue.owner, 0, owner)) return false;
  step("queue.acquired");
  if (!empty(queue)) {  // another took it, filled it and let go since the first look
    queue.owner.store(0);
    return false;
  }
  queue.promised_bytes.store(queue.freed_bytes.load());
  queue.allowance.store(0, kRelaxed);
  return true;
}

void Queues::release(Queue& queue, std::uint64_t owner) noexcept {
  if (queue.owner.load() != owner) return;
  mark_if_pending(queue);
  step("queue.releasing");
  swap_if(queue.owner, owner, 0);
}

// The swap pairs with announce() and Duty::resign(): they see the gate open, or the caller sees their work.
bool Queues::open_gate(std::uint64_t gate) noexcept {
  std::uint64_t seen = header_.gate.load();
  while (seen < gate && !header_.gate.compare_exchange_weak(seen, gate)) {
  }
  return seen < gate;
}

std::uint64_t Queues::pending_bytes(const Queue& queue) noexcept {
  if (queue.owner.load() == 0 && empty(queue)) return 0;
  const std::uint64_t freed = queue.freed_bytes.load();
  return std::max(queue.promised_bytes.load(), freed) - freed;
}

bool Queues::renew_allowance(Queue& queue, std::uint64_t pending, Instant& next_attempt) noexcept {
  const Instant start = now();
  if (start < next_attempt) return false;
  const Shape& shape = segment_.shape();
  if (fits(queue, 2 * pending + shape.retired_limit / (4 * std::uint64_t{shape.processors}))) return true;
  header_.cap_epoch.fetch_add(1);
  if (fits(queue, pending)) return true;
  queue.allowance.store(0);
  // With a long backlog, adding up is slow. A refused writer spends at most a tenth of its time on it.
  if (in_use().size() > kProbes) next_attempt = start + std::min<Duration>(10 * (now() - start), 10ms);
  return false;
}

bool Queues::fits(Queue& queue, std::uint64_t allowance) noexcept {
  const std::uint64_t epoch = header_.cap_epoch.load();
  queue.allowance.store(allowance);
  queue.allowance_epoch.store(epoch);
  full_fence();  // pairs with itself in other writers
  std::uint64_t total = 0;
  for (const Queue& other : in_use()) {
    const bool allowed = other.owner.load() != 0 && other.allowance_epoch.load() >= epoch;
    const std::uint64_t set_aside = allowed ? other.allowance.load() : 0;
    total += std::max(set_aside, pending_bytes(other));
  }
  return total <= segment_.shape().retired_limit;
}

std::optional<Entry> Queues::front(const Queue& queue) noexcept {
  while (!empty(queue)) {
    if (const auto entry = peek(queue, queue.head.load())) return entry;
  }
  return std::nullopt;
}

void Queues::pass(Queue& queue, std::uint64_t first, std::uint64_t end, std::uint64_t queued_bytes) noexcept {
  const std::uint64_t sample = queue.sample_position.load(kAcquire);
  const Instant sample_start = queue.sample_start.load(kRelaxed);
  raise(queue.freed_bytes, queued_bytes);
  step("queue.credited");
  if (!raise(queue.head, end) || sample <= first || sample > end) return;
  const auto nanoseconds = static_cast<std::uint64_t>(std::max(now() - sample_start, 0ns).count());
  auto& buckets = header_.latency_buckets;
  buckets[std::min<std::size_t>(std::bit_width(nanoseconds), buckets.size() - 1)].fetch_add(1, kRelaxed);
}

void Queues::mark_if_pending(const Queue& queue) noexcept {
  if (!empty(queue)) mark(queue);
}

// If the caller stops between the two steps, the next roll call marks the queue again.
void Queues::unmark_if_empty(const Queue& queue) noexcept {
  if (!empty(queue)) return;
  const std::size_t index = index_of_queue(queue);
  segment_.pending_queues[index / 64].fetch_and(~bit(index));  // then `tail` is read: pairs with announce()
  step("queue.unmarked");
  mark_if_pending(queue);
}

}  // namespace gracetree::host
