// How long a busy writer gathers records between two messages: a share of the time that an answer takes
// anyway.
//
// A message for each record would cost more than the records, and a fixed gap would be most of the wait on a
// quick disk. The estimate follows the quickest answers, so that a slow moment does not prolong itself.
// See journal/path-of-a-change.md.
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

  [[nodiscard]] Duration at_most(Duration longest) const {
    return std::min(quick_answer_ / kMessagesInFlight, longest);
  }

 private:
  static constexpr int kMessagesInFlight = 4;
  static constexpr int kRise = 32;

  Duration quick_answer_{};  ///< Zero until the first.
};

}  // namespace gracetree::protocol
