#include "cluster/client/member_answers.hpp"

#include <fmt/ranges.h>

namespace gracetree::cluster {
namespace {

/// The first word of a tally's key. The second is the member's id. An agent of 0.7.0 takes the question for
/// one about a subject of its replica, so these are far from any key that a replica would choose.
enum Key : std::uint64_t { kRelease = 0x6772'6163'6574'7200, kLevels, kIncarnation, kStaleness };

constexpr std::uint64_t word(auto value) { return static_cast<std::uint64_t>(value); }

}  // namespace

std::vector<Tally> MemberAnswer::tallies(MemberId member) const {
  std::vector<Tally> all{{{kRelease, member}, {word(release[0]) << 16 | release[1], release[2]}},
                         {{kLevels, member}, {word(newest_level), word(level)}}};
  if (incarnation) all.push_back({{kIncarnation, member}, {word(*incarnation), session}});
  if (staleness) all.push_back({{kStaleness, member}, {word(staleness->count())}});
  return all;
}

std::string MemberAnswer::release_text() const { return fmt::format("{}", fmt::join(release, ".")); }

MemberAnswers answers_in(const Survey& survey) {
  MemberAnswers answers;
  for (const MemberId member : survey.answered) answers[member];
  for (const auto& [key, amounts] : survey.sums) {
    const auto found = answers.find(static_cast<MemberId>(key[1]));
    if (found == answers.end()) continue;
    MemberAnswer& answer = found->second;
    const auto [first, second] = amounts;
    if (key[0] == kRelease) {
      answer.release = {static_cast<std::uint16_t>(first >> 16), static_cast<std::uint16_t>(first),
                        static_cast<std::uint16_t>(second)};
    } else if (key[0] == kLevels) {
      answer.newest_level = static_cast<FeatureLevel>(first);
      answer.level = static_cast<FeatureLevel>(second);
    } else if (key[0] == kIncarnation) {
      answer.incarnation = Incarnation{first};
      answer.session = second;
    } else if (key[0] == kStaleness) {
      answer.staleness = std::chrono::microseconds(first);
    }
  }
  return answers;
}

const MemberAnswer* answer_of(const MemberAnswers& answers, MemberId member, Incarnation incarnation) {
  const auto found = answers.find(member);
  if (found == answers.end() || found->second.incarnation.value_or(incarnation) != incarnation)
    return nullptr;
  return &found->second;
}

}  // namespace gracetree::cluster
