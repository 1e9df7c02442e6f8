#include "cluster/protocol/flow/lag_meter.hpp"

namespace gracetree::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSamplePeriod = 20ms;
/// A member trails unless it receives and applies each batch within this. A named one keeps up if it does,
constexpr Duration kKeepingUp = 300ms;
/// and passes it within this,
constexpr Duration kPassingInTime = 800ms;
/// for this long.
constexpr Duration kProbation = 1s;
constexpr Duration kGapPeriod = 1s;

}  // namespace

void LagMeter::note_head(const LogPoint& head, Time now) {
  if (!heads_.empty() && head.batches < heads_.back().second.batches) heads_.clear();
  if (heads_.empty() || (head != heads_.back().second && now - heads_.back().first >= kSamplePeriod))
    heads_.emplace_back(now, head);
  while (heads_.size() > 1 && heads_[1].first <= now - kLate) heads_.pop_front();
}

LogPoint LagMeter::head_before(Time time) const {
  const auto after = std::partition_point(heads_.begin(), heads_.end(),
                                          [&](const auto& each) { return each.first <= time; });
  return after == heads_.begin() ? LogPoint{} : std::prev(after)->second;
}

bool LagMeter::still_lags(const Member& member, bool lags, Time now, Lag& lag) {
  if (lags) lagged_at_[member.identity.incarnation] = now;
  if (!lagged_at_.contains(member.identity.incarnation)) return false;
  lag.lagging.insert(member.slot);
  return true;
}

// The first widening may be the throttle's slow start.
bool LagMeter::loses_ground(const Member& member, std::uint64_t width, bool is_full, Time now) {
  Gap& gap = gaps_.try_emplace(member.identity.incarnation, Gap{now, width}).first->second;
  if (now - gap.seen_at >= kGapPeriod)
    gap = {now, width, width > gap.width ? gap.widenings + (is_full ? 1 : 0) : 0};
  return gap.widenings >= 2;
}

void LagMeter::measure(const Ledger& ledger, const LogPoint& head, const Children& children,
                       const std::optional<Own>& own, PollClock& clock, ProgressAck& report) {
  const Time now = clock.now();
  note_head(head, now);
  std::erase_if(lagged_at_, [&](const auto& each) { return now - each.second > kProbation; });
  std::erase_if(gaps_, [&](const auto& each) { return !lagged_at_.contains(each.first); });
  const LogPoint overdue = head_before(now - kLate);
  const LogPoint recent = head_before(now - kKeepingUp);
  Lag& lag = report.lag;
  Progress paced;
  const bool any_named = !ledger.standings().empty();
  Claim healthy;
  // The head of a relay that is catching up moves faster than the log.
  const bool is_level = !own || !ledger.standing(own->member.identity.incarnation).behind;

  if (own) {
    const Standing standing = ledger.standing(own->member.identity.incarnation);
    if (own->claim.passed < overdue.position) lag.late.insert(own->member.slot);
    if (own->applied && *own->applied < recent.offset) lag.trailing.insert(own->member.slot);
    report.progress.lead = std::max(report.progress.lead, own->applied);
    const bool lags =
        standing.named() && still_lags(own->member,
                                       own->applied.value_or(0) < recent.offset ||
                                           own->claim.passed < head_before(now - kPassingInTime).position,
                                       now, lag);
    if (standing.behind && lags &&
        loses_ground(own->member, own->unapplied, own->applied && own->is_strained, now))
      lag.losing.insert(own->member.slot);
    if (any_named && !(standing.behind && lags)) healthy.merge(own->claim);
    if (!sets_no_pace(standing)) paced.merge({.pace = own->applied, .pacesetter = own->member.slot});
  }
  for (const Child& child : children.all()) {
    const Member* member = child.has_claim() ? ledger.find(child.incarnation) : nullptr;
    if (member == nullptr) continue;
    const ProgressAck& below = child.report;
    lag.late.merge(below.lag.late);
    lag.lagging.merge(below.lag.lagging);
    lag.trailing.merge(below.lag.trailing);
    lag.losing.merge(below.lag.losing);
    const bool trails = below.batches < recent.batches &&
                        below.batches < head_before(now - kKeepingUp - child.round_trip).batches;
    if (trails) lag.trailing.insert(member->slot);
    if (below.batches < overdue.batches) lag.late.insert(member->slot);
    // A child whose link lags has yet to hear that it is named, and so cannot leave itself out.
    const Standing standing = ledger.standing(child.incarnation);
    // Nor can one that has skipped to a fresh checkpoint, since every batch that it has is new to it.
    const bool is_stale =
        standing.behind &&
        below.front().passed < head_before(now - kPassingInTime - child.round_trip).position;
    const bool lags = standing.named() && still_lags(*member, trails || is_stale, now, lag);
    const std::uint64_t unreceived = head.offset - std::min(head.offset, below.offset);
    if (standing.behind && lags && is_level && loses_ground(*member, unreceived, child.is_throttled(), now))
      lag.losing.insert(member->slot);
    if (any_named && !(standing.behind && lags)) healthy.merge(below.healthy_claim());
    if (!below.progress.pace || child.is_quiet || (lags && sets_no_pace(standing))) continue;
    const bool link_is_cause = head.offset + *below.progress.pace > 2 * below.offset;
    paced.merge({.pace = below.progress.pace,
                 .pacesetter = link_is_cause ? member->slot : below.progress.pacesetter});
  }
  if (any_named && healthy.cover != report.claim.cover) lag.healthy = std::move(healthy);
  report.progress.pace = paced.pace;
  report.progress.pacesetter = paced.pacesetter;
  if (!lagged_at_.empty() || (!report.claim.cover.empty() && report.claim.passed < head.position))
    clock.wake_by(now + config_.heartbeat);
}

}  // namespace gracetree::protocol
