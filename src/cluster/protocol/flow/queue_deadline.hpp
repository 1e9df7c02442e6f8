// How long records may wait at their host for room before they are refused. A verdict is due within a second.
//
// - A record waits for half of that second, and leaves the rest for its answer. It waits less if the host's
//   recent answers were so slow, or so uneven, that the next one may need more.
// - One stall, in which no answer came for far longer than answers take, is no overload. It is added to the
//   wait as far as the second allows. A further stall counts like any slow answer.
// - From its first refusal until the host next takes all that it has, a client is flooding. Waiting then only
//   delays the records that are accepted. A pause ends a flood too, unless the client's answers are late.
// - Nothing here decides what is accepted twice, lost or freed. See journal/fair-queues.md.
#pragma once

#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

/// One for all the clients of a host, since their records go the same way.
class QueueDeadline {
 public:
  static constexpr Duration kUsualWait = std::chrono::milliseconds(500);
  static constexpr Duration kLeastWait = std::chrono::milliseconds(100);
  static constexpr Duration kVerdictDue = std::chrono::milliseconds(950);

  /// The host has answered a request that it took at `taken_at`.
  void note_answered(Time taken_at, Time now);

  /// `awaited_since` is when the host took the oldest request that has no answer, or `now`.
  [[nodiscard]] Duration longest_wait(Time awaited_since, Time now) const;

 private:
  static constexpr Duration kMemory = std::chrono::seconds(2);

  struct Answer {
    Duration took{};
    Duration stall{};  ///< The longest part of that in which no other answer came.
    Time at = kLongAgo;
  };

  static Answer if_recent(const Answer& answer, Time now) {
    return now - answer.at < kMemory ? answer : Answer{};
  }

  Time answered_at_ = kLongAgo;
  Answer quickest_;
  Answer slowest_;
  Answer second_;
};

/// Whether one client is flooding. Its records then wait only for QueueDeadline::kLeastWait.
class Flood {
 public:
  /// Something has arrived, and nothing else was waiting.
  void note_first(Time now, bool answers_are_late = false) {
    goes_on_ = goes_on_ && (answers_are_late || went_on_around(now));
  }
  void note_drained() { goes_on_ = false; }
  void note_refusal(Time now) {
    goes_on_ = true;
    refused_at_ = now;
  }

  [[nodiscard]] bool goes_on() const { return goes_on_; }
  /// Whether the client was refused just before `time`, or has been since.
  [[nodiscard]] bool went_on_around(Time time) const { return time - refused_at_ < kMemory; }

 private:
  static constexpr Duration kMemory = std::chrono::seconds(1);

  Time refused_at_ = kLongAgo;
  bool goes_on_ = false;
};

}  // namespace gracetree::protocol
