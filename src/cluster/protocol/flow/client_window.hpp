// How much of one client's work its host lets into the queues that all writers share.
//
// The log has one order, so whatever a host has taken stands in front of every later change: in the outbox,
// at the root and in each replica. A backlog must therefore wait before that, in its client's own queue.
//
// - A client may have as much unanswered as it gets answered in two commits, which keep the store busy, and a
//   queue. A long queue makes large batches, and so the highest rate, but it delays the other writers.
// - So the queue holds what the lightest other writer writes in kLongestQueue. Equal floods then have long
//   queues, and a backlog beside a light writer has a short one.
// - The queue lasts between kShortestQueue and kLongestQueue, however dear its records are to apply.
// - A window that went round in one piece would leave the replica idle during each commit. So only half of
// it,
//   or the two commits, may be on its way to the log.
// - Each client gets kLeastRate on top of its own rate. That starts a new one, and evens out rivals' shares.
//   The backlogs of one host share it, or else a crowd of them would fill any queue.
// - A client with no backlog has not caused a delay that it meets. Its horizon follows a slow store or a
//   stall at once, so that its usual load is never held back.
// - A backlog may itself be what makes commits slow, so its horizon follows them only gradually.
// - Nothing here decides what is accepted twice, lost or freed. See journal/fair-queues.md.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "cluster/protocol/flow/rivals.hpp"

namespace gracetree::protocol {

/// Requests are named by their numbers, which rise in the order of the log.
class ClientWindow {
 public:
  static constexpr Duration kShortestQueue = std::chrono::milliseconds(2);
  static constexpr Duration kLongestQueue = std::chrono::milliseconds(30);
  /// Work a second.
  static constexpr double kLeastRate = 2 << 20;

  /// Sets the length of the queue. `self` is this client's name among the rivals. `waiting` counts its host's
  /// clients that have requests waiting.
  void yield_to(const Rivals& rivals, std::uint64_t self, std::size_t waiting, Time now) {
    least_rate_ = kLeastRate / static_cast<double>(has_backlog(now) ? waiting : 1);
    const double own = rate(now);
    const double least = own * seconds(kShortestQueue) / seconds(kLongestQueue);
    const double share = std::clamp(rivals.lightest(self, least, now), least, own) / own;
    queue_time_ = std::chrono::round<Duration>(share * kLongestQueue);
  }

  /// The work that the host may take now. The last record may pass it.
  [[nodiscard]] std::uint64_t room(Time now) const {
    const bool is_stalled = !parts_.empty() && !parts_.front().of_backlog;
    const Duration stall = is_stalled ? now - moved_at_ : Duration(0);
    const auto room_in = [&](Duration span, std::uint64_t used) {
      const auto size = static_cast<std::uint64_t>(rate(now) * seconds(span + 2 * stall));
      return size - std::min(size, used);
    };
    const std::uint64_t unlogged = logged_ < parts_.size() ? taken_ - parts_[logged_].begin : 0;
    return std::min(room_in(horizon(), unanswered()),
                    room_in(std::max(2 * commit_, horizon() / 2), unlogged));
  }

  /// A record has found no room.
  void note_held(Time now) { held_at_ = now; }

  /// The host has taken a request, which had reached it at `since`.
  void note_taken(std::uint64_t request, std::uint64_t work, Time since, Time now) {
    if (parts_.empty() && now - std::exchange(moved_at_, now) > horizon()) rate_ = 0;
    if (parts_.size() == logged_ || parts_.back().taken_at != now || parts_.back().since != since ||
        taken_ - parts_.back().begin >= kPartWork) {
      parts_.push_back({.begin = taken_,
                        .since = since,
                        .taken_at = now,
                        .answered_before = answered_,
                        .moved_before = moved_at_,
                        .of_backlog = has_backlog(now)});
    }
    parts_.back().last = request;
    taken_ += work;
  }

  /// The host has had these requests back in a batch.
  void note_logged(std::uint64_t through, Time now) {
    for (; logged_ < parts_.size() && parts_[logged_].last <= through; ++logged_) {
      const Part& part = parts_[logged_];
      const Duration took = now - part.taken_at;
      const Duration passed = std::min(now - std::exchange(logged_at_, now), kRiseTime);
      // Of one batch's requests, a steady client goes by the slowest and a backlog by the quickest.
      commit_ = part.of_backlog ? std::min(took, commit_ + horizon() * passed.count() / kRiseTime.count())
                                : std::max(took, commit_ - passed);
    }
  }

  /// Its replica has applied them.
  void note_answered(std::uint64_t through, Time now) {
    while (!parts_.empty() && parts_.front().last <= through) {
      const Part part = parts_.front();
      parts_.pop_front();
      logged_ -= std::min<std::size_t>(logged_, 1);
      answered_ = parts_.empty() ? taken_ : parts_.front().begin;
      moved_at_ = now;
      rate_ = static_cast<double>(answered_ - part.answered_before) /
              seconds(std::max(now - part.moved_before, Duration(1)));
    }
  }

  [[nodiscard]] std::uint64_t unanswered() const { return taken_ - answered_; }

  /// When the oldest request that has no answer reached the host.
  [[nodiscard]] std::optional<Time> oldest() const {
    return parts_.empty() ? std::nullopt : std::optional(parts_.front().since);
  }

 private:
  /// Answers are counted in steps of about this much.
  static constexpr std::uint64_t kPartWork = 4 << 10;
  /// For a backlog, the time of a commit rises by no more than a horizon in this time.
  static constexpr Duration kRiseTime = std::chrono::seconds(1);

  /// Requests that arrived together and were taken together.
  struct Part {
    std::uint64_t last = 0;
    std::uint64_t begin = 0;  ///< `taken_` before them.
    Time since;
    Time taken_at;
    std::uint64_t answered_before = 0;  ///< `answered_` at that time,
    Time moved_before;                  ///< and `moved_at_`.
    bool of_backlog = false;
  };

  static double seconds(Duration span) { return std::chrono::duration<double>(span).count(); }
  [[nodiscard]] Duration horizon() const { return 2 * commit_ + queue_time_; }
  [[nodiscard]] bool has_backlog(Time now) const { return now - held_at_ < horizon(); }
  [[nodiscard]] double rate(Time now) const {
    return (parts_.empty() && now - moved_at_ > horizon() ? 0 : rate_) + least_rate_;
  }

  std::deque<Part> parts_;      ///< Those that have no answer, oldest first.
  std::size_t logged_ = 0;      ///< How many of them are in the log.
  std::uint64_t taken_ = 0;     ///< All the work so far,
  std::uint64_t answered_ = 0;  ///< and the part of it that has its answer.
  double rate_ = 0;             ///< Of answers, over the last part's round trip.
  Duration commit_{};           ///< From being taken until coming back in a batch.
  Time moved_at_ = kLongAgo;    ///< The last answer, or when a request found none unanswered.
  double least_rate_ = kLeastRate;
  Duration queue_time_ = kShortestQueue;
  Time logged_at_ = kLongAgo;
  Time held_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
