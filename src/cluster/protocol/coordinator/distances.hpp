// How far the root is from the standbys. It decides only whether commits overlap.
//
// A busy machine answers late too, and overlapping commits would only make it busier. But a queue scatters
// the round trips, and distance does not. So a standby is distant only if its recent answers agree.
#pragma once

#include <deque>
#include <map>

#include "cluster/protocol/config.hpp"

namespace gracetree::protocol {

class Distances {
 public:
  void note(Address standby, Duration round_trip, Time now) {
    std::deque<Sample>& recent = samples_[standby];
    recent.push_back({now, round_trip});
    if (recent.size() > kSamples) recent.pop_front();
  }

  /// The round trip within which the root hears enough voters for a majority. Zero if that is unknown.
  [[nodiscard]] Duration to_majority(const Config& config, Time now) const {
    std::vector trips{Duration(0)};
    for (const auto& [standby, recent] : samples_) {
      if (config.coordinators.votes(standby) && now - recent.back().at < 3 * config.link_timeout)
        trips.push_back(agreed_by(recent));
    }
    std::ranges::sort(trips);
    const std::size_t majority = config.coordinators.majority();
    return trips.size() < majority ? Duration(0) : trips[majority - 1];
  }

 private:
  static constexpr std::size_t kFewestSamples = 3;
  static constexpr std::size_t kSamples = 7;

  struct Sample {
    Time at;
    Duration round_trip{};
  };

  static Duration agreed_by(std::deque<Sample> samples) {
    if (samples.size() < kFewestSamples) return {};
    std::ranges::sort(samples, {}, &Sample::round_trip);
    const Duration quickest = samples.front().round_trip;
    return samples[samples.size() / 2].round_trip <= 3 * quickest / 2 ? quickest : Duration(0);
  }

  std::map<Address, std::deque<Sample>> samples_;
};

}  // namespace gracetree::protocol
