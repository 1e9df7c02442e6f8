// How long one client's records may wait at their host for room before they are refused.
//
// - A client whose backlog is what its usual load would leave has met a slow moment. Time in which nothing
//   moved is not counted against it, as far as the second within which a verdict is due allows.
// - A verdict also waits for the root, the store and the host's replica. While those are slow, they leave
//   less of the second for waiting here.
// - A client whose backlog is far more than that is surging, and has only the time that a burst needs.
//   That limit leaves time for long queues at the root and the replicas, so it is waived while those are
//   short.
// - From its first refusal until the host next takes all that it has, a client is flooding. Waiting then only
//   delays the records that are accepted. A pause ends a flood too, unless the client's answers are late.
// - A change of root is no overload, and nor is a small backlog behind a large record.
// - Nothing here decides what is accepted twice, lost or freed.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

class QueueDeadline {
 public:
  static constexpr Duration kSteadyWait = std::chrono::milliseconds(500);
  static constexpr Duration kSurgeWait = std::chrono::milliseconds(300);
  static constexpr Duration kFloodWait = std::chrono::milliseconds(100);
  static constexpr Duration kLongestStall = std::chrono::milliseconds(450);
  static constexpr std::uint64_t kSmallBacklog = 1 << 20;

  /// When the host's clients last waited for something other than overload.
  struct Holdups {
    Time unrooted_at = kLongAgo;
    Time large_run_at = kLongAgo;
  };

  /// Something has arrived, and nothing else was waiting.
  void note_first(Time now, bool answers_are_late = false) {
    moved_at_ = now;
    stalled_ = {};
    flooding_ = flooding_ && (answers_are_late || now - refused_at_ < kFloodMemory);
  }

  /// The host has taken `bytes`, which had waited since `since`. `drained` says that nothing is left.
  void note_taken(std::uint64_t bytes, Time since, bool drained, Time now) {
    stalled_ = stalled(now);
    const Duration passed = now - std::exchange(measured_at_, now);
    moved_at_ = now;
    if (!flooding_ && now - since < kFloodWait)
      usual_ = usual_ * std::exp(-seconds(passed)) + static_cast<double>(bytes);
    flooding_ = flooding_ && !drained;
  }

  /// The replica has applied some of the client's records, `took` after their batch came.
  void note_applied(Duration took, Time now) {
    const Duration passed = now - std::exchange(applied_at_, now);
    // One slow batch says little about the next.
    const Duration weight = std::min(passed, took > applying_ ? kUsualGap : kApplyingMemory);
    applying_ += (std::min(took, kSteadyWait) - applying_) * weight.count() / kApplyingMemory.count();
  }

  /// The host has answered some of the client's records, `took` after it had taken them.
  void note_answered(Duration took, Time now) {
    const Duration weight =
        std::min(now - std::exchange(answered_at_, now), took > answering_ ? kUsualGap : kAnsweringMemory);
    // One stall says little about the next answer.
    answering_ += (std::min(took, 2 * answering_ + kFloodWait) - answering_) * weight.count() /
                  kAnsweringMemory.count();
  }

  void note_refusal(Time now) {
    flooding_ = true;
    refused_at_ = now;
  }
  [[nodiscard]] bool flooding() const { return flooding_; }
  /// Whether the client was refused just before `time`, or has been since.
  [[nodiscard]] bool flooded_around(Time time) const { return time - refused_at_ < kFloodMemory; }

  /// For a backlog of `bytes`, whose first has waited since `since`.
  [[nodiscard]] Duration longest_wait(std::uint64_t bytes, Time since, Time now,
                                      bool short_queues = false) const {
    if (flooding_) return kFloodWait;
    const bool surging = static_cast<double>(bytes) > kSmallBacklog + 2 * usual_ * seconds(now - since);
    // The root holds records for a slow replica about as long again.
    const Duration steady = std::clamp(kSteadyWait + kFloodWait - 2 * applying_, kFloodWait, kSteadyWait);
    const Duration left = std::max(2 * kFloodWait, kVerdictDue - 3 * answering_ / 2);
    if (surging) return short_queues ? std::max(kSurgeWait, std::min(steady, left)) : kSurgeWait;
    return std::min(steady + std::min(stalled(now), kLongestStall), left);
  }

  /// Whether that backlog waits on, though longest_wait() has passed.
  [[nodiscard]] bool is_excused(std::uint64_t bytes, Time since, const Holdups& holdups, Time now) const {
    const bool awaits_root = now - holdups.unrooted_at < kSurgeWait;
    const bool awaits_large_run = now - holdups.large_run_at < kSurgeWait && bytes < kSmallBacklog &&
                                  now - since < kLongestWaitForLargeRuns;
    return !flooding_ && (awaits_root || awaits_large_run);
  }

 private:
  /// As long as a verdict within 1 s allows.
  static constexpr Duration kLongestWaitForLargeRuns = std::chrono::milliseconds(800);
  static constexpr Duration kVerdictDue = std::chrono::seconds(1);
  static constexpr Duration kAnsweringMemory = std::chrono::milliseconds(400);
  static constexpr Duration kFloodMemory = std::chrono::seconds(1);
  static constexpr Duration kApplyingMemory = std::chrono::milliseconds(700);
  /// Room comes with each commit, so this much of a gap is no stall.
  static constexpr Duration kUsualGap = std::chrono::milliseconds(150);

  static double seconds(Duration span) { return std::chrono::duration<double>(span).count(); }
  [[nodiscard]] Duration stalled(Time now) const {
    return stalled_ + std::max(now - moved_at_ - kUsualGap, Duration{});
  }

  double usual_ = 0;      ///< Bytes that were taken promptly. It fades over a second, and so is a rate.
  Duration applying_{};   ///< Smoothed.
  Duration answering_{};  ///< Likewise.
  Time answered_at_ = kLongAgo;
  Time applied_at_ = kLongAgo;
  Time measured_at_ = kLongAgo;
  Time moved_at_ = kLongAgo;
  Time refused_at_ = kLongAgo;
  Duration stalled_{};  ///< Since nothing last waited.
  bool flooding_ = false;
};

}  // namespace gracetree::protocol
