#include "cluster/protocol/coordinator/coverage.hpp"

namespace gracetree::protocol {

Position complete_through(const Ledger& ledger, std::vector<const Claim*> claims, Position floor) {
  std::sort(claims.begin(), claims.end(),
            [](const Claim* a, const Claim* b) { return a->passed > b->passed; });
  Position best = floor;
  SlotSet cover;
  const auto consider = [&](Position passed) {
    ledger.slots().for_each_not_in(cover, [&](Slot slot) {
      passed = std::min(passed, ledger.in_slot(slot).joined_at.previous());
      return passed > best;
    });
    best = std::max(best, passed);
  };
  const Position head = ledger.point().position;
  consider(head);
  for (const Claim* claim : claims) {
    if (claim->passed <= best) break;
    cover.merge(claim->cover);
    consider(std::min(claim->passed, head));
  }
  return best;
}

void Watch::note_cover(const SlotSet& cover, Time now) {
  if (cover == cover_ && members_seen_ == ledger_.members_changed_at()) return;
  cover_ = cover;
  members_seen_ = ledger_.members_changed_at();
  std::map<Incarnation, Missing> missing;
  ledger_.slots().for_each_not_in(cover_, [&](Slot slot) {
    const Incarnation incarnation = ledger_.in_slot(slot).identity.incarnation;
    const auto known = missing_.find(incarnation);
    missing[incarnation] = known == missing_.end() ? Missing{now, succeeds_} : known->second;
    return true;
  });
  missing_ = std::move(missing);
  succeeds_ = false;
}

void Watch::name_silent(Time confirmed_at) {
  for (auto& [incarnation, missing] : missing_) {
    // A takeover has used up part of the time for naming, and has given healthy hosts time to search.
    const Duration head_start = missing.inherited ? 2 * config_.heartbeat : Duration(0);
    if (missing.named || confirmed_at < missing.since + config_.name_after - head_start) continue;
    const Member* member = ledger_.find(incarnation);
    if (member == nullptr) continue;
    missing.named = true;
    const std::string& name = member->identity.name;
    driver_.alert({"silent-host", name, incarnation, name, "nothing is freed until it answers or is fenced"});
  }
}

std::vector<Address> Watch::to_invite(Time now) {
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

std::optional<Duration> Watch::silent_for(Incarnation incarnation, Time now) const {
  const auto found = missing_.find(incarnation);
  if (found == missing_.end() || !found->second.named) return std::nullopt;
  return now - found->second.since;
}

void Watch::note_findings(std::vector<Finding> findings, Time now) {
  findings_ = std::move(findings);
  for (auto it = alerted_.begin(); it != alerted_.end();) {
    const Time gone_at = it->second.value_or(now);
    it->second = gone_at;
    it = now - gone_at > 3 * config_.link_timeout ? alerted_.erase(it) : std::next(it);
  }
  for (const auto& [incarnation, notice] : findings_) {
    const Member* member = ledger_.find(incarnation);
    if (member == nullptr || notice.kind == kHolderKind) continue;
    if (alerted_.insert_or_assign({incarnation, notice.kind, notice.name, notice.id}, std::nullopt).second) {
      driver_.alert({notice.kind, member->identity.name, incarnation, notice.name, notice.detail});
    }
  }
}

void Watch::note_breach(const Attach& attach) {
  if (std::find(breaches_.begin(), breaches_.end(), attach.incarnation) != breaches_.end()) return;
  breaches_.push_back(attach.incarnation);
  driver_.alert({"breach", attach.name, attach.incarnation, attach.name,
                 "it was fenced as dead but is running; it has been told to stop its readers"});
}

}  // namespace gracetree::protocol
