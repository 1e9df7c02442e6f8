// What each member says of itself when it is asked just now. The answers travel as the tallies of a survey,
// which agents of release 0.7.0 pass on too, though they add none of their own.
#pragma once

#include "cluster/client/survey.hpp"

namespace gracetree::cluster {

/// The defaults stand for an agent of 0.7.0, which is the only earlier release that can answer at all.
struct MemberAnswer {
  std::array<std::uint16_t, 3> release{0, 7, 0};
  FeatureLevel newest_level = FeatureLevel::k0_7;  ///< That it knows.
  FeatureLevel level = FeatureLevel::k0_7;         ///< That it has applied.
  std::optional<Incarnation> incarnation;          ///< Zero for a coordinator.
  std::uint64_t session = 0;                       ///< Of its agent.
  std::optional<std::chrono::microseconds> staleness;

  /// In order of key.
  [[nodiscard]] std::vector<Tally> tallies(MemberId member) const;
  [[nodiscard]] std::string release_text() const;
};

using MemberAnswers = std::map<MemberId, MemberAnswer>;

/// `survey` is of Survey::kMembers.
MemberAnswers answers_in(const Survey& survey);
/// Null if that member did not answer, or if it answered as another incarnation.
const MemberAnswer* answer_of(const MemberAnswers& answers, MemberId member, Incarnation incarnation);

}  // namespace gracetree::cluster
