#include "cluster/protocol/coordinator/member_watch.hpp"

namespace gracetree::protocol {
namespace {

/// Many times as long as a finding waits to be sent among too many others.
constexpr Duration kMemoryOfPartial = std::chrono::minutes(10);

}  // namespace

void MemberWatch::discount_frozen_time(Time now) {
  const Duration gap = now - polled_at_;
  if (gap < 3 * config_.heartbeat) return;
  // Children have given this root up meanwhile, and need the whole time to return.
  for (auto& [incarnation, missing] : missing_) missing.since = missing.named ? missing.since + gap : now;
}

void MemberWatch::note_cover(const MemberSet& cover, Time now) {
  discount_frozen_time(now);
  const Time last_poll = std::exchange(polled_at_, now);
  if (cover == cover_ && members_seen_ == ledger_.members_changed_at()) return;
  std::map<Incarnation, Missing> missing;
  ledger_.slots().for_each_not_in(cover, [&](MemberBit slot) {
    const Incarnation incarnation = ledger_.in_slot(slot).identity.incarnation;
    if (auto known = missing_.extract(incarnation)) {
      missing.insert(std::move(known));
    } else {
      const auto seen = cover_.contains(slot) ? std::optional(last_poll) : std::nullopt;
      missing[incarnation] = {.since = now, .seen = seen, .inherited = succeeds_};
    }
    return true;
  });
  for (const auto& [incarnation, earlier] : std::exchange(missing_, std::move(missing))) {
    if (earlier.named) note_return(incarnation);
  }
  cover_ = cover;
  members_seen_ = ledger_.members_changed_at();
  succeeds_ = false;
}

void MemberWatch::note_return(Incarnation incarnation) {
  const Member* member = ledger_.find(incarnation);
  if (member == nullptr) return;
  for (const Identity& other : ledger_.namesakes(member->identity.name, incarnation)) {
    if (ledger_.find(other.incarnation)->joined_at > member->joined_at) note_duplicate(*member);
  }
}

void MemberWatch::note_duplicate(const Member& member) {
  const Identity& identity = member.identity;
  if (!duplicated_.insert(identity.incarnation).second) return;
  driver_.alert({"duplicate-host", identity.name, identity.incarnation, identity.name,
                 "a second machine is running under this name; stop it, or give it a name of its own"});
}

std::size_t MemberWatch::count_silent() const {
  return static_cast<std::size_t>(
      std::count_if(missing_.begin(), missing_.end(), [](const auto& each) { return each.second.named; }));
}

void MemberWatch::note_heard(Incarnation incarnation, Time now) {
  if (const auto found = missing_.find(incarnation); found != missing_.end()) found->second.seen = now;
}

std::optional<Time> MemberWatch::last_seen(const Member& member) const {
  std::optional<Time> seen;
  if (const auto found = missing_.find(member.identity.incarnation); found != missing_.end()) {
    seen = found->second.seen;
  } else if (cover_.contains(member.slot)) {
    seen = polled_at_;
  }
  return std::max(seen, sightings_.last(member.identity.incarnation));
}

void MemberWatch::save_sightings() {
  sightings_.forget_if([this](Incarnation incarnation) { return ledger_.find(incarnation) == nullptr; });
  for (const Member& member : ledger_.members()) {
    if (const std::optional<Time> seen = last_seen(member))
      sightings_.note(member.identity.incarnation, *seen);
  }
}

bool MemberWatch::lived_after(const Member& member, Time time) const {
  const std::optional<Time> seen = last_seen(member);
  // A claim outlasts its member by one timeout, or by two if the parent died after it.
  return seen && *seen > time + 2 * config_.link_timeout;
}

bool MemberWatch::may_have_lived_after(const Member& member, Time time) const {
  const auto found = missing_.find(member.identity.incarnation);
  if (found == missing_.end()) return true;
  const Missing& missing = found->second;
  if (missing.seen) return lived_after(member, time);
  // After a cold start too, a member that runs needs a moment to find this root.
  return !missing.named && (missing.inherited || polled_at_ < missing.since + config_.link_timeout);
}

void MemberWatch::name_silent(Time confirmed_at, Time followed_at) {
  const Time led_at = std::max(confirmed_at, followed_at);
  for (auto& [incarnation, missing] : missing_) {
    // A takeover has used up part of the time for naming, and has given healthy hosts time to search.
    const Duration head_start = missing.inherited ? 2 * config_.heartbeat : Duration(0);
    const Time earliest = missing.since + config_.name_after - head_start;
    if (missing.named || led_at < earliest) continue;
    const Member* member = ledger_.find(incarnation);
    if (member == nullptr) continue;
    const Time due = earliest + driver_.allowance(member->identity.address);
    missing.named = confirmed_at >= due;
    if (missing.reported || (!missing.named && led_at < due + 3 * config_.heartbeat)) continue;
    missing.reported = true;
    if (refused_.contains(incarnation)) continue;
    const std::string& name = member->identity.name;
    driver_.alert({"silent-host", name, incarnation, name,
                   config_.reclaims_by_host ? "no change is in force until it answers or is fenced"
                                            : "nothing is freed until it answers or is fenced"});
  }
}

std::vector<Address> MemberWatch::to_invite(Time now) {
  std::vector<Address> addresses;
  for (const Member& member : ledger_.members()) {
    if (cover_.contains(member.slot)) continue;
    const auto found = missing_.find(member.identity.incarnation);
    if (found == missing_.end()) continue;
    Missing& missing = found->second;
    // The children of a relay that is dead find their own way sooner than this.
    const bool due = now - std::max(missing.since, missing.invited_at) >= 2 * config_.heartbeat;
    if (missing.named || !due) continue;
    missing.invited_at = now;
    addresses.push_back(member.identity.address);
    if (addresses.size() > config_.fanout) break;
  }
  return addresses;
}

std::optional<Duration> MemberWatch::silent_for(Incarnation incarnation, Time confirmed_at) const {
  const auto found = missing_.find(incarnation);
  if (found == missing_.end() || !found->second.named || refused_.contains(incarnation)) return std::nullopt;
  return std::max(Duration(0), confirmed_at - found->second.since);
}

void MemberWatch::note_findings(std::vector<Finding> findings, bool partial, Time now) {
  findings_ = std::move(findings);
  const Duration remembered = partial ? kMemoryOfPartial : 3 * config_.link_timeout;
  for (auto it = alerted_.begin(); it != alerted_.end();) {
    const Time gone_at = it->second.value_or(now);
    it->second = gone_at;
    it = now - gone_at > remembered ? alerted_.erase(it) : std::next(it);
  }
  for (const auto& [incarnation, notice] : findings_) {
    const Member* member = ledger_.find(incarnation);
    if (member == nullptr || notice.kind == kHolderKind) continue;
    if (alerted_.insert_or_assign({incarnation, notice.kind, notice.name, notice.id}, std::nullopt).second) {
      driver_.alert({notice.kind, member->identity.name, incarnation, notice.name, notice.detail});
    }
  }
}

void MemberWatch::note_breach(const Breach& breach) {
  if (!breaches_.insert(breach.incarnation).second) return;
  driver_.alert({"breach", breach.name, breach.incarnation, breach.name,
                 "it was fenced as dead but is running; it has been told to stop its readers"});
}

}  // namespace gracetree::protocol
