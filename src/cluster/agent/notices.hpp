// What the host's own tracker has to tell the root: its recent reports, and who holds its grace period.
#pragma once

#include <deque>
#include <mutex>

#include "cluster/protocol/types.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

class Notices {
 public:
  explicit Notices(const Domain& domain);

  /// `held_for` is how long the agent has waited for a local grace period.
  std::vector<protocol::Notice> current(std::chrono::nanoseconds held_for);

 private:
  using Clock = std::chrono::steady_clock;

  const Domain& domain_;
  std::mutex mutex_;
  std::deque<std::pair<Clock::time_point, protocol::Notice>> recent_;  // Guarded by mutex_.
  std::shared_ptr<void> subscription_;
};

}  // namespace gracetree::cluster
