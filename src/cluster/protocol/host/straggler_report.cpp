#include "cluster/protocol/host/straggler_report.hpp"

namespace gracetree::protocol {

// The first claim has all who are on time, so it rises once in each wave. Each further one adds stragglers.
void StragglerReport::measure(Position head, const Children& children, const Claim& own, PollClock& clock,
                              ProgressAck& report) {
  if (std::ranges::none_of(children.all(), &Child::has_claim)) return;
  const Position least = report.healthy_claim().passed;
  timer_.note(head, least, clock.now());
  const Position overdue = timer_.overdue(kMargin, clock.now());
  if (least >= overdue) return timer_.wake_when_overdue(least, kMargin, clock);

  MemberSet listed;
  for (const Claim* claim : children.claims_in_order(&own)) {
    if (claim->passed <= report.claim.passed) break;
    Claim added{.passed = claim->passed};
    claim->cover.for_each_not_in(listed, [&added](MemberBit slot) {
      added.cover.insert(slot);
      return true;
    });
    if (added.cover.empty()) continue;
    listed.merge(added.cover);
    const bool joins_last =
        !report.ahead.empty() && (added.passed >= overdue || added.passed == report.ahead.back().passed);
    if (joins_last) {
      report.ahead.back().merge(added);
    } else if (report.ahead.size() < kMaxClaimsAhead) {
      report.ahead.push_back(std::move(added));
    } else {
      break;
    }
  }
  if (!report.ahead.empty()) timer_.wake_when_overdue(report.ahead.front().passed, kMargin, clock);
}

}  // namespace gracetree::protocol
