// How long changes wait for something, from when they were due.
#pragma once

#include <ostream>

#include "harness/sim/oracle.hpp"

namespace gracetree::sim {

struct Waits {
  Duration p50{}, p99{}, p999{}, longest{};

  friend std::ostream& operator<<(std::ostream& out, const Waits& waits) {
    return out << waits.p50 / 1ms << '/' << waits.p99 / 1ms << '/' << waits.longest / 1ms;
  }
};

/// Times changes until a position that only rises has reached them.
class WaitMeter {
 public:
  void enter(Position position, Time due) { open_.emplace(position, due); }
  void reach(Position position, Time now) {
    for (; !open_.empty() && open_.begin()->first <= position; open_.erase(open_.begin()))
      waits_.push_back(now - open_.begin()->second);
  }

  /// A change that still waits counts with its wait so far.
  Waits finish(Time now) {
    reach(Position{UINT64_MAX}, now);
    expect(!waits_.empty(), "stuck: nothing was accepted");
    std::ranges::sort(waits_);
    return {waits_[waits_.size() / 2], waits_[waits_.size() * 99 / 100], waits_[waits_.size() * 999 / 1000],
            waits_.back()};
  }

 private:
  std::map<Position, Time> open_;
  std::vector<Duration> waits_;
};

}  // namespace gracetree::sim
