// Simulated time and chance. The same seed gives the same run with any standard library.
#pragma once

#include <algorithm>
#include <functional>
#include <random>
#include <utility>

#include "cluster/protocol/types.hpp"

namespace gracetree::sim {

using namespace protocol;
using namespace std::chrono_literals;

class Events {
 public:
  explicit Events(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] Time now() const { return now_; }
  void at(Time time, std::function<void()> action) {
    if (unused_.empty()) {
      unused_.push_back(actions_.size());
      actions_.emplace_back();
    }
    actions_[unused_.back()] = std::move(action);
    heap_.push_back({std::max(time, now_), order_++, unused_.back()});
    unused_.pop_back();
    std::push_heap(heap_.begin(), heap_.end(), kLater);
  }
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }

  void run_for(Duration span) {
    const Time end = now_ + span;
    while (!heap_.empty() && heap_.front().time <= end) {
      std::pop_heap(heap_.begin(), heap_.end(), kLater);
      const Event event = heap_.back();
      heap_.pop_back();
      now_ = event.time;
      unused_.push_back(event.action);
      std::exchange(actions_[event.action], nullptr)();
    }
    now_ = end;
  }

  std::uint64_t draw() { return random_(); }
  std::uint64_t below(std::uint64_t bound) { return draw() % bound; }
  bool chance(double probability) {
    return probability > 0 && static_cast<double>(below(1'000'000)) < probability * 1e6;
  }
  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }

 private:
  struct Event {
    Time time;
    std::uint64_t order;
    std::size_t action;  ///< In actions_, so that the heap moves little.
  };
  static constexpr auto kLater = [](const Event& a, const Event& b) {
    return a.time != b.time ? a.time > b.time : a.order > b.order;
  };

  Time now_{};
  std::uint64_t order_ = 0;
  std::vector<Event> heap_;
  std::vector<std::function<void()>> actions_;
  std::vector<std::size_t> unused_;
  std::mt19937_64 random_;
};

}  // namespace gracetree::sim
