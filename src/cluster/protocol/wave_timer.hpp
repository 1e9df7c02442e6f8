// Measures how long something usually takes, so that a machine can tell when it is overdue.
//
// Being overdue only starts a second try or an early report. It never decides what is true, so a wrong guess
// costs a few messages.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

/// What a lack of cores, and so many bytes on their way, add to the wait for a peer.
inline Duration time_to_send(const Network& network, Address peer, std::uint64_t bytes) {
  constexpr std::uint64_t kBytesInAMicrosecond = 25;  // A modest link.
  // A starved peer gets only a part of what its timeout grows by, since a needless second try costs little.
  constexpr int kShareOfAllowance = 8;
  return network.allowance(peer) / kShareOfAllowance +
         Duration(std::min<std::uint64_t>(bytes, kMaxFrameBytes) / kBytesInAMicrosecond);
}

/// The median of the last few times. One fault gives one sample however long it lasts, so it moves nothing.
class UsualTime {
 public:
  void note(Duration took) {
    samples_[noted_++ % kSamples] = took;
    const auto count = static_cast<std::ptrdiff_t>(std::min(noted_, kSamples));
    std::array sorted = samples_;
    const auto middle = sorted.begin() + (count - 1) / 2;
    std::nth_element(sorted.begin(), middle, sorted.begin() + count);
    median_ = *middle;
  }

  /// The margin covers a machine's hiccups, and the factor covers the spread of times that are long anyway.
  [[nodiscard]] Duration allowance(Duration margin) const { return 3 * median_ / 2 + margin; }
  /// Whether it has seen enough times to go by.
  [[nodiscard]] bool is_known() const { return noted_ >= kSamples / 4; }

 private:
  static constexpr std::size_t kSamples = 16;

  std::array<Duration, kSamples> samples_{};
  std::size_t noted_ = 0;
  Duration median_{};
};

/// Times one wave after another, from when this machine had the batch until those below it have passed it.
class WaveTimer {
 public:
  /// No caller gives a larger margin than this.
  static constexpr Duration kWidestMargin = std::chrono::milliseconds(200);

  /// To be called at each poll.
  void note(Position head, Position passed, Time now) {
    if (!arrivals_.empty() && head < arrivals_.back().head) *this = {};
    if (arrivals_.empty() || head != arrivals_.back().head) arrivals_.push_back({now, head});
    if (timed_ && passed >= timed_->head) {
      usual_.note(now - timed_->at);
      timed_.reset();
    }
    if (!timed_ && passed < head) timed_ = arrivals_.back();
    const Time oldest = now - std::min(usual_.allowance(kWidestMargin), kLongestMemory);
    while (arrivals_.size() > 1 && arrivals_[1].at <= oldest) arrivals_.pop_front();
  }

  /// The wave that is being timed says nothing of the usual time.
  void discard_wave() { timed_.reset(); }
  [[nodiscard]] bool knows_usual_time() const { return usual_.is_known(); }
  /// How long ago this machine had the position, as far as it remembers.
  [[nodiscard]] Duration age_of(Position position, Time now) const {
    const auto first = std::ranges::lower_bound(arrivals_, position, {}, &Arrival::head);
    return first == arrivals_.end() ? Duration(0) : now - first->at;
  }

  /// Whoever has not passed this position is overdue.
  [[nodiscard]] Position overdue(Duration margin, Time now) const {
    const Time time = now - usual_.allowance(margin);
    const auto after =
        std::ranges::partition_point(arrivals_, [time](const Arrival& each) { return each.at <= time; });
    return after == arrivals_.begin() ? Position{} : std::prev(after)->head;
  }

  /// Asks to be polled when whoever has passed only `passed` becomes overdue.
  void wake_when_overdue(Position passed, Duration margin, PollClock& clock) const {
    const auto next = std::ranges::partition_point(
        arrivals_, [passed](const Arrival& each) { return each.head <= passed; });
    if (next != arrivals_.end()) clock.due(next->at + usual_.allowance(margin));
  }

 private:
  /// The root has named a host as behind by then.
  static constexpr Duration kLongestMemory = std::chrono::seconds(4);

  struct Arrival {
    Time at;
    Position head;
  };

  std::deque<Arrival> arrivals_;
  std::optional<Arrival> timed_;
  UsualTime usual_;
};

}  // namespace gracetree::protocol
