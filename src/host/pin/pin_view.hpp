// One freer's answer to "is this block pinned?".
//
// While pins are few, it reads them all for each question. When they are many, it keeps a copy of the pinned
// blocks, and renews that for at most a tenth of its time. The copy answers for every free whose grace period
// had ended when it was made. It may name a block whose pin has since gone, which only parks that free.
#pragma once

#include <vector>

#include "host/pin/pins.hpp"

namespace gracetree::host {

class PinView {
 public:
  explicit PinView(const Pins& pins) : pins_(pins) {}

  // Returns the newest grace period, up to `completed`, for whose frees held() now answers.
  Ticket catch_up(Ticket completed) noexcept;
  // Makes held() answer for every block that no open section can reach now.
  void renew() noexcept;
  Pins::Held held(std::span<const BlockVersion> blocks) const noexcept;

 private:
  // Of the block in `copy_`, or else of the empty word where it belongs.
  std::size_t place_of(BlockId block) const noexcept;

  const Pins& pins_;
  std::vector<std::uint64_t> copy_;  // a hash set of each block's bits plus 1; empty while there is no copy
  Ticket copied_at_;
  Instant next_copy_{};
};

}  // namespace gracetree::host
