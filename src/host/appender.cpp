#include "host/appender.hpp"

#include <algorithm>

namespace gracetree::host {

Appender::Lane* Appender::reserve(Kind kind, std::size_t count) noexcept {
  Lane* lane = &heap_lane_;
  if (kind != Kind::heap) {
    const auto found = std::find_if(other_lanes_.begin(), other_lanes_.end(),
                                    [&](const Lane& other) { return other.kind == kind; });
    lane = found != other_lanes_.end() ? &*found : &other_lanes_.emplace_back(Lane{kind});
  }
  if (lane->queue != nullptr && Queues::room(*lane->queue) >= count) return lane;
  release(*lane);
  tracker_.roster.actor(place_.id).has_queues.store(true);
  const bool recycles = kind == Kind::heap && tracker_.roster.is_processor(place_.id);
  lane->queue = tracker_.queues.acquire(place_.life.token(place_.id), recycles);
  if (lane->queue == nullptr) return nullptr;
  lane->queued_bytes = lane->queue->promised_bytes.load(kRelaxed);
  return lane;
}

bool Appender::admit(Lane& lane, std::uint64_t bytes, bool exempt) noexcept {
  if (exempt) {
    lane.queue->promised_bytes.store(lane.queued_bytes + bytes, kRelaxed);
    full_fence();  // stands in for the one in Queues::admit(), which callers use as [A]
    return true;
  }
  if (tracker_.queues.admit(*lane.queue, lane.queued_bytes + bytes, next_admission_)) return true;
  withdraw(lane);
  return false;
}

void Appender::append(Lane& lane, Entry model, std::span<const Claim> blocks) noexcept {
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

void Appender::release(Lane& lane) noexcept {
  if (lane.queue != nullptr)
    tracker_.queues.release(*std::exchange(lane.queue, nullptr), place_.life.token(place_.id));
}

void Appender::release_queues() noexcept {
  release(heap_lane_);
  for (Lane& lane : other_lanes_) release(lane);
}

}  // namespace gracetree::host
