// The most recent batches, as the frames that children are sent.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "cluster/protocol/invariant.hpp"
#include "cluster/protocol/log/batch.hpp"
#include "cluster/protocol/log/byte_queue.hpp"

namespace gracetree::protocol {

class LogCache {
 public:
  struct Entry {
    LogPoint point;
    Frame frame;
  };

  /// The root packs all but the newest frame, since it makes and drops many large strings between any two.
  /// A host packs only huge frames, so that they use the memory of the small ones that they pushed out.
  enum class Storage : std::uint8_t { kShared, kPacked };

  LogCache(const LogPoint& start, std::uint64_t capacity, Storage storage = Storage::kShared)
      : base_(start), capacity_(capacity), storage_(storage) {}

  /// The point before the oldest batch held.
  [[nodiscard]] const LogPoint& base() const { return base_; }
  [[nodiscard]] const LogPoint& head() const { return entries_.empty() ? base_ : entries_.back().point; }
  /// Whether the first `batches` batches end between base() and head().
  [[nodiscard]] bool reaches(std::uint64_t batches) const {
    return batches >= base_.batches && batches <= head().batches;
  }
  /// Whether relays too are likely to hold the log from this offset on.
  [[nodiscard]] bool is_recent(std::uint64_t offset) const { return offset + capacity_ / 2 >= head().offset; }
  /// Where they end.
  [[nodiscard]] const LogPoint& point(std::uint64_t batches) const {
    ensure(reaches(batches), "only a cached point is looked up");
    return batches == base_.batches ? base_ : entries_[batches - 1 - base_.batches].point;
  }
  /// The end of the last batch that lies wholly at or before `position`, unless that is before base().
  [[nodiscard]] std::optional<LogPoint> point_through(Position position) const {
    const auto after = std::partition_point(
        entries_.begin(), entries_.end(), [&](const Held& held) { return held.point.position <= position; });
    if (after != entries_.begin()) return std::prev(after)->point;
    return base_.position <= position ? std::optional(base_) : std::nullopt;
  }
  /// The batch that follows them, which must exist.
  [[nodiscard]] Entry after(std::uint64_t batches) const {
    const Held& held = entries_[batches - base_.batches];
    return {held.point, held.frame ? held.frame : share(packed_.copy(held.packed_at, held.packed_bytes))};
  }

  void append(const Batch& batch) {
    ensure(batch.previous == head(), "a batch extends the log that it is added to");
    if (!entries_.empty() &&
        (storage_ == Storage::kPacked || entries_.back().frame->size() >= kHugeFrameBytes)) {
      Held& last = entries_.back();
      last.packed_bytes = last.frame->size();
      packed_.append(*std::exchange(last.frame, nullptr));
    }
    entries_.push_back({batch.point, batch.frame, packed_.end()});
    while (entries_.size() > 1 && head().offset - base_.offset > capacity_) {
      base_ = entries_.front().point;
      entries_.pop_front();
    }
    packed_.drop_before(entries_.front().packed_at);
    if (storage_ == Storage::kShared) packed_.free_spare_blocks();
  }

 private:
  static constexpr std::size_t kHugeFrameBytes = 4 << 20;

  struct Held {
    LogPoint point;
    Frame frame;  ///< Null once it is packed.
    std::uint64_t packed_at = 0;
    std::uint64_t packed_bytes = 0;
  };

  LogPoint base_;
  std::uint64_t capacity_;
  Storage storage_;
  std::deque<Held> entries_;
  ByteQueue packed_;
};

}  // namespace gracetree::protocol
