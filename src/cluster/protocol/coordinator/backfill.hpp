// Serves children that are further behind than the root's cache, from the store.
#pragma once

#include "cluster/protocol/coordinator/reception.hpp"

namespace gracetree::protocol {

class Backfill {
 public:
  Backfill(RootState& root, Reception& reception) : root_(root), reception_(reception) {}

  /// Starts a read, if a child needs one. `committing` says that batches are being written.
  void poll(PollClock& clock, bool committing);
  /// Takes that read's answer. Throws Malformed if a value is not a batch, unless this coordinator is alone.
  void receive(const std::vector<Frame>& values, Time now);

 private:
  using Batches = std::vector<std::shared_ptr<const Batch>>;

  /// Cuts them off before the first whose hash is not confirmed.
  void keep_sound(Batches& batches, Time now);
  void note_damage_after(const Batches& batches, Time now);

  RootState& root_;
  Reception& reception_;
  Time began_at_ = Time::max();
  Time read_at_;
  std::uint64_t read_at_offset_ = 0;  ///< The size of the log when that read began.
  std::uint64_t read_bytes_ = 0;
  Time rested_at_ = kLongAgo;          ///< From that read.
  std::uint64_t wanted_after_ = 0;     ///< The batches that the child of that read had.
  std::shared_ptr<const Batch> held_;  ///< The last of a read, which the next read confirms.
  Time retry_at_ = kLongAgo;           ///< For the children that have reached the damage.
};

}  // namespace gracetree::protocol
