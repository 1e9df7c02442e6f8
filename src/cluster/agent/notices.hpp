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

  struct Recent {
    protocol::Notice notice;
    Clock::time_point since;
    Clock::time_point until;  ///< Put off for as long as what it reports goes on.
  };

  [[nodiscard]] bool any_hold_expires(Clock::time_point now);
  void renew_holds(const std::vector<ProcessorInfo>& processors, Clock::time_point now);

  const Domain& domain_;
  std::mutex mutex_;
  std::deque<Recent> recent_;  // Guarded by mutex_.
  std::shared_ptr<void> subscription_;
};

}  // namespace gracetree::cluster
