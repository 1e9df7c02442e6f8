// How long a polling writer leaves a new grace period alone.
//
// A scan that comes too soon finds nothing, and takes each reader's seat out of its cache just before the
// reader reports. So the first scan is put off, by a time that settles where about one in nine fails.
#pragma once

#include <algorithm>
#include <utility>

#include "host/os/os.hpp"

namespace gracetree::host {

class Patience {
 public:
  // The writer had no free waiting, and now has.
  void begin(Instant time) noexcept {
    first_scan_ = time + wait_;
    untried_ = true;
  }
  bool worth_scanning(Instant time) const noexcept { return time >= first_scan_; }
  void scanned(bool complete) noexcept {
    if (std::exchange(untried_, false))
      wait_ = std::clamp(complete ? wait_ - kStep : wait_ + 8 * kStep, Duration{}, kLongest);
  }

 private:
  static constexpr Duration kStep = 16ns;
  static constexpr Duration kLongest = 10us;

  Duration wait_{};
  Instant first_scan_{};
  bool untried_ = false;
};

}  // namespace gracetree::host
