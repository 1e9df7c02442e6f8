#include "remote/rollouts.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;
using Kind = service::RolloutStep::Kind;

void fill(v1::Rollout::Side& out, const RolloutSide& side) {
  out.set_rules(side.rules);
  out.mutable_hosts()->Add(side.hosts.begin(), side.hosts.end());
  for (const RuleCount& count : side.counters) remote::fill(*out.add_counters(), count);
}

RolloutSide value_of(const v1::Rollout::Side& side) {
  RolloutSide out{side.rules(), {side.hosts().begin(), side.hosts().end()}, {}};
  for (const auto& count : side.counters()) out.counters.push_back(remote::value_of(count));
  return out;
}

}  // namespace

std::optional<Side> value_of(v1::Side side) {
  if (!v1::Side_IsValid(side)) throw InputError("a rollout has no such side");
  if (side == v1::NO_SIDE) return std::nullopt;
  return side == v1::STABLE ? Side::kStable : Side::kStaged;
}

void fill(v1::RolloutStep& out, const service::RolloutStep& step) {
  if (step.kind == Kind::kWiden) out.set_widen(step.selector);
  if (step.kind == Kind::kPromote) out.set_promote(true);
  if (step.kind == Kind::kAbort) out.set_abort(true);
  if (step.if_revision) out.set_if_revision(*step.if_revision);
}

service::RolloutStep value_of(const v1::RolloutStep& step) {
  if (!step.has_widen() && !step.promote() && !step.abort())
    throw InputError("a step widens, promotes or aborts the rollout");
  const Kind kind = step.has_widen() ? Kind::kWiden : step.promote() ? Kind::kPromote : Kind::kAbort;
  return {kind, step.widen(), if_revision_of(step)};
}

void fill(v1::Rollout& out, const RolloutStatus& status) {
  out.set_in_progress(status.in_progress);
  out.set_revision(status.revision);
  out.set_staged_at(status.staged_at);
  out.mutable_selectors()->Add(status.selectors.begin(), status.selectors.end());
  fill(*out.mutable_stable(), status.stable);
  fill(*out.mutable_staged(), status.staged);
  out.mutable_missing_hosts()->Add(status.missing_hosts.begin(), status.missing_hosts.end());
}

RolloutStatus value_of(const v1::Rollout& rollout) {
  return {rollout.in_progress(),
          rollout.revision(),
          rollout.staged_at(),
          {rollout.selectors().begin(), rollout.selectors().end()},
          value_of(rollout.stable()),
          value_of(rollout.staged()),
          {rollout.missing_hosts().begin(), rollout.missing_hosts().end()}};
}

}  // namespace gracetree::remote
