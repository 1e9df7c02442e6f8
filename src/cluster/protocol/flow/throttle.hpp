// Limits the log that is on its way to one child to about what its link carries in a moment.
//
// TCP would put seconds of log into a slow link's queue. The acknowledgements of the child's reports, and any
// new handshake, wait there too, so a host that answers would seem silent. See
// journal/bugs/host-on-a-slow-link-named-silent.md.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "cluster/protocol/config.hpp"

namespace gracetree::protocol {

class Throttle {
 public:
  /// The allowance shrinks only for a child that the root has named. `is_fresh` says that the link has
  /// carried none of the log yet.
  void apply(bool named, bool is_fresh) {
    if (named_ && !named) allowance_.reset();
    if (named && !allowance_) allowance_ = is_fresh ? kLeastBytes : kMostBytes;
    named_ = named;
  }

  /// Once a report is overdue, allows no more on its way than there is. This stands in for the pacer, if that
  /// does not wait for the child.
  void stop_growth(std::uint64_t sent, std::uint64_t reported, Time now) {
    if (!marks_.empty() && sent > reported && now - marks_.front().sent_at > quickest_ + kLongestQueue)
      allowance_ = std::clamp(sent - reported, kLeastBytes, allowance_.value_or(kMostBytes));
  }

  /// Times one stretch of the log after another, from when it is sent until it is reported.
  void note_sent(std::uint64_t sent, std::uint64_t reported, Time now) {
    if (!timed_ && sent > reported) timed_ = {sent, sent - reported, now};
    if (marks_.empty() ? sent > reported
                       : sent > marks_.back().end && now - marks_.back().sent_at >= kBetweenMarks)
      marks_.push_back({.end = sent, .sent_at = now});
  }

  void note_reported(std::uint64_t reported, Time now) {
    std::erase_if(marks_, [reported](const Stretch& mark) { return mark.end <= reported; });
    if (!timed_ || reported < timed_->end) return;
    const Stretch stretch = *timed_;
    timed_.reset();
    const Duration took = now - stretch.sent_at;
    const Duration previous = std::exchange(last_, took);
    // With the least allowance no queue is left to drain, so the way itself has become longer.
    const bool is_least = allowance_ == kLeastBytes && stretch.bytes <= 2 * kLeastBytes;
    quickest_ = is_least ? took : std::min(quickest_, took);
    if (!allowance_) return;
    // A child that is not named must not fall behind for a round trip that has risen and then stays level.
    const bool queued = took > (named_ ? quickest_ : previous) + kLongestQueue;
    if (queued && !named_) return;
    allowance_ = std::clamp(queued ? std::min(*allowance_, stretch.bytes) / 2 : *allowance_ / 2 * 3,
                            kLeastBytes, kMostBytes);
  }

  [[nodiscard]] bool allows(std::uint64_t sent, std::uint64_t reported) const {
    return !allowance_ || sent < reported + *allowance_;
  }

 private:
  static constexpr std::uint64_t kLeastBytes = 32 << 10;
  static constexpr std::uint64_t kMostBytes = std::uint64_t{1} << 30;
  /// More than the heartbeat for which a report may wait.
  static constexpr Duration kLongestQueue = std::chrono::milliseconds(150);
  static constexpr Duration kBetweenMarks = kLongestQueue / 4;

  struct Stretch {
    std::uint64_t end = 0;
    std::uint64_t bytes = 0;
    Time sent_at;
  };

  bool named_ = false;
  std::optional<std::uint64_t> allowance_;
  std::optional<Stretch> timed_;
  /// Points of the unreported log. A stretch is timed only after the last, so it would show a queue too late.
  std::vector<Stretch> marks_;
  Duration last_{};
  Duration quickest_ = std::chrono::hours(1);
};

}  // namespace gracetree::protocol
