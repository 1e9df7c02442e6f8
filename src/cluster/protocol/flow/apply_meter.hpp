// Times a host's own replica, for the root's pacing and the operator's status.
#pragma once

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

class ApplyMeter {
 public:
  explicit ApplyMeter(const Config& config) : stuck_after_(config.link_timeout / 2) {}

  /// To be called at each poll.
  Progress measure(const LogPoint& received, const LogPoint& applied, Position passed, Time now) {
    const double weight = std::min(1.0, std::chrono::duration<double>(now - measured_at_) / stuck_after_);
    busy_ += weight * ((behind_ ? 1 : 0) - busy_);
    measured_at_ = now;
    if (applied.batches != applied_batches_ && behind_) last_step_ = now - advanced_at_;
    if (applied.batches != applied_batches_ || !behind_) advanced_at_ = now;
    applied_batches_ = applied.batches;
    behind_ = applied.batches < received.batches;
    // A replica that has stopped must not stop the writers, any more than a silent host does.
    // One that is known to take long over each batch has not stopped, and would get ever longer ones.
    const bool responsive = now - advanced_at_ < std::clamp(4 * last_step_, stuck_after_, 2 * stuck_after_);
    return {.applied = responsive ? std::optional(applied.offset) : std::nullopt,
            .applying_us = applying_.measure(received.position, applied.position, now),
            .grace_us = grace_.measure(applied.position, passed, now),
            .strained = is_strained() ? 1U : 0U};
  }

  [[nodiscard]] bool is_strained() const { return busy_ > 0.5; }

 private:
  /// Times one position at a time, from when it enters a stage until it has left.
  class Stopwatch {
   public:
    /// The last time taken, or the running one if that is longer, in microseconds.
    std::uint64_t measure(Position entered, Position left, Time now) {
      if (timed_ && left >= *timed_) {
        last_ = now - since_;
        timed_.reset();
      }
      if (!timed_ && entered > left) {
        timed_ = entered;
        since_ = now;
      }
      return static_cast<std::uint64_t>((timed_ ? std::max(last_, now - since_) : last_).count());
    }

   private:
    std::optional<Position> timed_;
    Time since_;
    Duration last_{};
  };

  Duration stuck_after_;
  std::uint64_t applied_batches_ = 0;
  bool behind_ = false;
  Time advanced_at_;
  Duration last_step_{};
  Time measured_at_;
  double busy_ = 0;  ///< The share of recent time in which a batch was waiting.
  Stopwatch applying_;
  Stopwatch grace_;
};

}  // namespace gracetree::protocol
