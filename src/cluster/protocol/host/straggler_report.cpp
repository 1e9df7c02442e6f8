#include "cluster/protocol/host/straggler_report.hpp"

namespace gracetree::protocol {
namespace {

constexpr Duration kNewFor = std::chrono::milliseconds(300);

/// Adds the members of `claim` that are not `listed` to the last claim of the list, or else as a further one.
bool list_claim(const Claim& claim, bool joins_last, MemberSet& listed, std::vector<Claim>& list) {
  Claim added{.passed = claim.passed};
  claim.cover.for_each_not_in(listed, [&added](MemberBit slot) {
    added.cover.insert(slot);
    return true;
  });
  if (added.cover.empty()) return true;
  listed.merge(added.cover);
  if (!list.empty() && (joins_last || added.passed >= list.back().passed)) {
    list.back().merge(added);
  } else if (list.size() < kMaxClaimsAhead) {
    list.push_back(std::move(added));
  } else {
    return false;
  }
  return true;
}

}  // namespace

// The first claim has all who are on time, so it rises once in each wave. Each further one adds stragglers.
void StragglerReport::measure(Position head, const Children& children, const Claim& own, PollClock& clock,
                              ProgressAck& report) {
  if (std::ranges::none_of(children.all(), &Child::has_claim)) return;
  const Position least = report.healthy_claim().passed;
  Position least_front = own.passed;
  for (const Child& child : children.all()) {
    // A newcomer may be catching up, and the others' report does not wait for it.
    const bool is_new = clock.now() - child.adopted_at < kNewFor;
    if (child.has_claim() && !is_new) least_front = std::min(least_front, child.report.front().passed);
  }
  least_front = std::max(least_front, least);
  timer_.note(head, least_front, clock.now());
  const Position on_time = std::max(least_front, timer_.overdue(kMargin, clock.now()));
  if (least >= on_time) return timer_.wake_when_overdue(least, kMargin, clock);

  MemberSet listed;
  const auto add = [&](const Claim& claim, bool joins_last) {
    return claim.passed > report.claim.passed && list_claim(claim, joins_last, listed, report.ahead);
  };
  if (own.passed >= on_time) add(own, true);
  for (const Child& child : children.all()) {
    if (child.has_claim() && child.report.front().passed >= on_time) add(child.report.front(), true);
  }
  for (const Claim* claim : children.claims_in_order(&own)) {
    if (!add(*claim, false)) break;
  }
  if (!report.ahead.empty()) timer_.wake_when_overdue(report.ahead.front().passed, kMargin, clock);
}

}  // namespace gracetree::protocol
