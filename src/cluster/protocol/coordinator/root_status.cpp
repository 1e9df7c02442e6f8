// What the root tells the operator.
#include "cluster/protocol/coordinator/root.hpp"

namespace gracetree::protocol {

std::optional<bool> Root::has_logged(const LogPoint& point) const {
  if (point.batches > log.head().batches) return false;
  return log.reaches(point.batches) ? std::optional(log.point(point.batches) == point) : std::nullopt;
}

void Root::describe(ClusterStatus& status, Time now) const {
  status.is_root = true;
  status.epoch = store.head().epoch;
  status.confirmed_ago = now - store.confirmed_at();
  status.committed = ledger.point().position;
  status.freed_through = ledger.freed_through();
  status.healthy_through = ledger.healthy_through();
  status.settings = ledger.sets() == 0 ? config.first_settings : ledger.settings();
  status.sets = ledger.sets();
  status.trimmed_through = ledger.trimmed().position;
  status.records = ledger.records();
  status.retired_bytes = ledger.load().retired;
  status.log_bytes = ledger.load().log;
  status.pending_handlers = ledger.handlers().size();
  for (const auto& [ticket, handler] : ledger.handlers()) {
    if (handler.owner == Incarnation{}) ++status.unowned_handlers;
  }
  status.children = children.all().size();
  waves_.describe(status, now);
  StageTimes& worst = status.worst_times;
  worst.queue = std::max(worst.queue, now - intake_.oldest_arrival().value_or(now));
  worst.commit = std::max(worst.commit, store.writing_for(now));
  if (const Member* last = ledger.find(waves_.usually_last(now))) status.last_host = last->identity.name;
  for (const Address other : config.coordinators.voters()) {
    if (other != store.head().owner && now - answered_at_.at(other) > config.name_after)
      status.silent_coordinators.push_back(other);
  }
  for (const auto& [address, copy] : losses_.losses().copies) status.lost_copies.push_back(copy);
  for (const Child& child : children.all()) {
    if (child.sent_batches != damaged_after || child.sent_batches >= log.base().batches) continue;
    status.problem = "the replica of " + driver.name_of(child.address) +
                     " cannot catch up, since the stored log is damaged after batch " +
                     std::to_string(child.sent_batches);
    if (is_checkpointer(child)) break;  // The hosts wait for its checkpoint.
  }
  if (losses_.log_lost())
    status.problem = "the store has lost records that " + status.lost_copies.front().name + " has applied";
  status.powered_off = ledger.powered_off();

  describe_members(status);
}

void Root::describe_members(ClusterStatus& status) const {
  std::map<Incarnation, std::vector<Notice>> notices;
  for (const Finding& finding : watch_.findings()) notices[finding.incarnation].push_back(finding.notice);
  const bool waiting = complete_ < ledger.last_record();
  for (const Member& member : ledger.members()) {
    MemberStatus& entry = status.members.emplace_back();
    entry.identity = member.identity;
    const std::vector<const Member*> above = ledger.ancestors(member, config);
    if (!above.empty()) entry.parent = above.front()->identity.name;
    entry.joined_at = member.joined_at;
    const Standing standing = ledger.standing(member.identity.incarnation);
    entry.behind = standing.behind;
    entry.slow = standing.slow;
    entry.passed = standing.behind ? complete_ : std::max(complete_, lag_.current());
    bool slowest = false;
    for (const Child& child : children.all()) {
      const Claim& claim = child.report.claim;
      if (!child.has_claim() || !claim.cover.contains(member.slot)) continue;
      entry.passed = std::max(entry.passed, claim.passed);
      slowest = slowest || (claim.slowest == member.slot && claim.passed <= complete_);
    }
    entry.silent_for = watch_.silent_for(member.identity.incarnation, store.confirmed_at());
    entry.cloned = member.cloned;
    entry.holds_grace_period = waiting && (slowest || entry.silent_for.has_value());
    if (entry.holds_grace_period && status.oldest_open_for > config.link_timeout)
      status.last_host = member.identity.name;
    entry.notices = std::move(notices[member.identity.incarnation]);
  }
}

}  // namespace gracetree::protocol
