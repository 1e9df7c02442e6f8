// What some of the hosts have answered to one question. agent/survey.hpp says how it is asked.
#pragma once

#include <nlohmann/json.hpp>

#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {

struct Survey {
  /// The agent's own subject. The lower ones are the replica's.
  static constexpr std::uint64_t kProcessors = std::uint64_t{1} << 32;
  /// See member_answers.hpp. Release 0.7.0 gives its replica the low half, which names no table.
  static constexpr std::uint64_t kMembers = kProcessors | UINT32_MAX;

  void add(const Survey& other);

  std::vector<Tally> sums{};  ///< In order of key.
  std::vector<MemberId> answered{};
  std::vector<MemberId> silent{};
};

/// Asks the members through the session's agent, and those behind a silent one again, until the session's
/// timeout.
Survey survey(Session& session, std::uint64_t subject, const std::vector<MemberId>& hosts);

/// One flat array, which is several times faster to write and to read than an object for each.
void to_json(nlohmann::json& out, const std::vector<Tally>& tallies);
void from_json(const nlohmann::json& in, std::vector<Tally>& tallies);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Survey, sums, answered, silent)

}  // namespace gracetree::cluster
