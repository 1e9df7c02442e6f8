// Keeps records out of the log for a moment, so that a loader can confirm the log's last record.
//
// The root first times one confirmation while records flow. It then holds them for at most the longest such
// round trip and kAnswerSlack. If that was not enough, it lets them go and starts again. So a loader that
// does not answer holds up nobody.
#pragma once

#include "cluster/protocol/coordinator/root_state.hpp"

namespace gracetree::protocol {

/// For one load.
class SwitchHold {
 public:
  /// For each poll in which the Switch lacks only the loader's confirmation. Returns why the load must be
  /// given up, or null.
  const char* poll(const RootState& root, const Readiness& readiness, PollClock& clock);
  [[nodiscard]] bool holds_runs() const { return step_ == Step::kHolding; }

 private:
  enum class Step : std::uint8_t { kResting, kTiming, kHolding };

  void begin(Step step, Time now);

  Step step_ = Step::kResting;
  Time step_began_;
  Time rest_ends_ = kLongAgo;
  Position awaited_;  ///< The record whose confirmation ends this step,
  Time awaited_at_;   ///< and when it was first seen to be the last.
  Duration round_trip_{};
  unsigned holds_ = 0;
  std::optional<Time> first_poll_;
  Time answered_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
