// The values of labels and staged rollouts. RuleClient has the calls. See docs/guide/rollouts.md.
//
//   rules.label_host("host1", {"ring=canary"});
//   rules.load(read_rule_file("next.rules"), {.stage = "ring=canary"});
//   rules.widen_rollout("10%");
//   rules.promote_rollout();   // or abort_rollout()
//
// A selector is `all`, or terms `KEY=VALUE` with commas between them, all of which must hold. The keys `name`
// and `site` are built in. A selector may also be, or end with, a share of the hosts such as `10%`.
//
// Costs: during a rollout, every member holds both sides of the table, and makes each edit twice.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "gracetree/classifier/rule.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::classifier {

inline constexpr std::size_t kMaxLabelsOfHost = 32;
inline constexpr std::size_t kMaxSelectorsOfRollout = 64;

using Labels = std::map<std::string, std::string, std::less<>>;
// By the host's name. None is empty.
using HostLabels = std::map<std::string, Labels, std::less<>>;

// The labels of all the hosts, as this member has them now. It needs no processor.
HostLabels host_labels(const Domain& domain);

// During a rollout a table has two versions, and each host's readers get one of them.
enum class Side : std::uint8_t { kStable, kStaged };

constexpr std::string_view to_string(Side side) { return side == Side::kStable ? "stable" : "staged"; }

// What Table::count() has added up for one rule.
struct RuleCount {
  RuleKey key;
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
};

struct RolloutSide {
  std::uint64_t rules = 0;
  std::vector<std::string> hosts;  // that have answered that they serve this side, in order of name
  // What those hosts have counted since they came to this side, in order of key.
  std::vector<RuleCount> counters;
};

struct RolloutStatus {
  bool in_progress = false;  // If not, only the revision is set.
  std::uint64_t revision = 0;
  std::uint64_t staged_at = 0;         // the revision that began the rollout
  std::vector<std::string> selectors;  // A host is on the staged side if any of these selects it.
  RolloutSide stable, staged;
  std::vector<std::string> missing_hosts;  // They did not answer, or have yet to reach the rollout.
};

}  // namespace gracetree::classifier
