// What some of the hosts have answered to one question. agent/survey.hpp says how it is asked.
#pragma once

#include <nlohmann/json.hpp>

#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {

struct Survey {
  /// The agent's own subject. The lower ones are the replica's.
  static constexpr std::uint64_t kProcessors = std::uint64_t{1} << 32;

  void add(const Survey& other);

  std::vector<Tally> sums{};  ///< In order of key.
  std::vector<MemberId> answered{};
  std::vector<MemberId> silent{};
};

/// One flat array, which is several times faster to write and to read than an object for each.
void to_json(nlohmann::json& out, const std::vector<Tally>& tallies);
void from_json(const nlohmann::json& in, std::vector<Tally>& tallies);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Survey, sums, answered, silent)

}  // namespace gracetree::cluster
