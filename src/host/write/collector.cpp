#include "host/write/collector.hpp"

#include <algorithm>

#include "host/os/try_allocating.hpp"

namespace gracetree::host {
namespace {

// A run is about a queue long, or longer. Behind a gate that stays closed, the note would grow for ever.
constexpr std::size_t kMostRuns = 1024;

}  // namespace

void Collector::begin(Run run) noexcept {
  if (runs_.size() == kMostRuns) {
    waiting_ -= runs_.front().end - runs_.front().next;
    runs_.erase(runs_.begin());
  }
  // Housekeepers run the frees that are not noted.
  if (!try_allocating([&] { runs_.push_back(run); })) waiting_ -= run.end - run.next;
}

// Drops what has run from the front of the note.
Queue* Collector::oldest_queue() noexcept {
  auto run = runs_.begin();
  for (; run != runs_.end(); ++run) {
    const std::uint64_t next = std::clamp(run->queue->head.load(kAcquire), run->next, run->end);
    waiting_ -= next - std::exchange(run->next, next);
    if (next < run->end) break;
  }
  runs_.erase(runs_.begin(), run);
  return runs_.empty() ? nullptr : runs_.front().queue;
}

std::optional<Ticket> Collector::oldest() noexcept {
  const Queue* queue = oldest_queue();
  const std::optional<Entry> front = queue != nullptr ? tracker_.queues.open_front(*queue) : std::nullopt;
  return front ? std::optional(front->ticket) : std::nullopt;
}

void Collector::drain(Ticket completed, std::uint64_t enough) noexcept {
  std::uint64_t done = 0;
  for (Queue* queue = oldest_queue(); queue != nullptr && done < enough; queue = oldest_queue()) {
    const std::span<const BlockVersion> blocks = freer_.drain(*queue, completed, freed_);
    if (blocks.empty()) break;
    cache_.add(blocks);
    done += blocks.size();
  }
  cache_.warm();
}

// The blocks go back to the heap. In this writer's cache they would be lost to the writers that need them.
void Collector::help(Ticket completed) noexcept {
  if (!tracker_.options.runs_frees || std::exchange(helped_, completed) == completed) return;
  std::size_t steps = 0;
  tracker_.queues.for_each_offered([&](Queue& queue) {
    if (steps >= Freer::kBatch) return;
    steps += 1 + freer_.drain(queue, completed);
    tracker_.queues.end_offer_if_empty(queue);
  });
}

void Collector::forget() noexcept {
  unoffered_ = nullptr;
  runs_.clear();
  waiting_ = 0;
}

}  // namespace gracetree::host
