#include "host/write/appender.hpp"

#include <algorithm>

namespace gracetree::host {

Appender::Tenure Appender::choose_tenure() noexcept {
  const std::size_t queues = tracker_.queues.in_use().size();
  if (use_ != QueueUse::owning || pace_.earns_queue(queues)) return Tenure::owned;
  pace_.note_shared_call(now(), queues);
  return Tenure::shared;
}

Appender::Lane* Appender::find_room(Kind kind, std::size_t count, std::uint64_t gate) noexcept {
  Lane* lane = heap_lane_;
  if (kind != Kind::heap) {
    const auto found =
        std::find_if(lanes_.begin(), lanes_.end(), [&](const Lane& own) { return own.kind == kind; });
    lane = found != lanes_.end() ? &*found : &lanes_[1 + evictions_++ % (lanes_.size() - 1)];
    if (std::exchange(lane->kind, kind) != kind) release(*lane);
    if (lane == heap_lane_) heap_lane_ = lanes_.data();
    if (lane->has_room(count)) return lane;
  } else if (lane->queue != nullptr) {
    do {
      lane = lane == &lanes_.back() ? lanes_.data() : lane + 1;
    } while (lane->kind != Kind::heap);
    heap_lane_ = lane;
    if (lane->has_room(kQueueEntries)) return lane;
  }
  release(*lane);
  tracker_.roster.actor(place_.id).has_queues.store(true);
  set_bit(tracker_.segment.holdings.writers[index_of(place_.id) / 64], index_of(place_.id));
  const std::uint64_t owner = place_.life.token(place_.id);
  lane->queue = tracker_.queues.acquire(owner, kind, gate, use_);
  lane->tenure = choose_tenure();
  lane->unused = true;
  if (lane->queue == nullptr && use_ == QueueUse::owning && !tracker_.queues.all_in_use()) {
    lane->tenure = Tenure::passing;
    lane->queue = tracker_.queues.acquire(owner, kind, gate, QueueUse::passing);
  }
  if (lane->queue == nullptr) return nullptr;
  lane->queued_bytes = lane->queue->promised_bytes.load(kRelaxed);
  return lane;
}

void Appender::release(Lane& lane) noexcept {
  if (lane.queue != nullptr)
    tracker_.queues.release(*std::exchange(lane.queue, nullptr), place_.life.token(place_.id));
}

void Appender::release_queues() noexcept {
  for (Lane& lane : lanes_) {
    release(lane);
    lane.kind = Kind::heap;
  }
}

}  // namespace gracetree::host
