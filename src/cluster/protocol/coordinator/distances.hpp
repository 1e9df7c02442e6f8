// How far the root is from the standbys. It decides only whether commits overlap.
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

  /// The round trip within which the root hears enough voters for a majority. Zero if too few have answered
  /// lately. A busy machine makes most answers late, so each standby counts with its quickest.
  [[nodiscard]] Duration to_majority(const Config& config, Time now) const {
    std::vector trips{Duration(0)};
    for (const auto& [standby, recent] : samples_) {
      if (now - recent.back().at < 3 * config.link_timeout)
        trips.push_back(std::ranges::min(recent, {}, &Sample::round_trip).round_trip);
    }
    std::ranges::sort(trips);
    const std::size_t majority = config.coordinators.majority();
    return trips.size() < majority ? Duration(0) : trips[majority - 1];
  }

 private:
  static constexpr std::size_t kSamples = 6;

  struct Sample {
    Time at;
    Duration round_trip{};
  };

  std::map<Address, std::deque<Sample>> samples_;
};

}  // namespace gracetree::protocol
