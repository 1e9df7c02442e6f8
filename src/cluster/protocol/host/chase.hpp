// Tells when a guest's replica is near enough to the head to join, from when on every free waits for it.
//
// The replica runs laps, each to where the head was as the lap began, until one is short or no shorter than
// the last. Under load the guest then rests: the guests that feed it may not be level yet, and it sees the
// head only through them. See journal/newcomers.md.
#pragma once

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

class Chase {
 public:
  void poll(PollClock& clock, Position applied, Position head, const Config& config) {
    const Time now = clock.now();
    if (step_ == Step::kWaiting) {
      step_ = Step::kRunning;
      first_target_ = target_ = head;
      since_ = now;
    }
    while (step_ == Step::kRunning && applied >= target_) {
      const Duration took = now - std::exchange(since_, now);
      if (took < config.link_timeout || took >= last_lap_) step_ = Step::kResting;
      last_lap_ = took;
      target_ = std::max(head, first_target_);
    }
    const auto logged =
        static_cast<std::int64_t>(std::min(target_.value - first_target_.value, kMostRecords));
    if (step_ == Step::kResting && clock.due(since_ + logged * kRestPerRecord)) step_ = Step::kOver;
  }

  [[nodiscard]] bool is_over() const { return step_ == Step::kOver; }

 private:
  enum class Step : std::uint8_t { kWaiting, kRunning, kResting, kOver };

  /// For each record that was logged during the laps, so that a quiet cluster is joined at once.
  static constexpr Duration kRestPerRecord = std::chrono::microseconds(50);
  static constexpr std::uint64_t kMostRecords = 6000;

  Step step_ = Step::kWaiting;
  Position first_target_;
  Position target_;
  Time since_;  ///< When the lap or the rest began.
  Duration last_lap_ = Duration::max();
};

}  // namespace gracetree::protocol
