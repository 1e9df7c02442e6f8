// The last batches that this coordinator's replica was given, so that its archive need not read them from
// etcd.
#pragma once

#include <deque>
#include <mutex>

#include "cluster/store/archive.hpp"

namespace gracetree::cluster {

/// Thread-safe. The batches always follow one another.
class RecentBatches {
 public:
  void add(std::shared_ptr<const protocol::Batch> batch);
  /// Whether the batches after number `after` are being added, and have yet to reach `head`.
  [[nodiscard]] bool are_coming(std::uint64_t after, const protocol::LogPoint& head) const;
  /// Returns the batches after number `after` through `head`, whose hash proves them to be the log's, or else
  /// none. Forgets those through `after`.
  Batches between(std::uint64_t after, const protocol::LogPoint& head);

 private:
  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<const protocol::Batch>> batches_;
  std::optional<protocol::LogPoint> end_;  // Of the last that was added.
};

}  // namespace gracetree::cluster
