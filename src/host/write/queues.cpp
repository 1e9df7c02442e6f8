#include "host/write/queues.hpp"

#include <algorithm>

#include "host/os/steps.hpp"

namespace gracetree::host {
namespace {

constexpr std::size_t kProbes = 64;                // for an unused queue, before the pool grows
constexpr std::uint64_t kProbeStride = 1'000'003;  // a prime larger than most pools
constexpr std::uint64_t kLeastRoom = kMaxAlsoRetired + 1;

bool empty(const Queue& queue) { return queue.head.load() == queue.tail.load(); }

}  // namespace

template <class Check>
bool Queues::try_acquire(Queue& queue, std::uint64_t owner, QueueUse use, Check usable) noexcept {
  if (queue.owner.load() != 0 || queue.kept_for.load() > use || !usable(queue) ||
      !swap_if(queue.owner, 0, owner))
    return false;
  step("queue.acquired");
  if (!usable(queue)) {  // another took it, added to it and let go since the first look
    release(queue, owner);
    return false;
  }
  // A consumer raises freed_bytes before the head, so it is the running total once no entry is left.
  const std::optional<Entry> newest = peek(queue, queue.tail.load() - 1);
  queue.promised_bytes.store(newest ? newest->queued_bytes : queue.freed_bytes.load());
  queue.allowance.store(0, kRelaxed);
  return true;
}

Queue* Queues::acquire(std::uint64_t owner, Kind kind, std::uint64_t gate, QueueUse use) noexcept {
  // Parked entries come a few at a time and may stay for long, so they fill a queue before they take another.
  if (kind == FreeTarget::kParkedKind) {
    if (Queue* queue = acquire_roomy(owner, kind, gate, use)) return queue;
  }
  for (;;) {
    const std::span<Queue> used = in_use();
    const auto probe = [&](std::size_t count, std::uint64_t stride) -> Queue* {
      const std::uint64_t start = used.size() > kProbes ? probe_.fetch_add(count, kRelaxed) : 0;
      for (std::size_t i = 0; i < count; ++i) {
        Queue& queue = used[(start + i) * stride % used.size()];
        if (try_acquire(queue, owner, use, empty)) return &queue;
      }
      return nullptr;
    };
    if (Queue* queue = probe(std::min(used.size(), kProbes), kProbeStride)) return queue;
    if (Queue* queue = acquire_roomy(owner, kind, gate, use)) return queue;
    if (!grow(used.size(), use)) return probe(used.size(), 1);
    if (Queue& fresh = segment_.queues[used.size()]; try_acquire(fresh, owner, use, empty)) return &fresh;
  }
}

// False if the pool cannot have more than `used` queues. It dips into the spare ones only when it must.
bool Queues::grow(std::size_t used, QueueUse use) noexcept {
  const std::span<Queue> rest = segment_.queues.subspan(used);
  const auto commit_for = [&](QueueUse need) {
    // Thousands of writers may be here at once, in sections, and would queue for the kernel's page locks.
    const std::size_t first = std::max<std::size_t>(used, committed_.load());
    const std::size_t end = used + std::min(1 + spare_queues(need), rest.size());
    if (first < end && !segment_.commit(&segment_.queues[first], (end - first) * sizeof(Queue))) return false;
    raise(committed_, end);
    return true;
  };
  if (rest.empty()) return false;
  if (!commit_for(QueueUse::owning)) {
    if (use == QueueUse::owning || !commit_for(use)) return false;
    if (header_.queues_used.load() == used) rest.front().kept_for.store(use);
  }
  swap_if(header_.queues_used, used, used + 1);
  return true;
}

Queue* Queues::acquire_roomy(std::uint64_t owner, Kind kind, std::uint64_t gate, QueueUse use) noexcept {
  const std::span<Word> bitmap = segment_.holdings.roomy_queues.first((in_use().size() + 63) / 64);
  for (std::size_t word = 0; word < bitmap.size(); ++word) {
    for (std::uint64_t left = bitmap[word].load(); left != 0; left &= left - 1) {
      const std::size_t index = word * 64 + static_cast<std::size_t>(std::countr_zero(left));
      Queue& queue = segment_.queues[index];
      const bool taken =
          try_acquire(queue, owner, use, [&](const Queue& seen) { return suits(seen, kind, gate); });
      if (taken || room(queue) < kLeastRoom) bitmap[word].fetch_and(~bit(index));
      if (taken) return &queue;
    }
  }
  return nullptr;
}

bool Queues::suits(const Queue& queue, Kind kind, std::uint64_t gate) const noexcept {
  const std::uint64_t tail = queue.tail.load();
  const std::uint64_t head = queue.head.load();
  if (head + kQueueEntries < tail + kLeastRoom) return false;
  const std::uint64_t highest_gate = std::max(gate, header_.gate.load());
  for (std::uint64_t position = tail; position > head; --position) {
    const std::optional<Entry> entry = peek(queue, position - 1);
    if (entry && (entry->target.queue_kind() != kind || entry->gate > highest_gate)) return false;
  }
  return true;
}

void Queues::release(Queue& queue, std::uint64_t owner) noexcept {
  if (queue.owner.load() != owner) return;
  mark_if_pending(queue);
  offer(queue);
  step("queue.releasing");
  swap_if(queue.owner, owner, 0);
}

void Queues::offer(const Queue& queue) noexcept {
  if (const std::size_t index = index_of_queue(queue); !empty(queue) && room(queue) >= kLeastRoom)
    set_bit(segment_.holdings.roomy_queues[index / 64], index);
}

void Queues::end_offer(const Queue& queue) noexcept {
  const std::size_t index = index_of_queue(queue);
  Word& offers = segment_.holdings.roomy_queues[index / 64];
  if ((offers.load() & bit(index)) != 0) offers.fetch_and(~bit(index));
}

void Queues::end_offer_if_empty(const Queue& queue) noexcept {
  if (!empty(queue)) return;
  end_offer(queue);  // then `tail` is read: pairs with the fence in announce()
  offer(queue);
}

// The swap pairs with announce() and JobLease::resign(): they see the gate open, or the caller sees their
// work.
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

// Again if an entry may have moved meanwhile from a later queue to an earlier one; see parking.hpp.
std::uint64_t Queues::add_up(std::uint64_t epoch) const noexcept {
  const auto moves = [&] { return segment_.pins.header != nullptr ? segment_.pins.header->moves.load() : 0; };
  for (;;) {
    const std::uint64_t moves_before = moves();
    std::uint64_t total = 0;
    for (const Queue& other : in_use()) {
      const bool allowed = other.owner.load() != 0 && other.allowance_epoch.load() >= epoch;
      const std::uint64_t set_aside = allowed ? other.allowance.load() : 0;
      total += std::max(set_aside, pending_bytes(other));
    }
    if (moves() == moves_before) return total;
  }
}

bool Queues::fits(Queue& queue, std::uint64_t allowance) noexcept {
  const std::uint64_t epoch = header_.cap_epoch.load();
  queue.allowance.store(allowance);
  queue.allowance_epoch.store(epoch);
  TrackingHeader& tracking = *segment_.tracking.header;
  const std::uint64_t granted = count_as_granted(allowance);
  if (in_use().size() > kProbes && static_cast<std::int64_t>(tracking.grantable_bytes.load() - granted) >= 0)
    return true;
  const std::uint64_t total = add_up(epoch);
  if (total > segment_.shape().retired_limit) return false;
  raise(tracking.grantable_bytes, granted + segment_.shape().retired_limit - total);
  return true;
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
