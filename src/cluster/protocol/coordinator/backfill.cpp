#include "cluster/protocol/coordinator/backfill.hpp"

namespace gracetree::protocol {
namespace {

/// A read for checkpointers waits this many times as long as the last one took.
constexpr int kRestPerRead = 8;
/// But checkpointers must gain on the log, so that wait ends once the log has grown by this part of that
/// read.
constexpr std::uint64_t kLeastGain = 4;

}  // namespace

void Backfill::poll(PollClock& clock, bool committing) {
  began_at_ = std::min(began_at_, clock.now());
  if (root_.store.reading()) return;
  // A member that is behind holds up frees, so it goes before guests, and nobody waits for a checkpointer.
  // Then the one furthest behind goes, so that it meets the others and one read serves them all.
  const auto rank = [this](const Child& child) {
    return std::tuple(root_.is_checkpointer(child), root_.ledger.find(child.incarnation) == nullptr,
                      child.sent_batches);
  };
  const Child* chosen = nullptr;
  for (const Child& child : root_.children.all()) {
    if (child.sent_batches >= root_.log.base().batches || !child.has_room()) continue;
    if (child.sent_batches == root_.damaged_after && !clock.due(retry_at_)) continue;
    if (chosen == nullptr || rank(child) < rank(*chosen)) chosen = &child;
  }
  if (chosen == nullptr) return;
  // Feeding three checkpointers flat out would starve the commits, and cost a one-core root its place.
  const bool can_wait =
      root_.is_checkpointer(*chosen) && committing && root_.ledger.load().log <= root_.config.log_limit / 2;
  const std::uint64_t head = root_.log.head().offset;
  // A new root's log grows by the backlog of the takeover, which is no measure of the load, and is more
  // urgent.
  const bool is_new = clock.now() - began_at_ < root_.config.link_timeout;
  const bool gains = is_new || kLeastGain * (head - read_at_offset_) <= read_bytes_;
  if (can_wait && gains && !clock.due(rested_at_)) return;
  read_at_offset_ = head;
  read_at_ = clock.now();
  wanted_after_ = chosen->sent_batches;
  if (held_ && held_->previous.batches != wanted_after_) held_.reset();
  root_.store.read_batches(wanted_after_ + (held_ ? 1 : 0), clock.now(), can_wait);
}

// A stored batch has no checksum. Its hash is in the next batch, or in the root's cache.
void Backfill::keep_sound(Batches& batches, Time now) {
  for (auto each = batches.begin(); each != batches.end(); ++each) {
    const LogPoint& point = (*each)->point;
    const bool cached = root_.log.reaches(point.batches);
    if (!cached && each + 1 == batches.end()) {
      held_ = *each;
      return batches.pop_back();
    }
    if (point == (cached ? root_.log.point(point.batches) : each[1]->previous)) continue;
    batches.erase(each, batches.end());
    return note_damage_after(batches, now);
  }
}

void Backfill::note_damage_after(const Batches& batches, Time now) {
  const std::uint64_t sound = batches.empty() ? wanted_after_ : batches.back()->point.batches;
  if (std::exchange(root_.damaged_after, sound) != sound)
    root_.driver.note("the stored log is damaged after batch " + std::to_string(sound) +
                      ", so a member that needs the next one waits, unless it can start from a checkpoint");
  retry_at_ = now + root_.config.link_timeout;
}

void Backfill::receive(const std::vector<Frame>& values, Time now) {
  rested_at_ = now + std::min(kRestPerRead * (now - read_at_), root_.config.heartbeat / 2);
  Batches batches;
  if (held_) batches.push_back(std::exchange(held_, nullptr));
  read_bytes_ = 0;
  // A trim may have overtaken the read, and the store may be ahead of the root by one write.
  const auto expects_after = [this](std::uint64_t before) {
    return wanted_after_ >= root_.ledger.trimmed().batches && before < root_.log.head().batches;
  };
  // SQLite ends a read at a damaged key of its index, with no error.
  bool damaged =
      values.empty() && root_.config.coordinators.is_lone() && expects_after(wanted_after_ + batches.size());
  try {
    for (const Frame& value : values) {
      read_bytes_ += value->size() + kBatchOverheadBytes;
      std::shared_ptr<const Batch> batch = open_batch(value);
      const std::uint64_t before = wanted_after_ + batches.size();
      damaged = expects_after(before) && batch->previous.batches != before;
      if (damaged) break;
      if (batch->point.batches <= root_.log.head().batches) batches.push_back(std::move(batch));
    }
  } catch (const Malformed&) {
    if (!root_.config.coordinators.is_lone()) throw;  // Another root may have a sound copy.
    damaged = true;
  }
  keep_sound(batches, now);
  if (damaged) note_damage_after(batches, now);
  for (const Child& child : root_.children.feed(batches, now)) {
    if (!child.cached) reception_.note_lost_log(child.address, child.incarnation, now);
    const Position have = child.unverified.value_or(LogPoint{}).position;
    root_.children.send(child, to_frame(Refuse{child.link, Reason::kLogDiffers, have}));
  }
}

}  // namespace gracetree::protocol
