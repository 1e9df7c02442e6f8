// Serves children that are further behind than the root's cache, from the store.
#pragma once

#include "cluster/protocol/coordinator/reception.hpp"

namespace gracetree::protocol {

class Backfill {
 public:
  Backfill(RootState& root, Reception& reception) : root_(root), reception_(reception) {}

  /// Starts a read, if a child needs one. `committing` says that batches are being written.
  void poll(Turn& turn, bool committing);
  /// Takes that read's answer. Throws Malformed if a value is not a batch.
  void receive(const std::vector<Frame>& values, Time now);

 private:
  RootState& root_;
  Reception& reception_;
  Time read_at_;
  std::uint64_t read_at_offset_ = 0;  ///< The size of the log when that read began.
  std::uint64_t read_bytes_ = 0;
  Time rested_at_ = kLongAgo;  ///< From that read.
};

}  // namespace gracetree::protocol
