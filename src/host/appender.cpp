#include "host/appender.hpp"

#include <algorithm>

namespace gracetree::host {

Appender::Lane* Appender::find_room(Kind kind, std::size_t count) noexcept {
  Lane* lane = heap_lane_;
  if (kind != Kind::heap) {
    const auto found = std::find_if(other_lanes_.begin(), other_lanes_.end(),
                                    [&](const Lane& other) { return other.kind == kind; });
    lane = found != other_lanes_.end() ? &*found : &other_lanes_[evictions_++ % other_lanes_.size()];
    if (std::exchange(lane->kind, kind) != kind) release(*lane);
    if (lane->has_room(count)) return lane;
  } else if (lane->queue != nullptr) {
    lane = heap_lane_ = lane == &heap_lanes_.back() ? heap_lanes_.data() : lane + 1;
    if (lane->has_room(kQueueEntries)) return lane;
  }
  release(*lane);
  tracker_.roster.actor(place_.id).has_queues.store(true);
  lane->queue = tracker_.queues.acquire(place_.life.token(place_.id));
  if (lane->queue == nullptr) return nullptr;
  lane->queued_bytes = lane->queue->promised_bytes.load(kRelaxed);
  return lane;
}

void Appender::release(Lane& lane) noexcept {
  if (lane.queue != nullptr)
    tracker_.queues.release(*std::exchange(lane.queue, nullptr), place_.life.token(place_.id));
}

void Appender::release_queues() noexcept {
  for (Lane& lane : heap_lanes_) release(lane);
  for (Lane& lane : other_lanes_) release(lane);
}

}  // namespace gracetree::host
