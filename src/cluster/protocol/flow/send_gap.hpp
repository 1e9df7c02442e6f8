// How long a busy writer gathers records between two messages: a share of the time that an answer takes
// anyway.
//
// A message for each record would cost more than the records, and a fixed gap would be most of the wait on a
// quick disk. The estimate follows the quickest answers, so that a slow moment does not prolong itself.
// The root of a few hosts has time for more messages, so there a slow answer lengthens the gap much less.
// With one host and a quick disk there is about one message for each commit. It then tends to find the store
// free, which makes up for the longer gap. See journal/path-of-a-change.md and one-process-or-two.md.
#pragma once

#include <algorithm>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

class SendGap {
 public:
  void note_answer(Duration took) {
    const bool is_quickest = quick_answer_ == Duration(0) || took < quick_answer_;
    quick_answer_ = is_quickest ? took : std::min(took, quick_answer_ + quick_answer_ / kRise + Duration(1));
  }

  /// The gap in a cluster of so many hosts. Zero stands for any number.
  [[nodiscard]] Duration among(std::size_t hosts, Duration longest) const {
    if (hosts == 1)
      return std::min(std::clamp(kGapOfOnlyHost, quick_answer_ / kMostInFlight, commit_time()), longest);
    const Duration affordable = hosts == 0 ? longest : kGapPerHost * static_cast<std::int64_t>(hosts + 1);
    return std::min(std::clamp(affordable, quick_answer_ / kMostInFlight, quick_answer_ / kLeastInFlight),
                    longest);
  }

 private:
  static constexpr int kLeastInFlight = 4;
  static constexpr int kMostInFlight = 16;
  static constexpr Duration kGapPerHost = std::chrono::microseconds(100);
  static constexpr Duration kGapOfOnlyHost = std::chrono::microseconds(400);
  static constexpr int kRise = 32;

  /// Roughly: the rest of an answer's time is the gap itself, and the hops.
  [[nodiscard]] Duration commit_time() const { return quick_answer_ * 2 / 5; }

  Duration quick_answer_{};  ///< Zero until the first.
};

}  // namespace gracetree::protocol
