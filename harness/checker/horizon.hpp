// The horizon at time t is the latest start of any retirement whose free had run by t. A section that began
// before the horizon and was still open at t breaks the promise, whatever it read.
#pragma once

#include <algorithm>
#include <deque>

#include "input.hpp"

namespace checker {

class Horizon {
 public:
  Time now() const { return first_ + values_.size() - 1; }
  /// A time that has been forgotten reads as the oldest one kept.
  Time at(Time time) const { return values_[std::clamp(time, first_, now()) - first_]; }

  void tick() {
    values_.push_back(values_.back());
    if (awaited_position_ != 0) values_.back() = now() + 1;
  }
  /// The free at `freed` ended a retirement that started at `retired`.
  void raise(Time freed, Time retired) {
    for (Time time = std::max(freed, first_); time <= now() && values_[time - first_] < retired; ++time) {
      values_[time - first_] = retired;
    }
  }
  void forget_before(Time time) {
    for (; first_ < time; ++first_) values_.pop_front();
  }

  /// On a replica, the retirement of a log position starts when this host begins to apply it.
  void applying(std::uint64_t position) {
    batches_.push_back({position, now()});
    if (awaited_position_ != 0 && position >= awaited_position_) {
      awaited_position_ = 0;
      values_.back() = now();
    }
  }
  /// Positions that hold no record retire nothing, so they need no later grace period than the batch before.
  void nothing_to_apply(std::uint64_t position) {
    if (batches_.empty() || awaited_position_ != 0) return applying(position);
    batches_.back().through = position;
  }
  /// If the host has yet to apply the position, every section breaks the promise until it does.
  void freed_elsewhere(std::uint64_t position) {
    if (position <= freed_position_) return;
    freed_position_ = position;
    while (!batches_.empty() && batches_.front().through < position) batches_.pop_front();
    if (batches_.empty()) awaited_position_ = position;
    raise(now(), batches_.empty() ? now() + 1 : batches_.front().began);
  }

 private:
  struct Batch {
    std::uint64_t through;
    Time began;
  };

  Time first_ = 0;
  std::deque<Time> values_{0};
  std::deque<Batch> batches_;
  std::uint64_t freed_position_ = 0;
  std::uint64_t awaited_position_ = 0;
};

}  // namespace checker
