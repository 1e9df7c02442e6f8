#include "cluster/protocol/coordinator/reception.hpp"

namespace gracetree::protocol {

void Reception::admit(Address from, const Attach& attach, Time now) {
  const Address asker = attach.asker != 0 ? attach.asker : from;
  std::optional<Refuse> refuse = objection(asker, attach, now);
  if (!refuse && attach.asker != 0 && !attach.insist)
    refuse = Refuse{.reason = Reason::kRedirect, .redirect = from};
  if (refuse) {
    refuse->asker = attach.asker;
    refuse->link = attach.link;
    refuse->have = attach.have.position;
    if (refuse->reason <= Reason::kNeedCheckpoint || refuse->reason == Reason::kNameTaken)
      refuse->namesakes = root_.ledger.namesakes(attach.name, attach.incarnation);
    if (refuse->reason <= Reason::kNeedCheckpoint) sent_away_[asker] = {now, attach.have.batches};
    refuse->rest_us = crowd_.rest_for(asker, now).count();
    root_.driver.send(from, to_frame(std::move(*refuse)));
    return;
  }
  sent_away_.erase(asker);
  Welcome welcome{.head = root_.log.head().position, .proxy = attach.asker != 0 ? from : 0};
  if (attach.wants_ledger) welcome.ledger = Blob{encode(root_.ledger)};
  root_.children.adopt(asker, attach, std::move(welcome), now);
}

std::uint64_t Reception::awaited_after(Time now) const {
  std::uint64_t fewest = root_.log.head().batches;
  for (const auto& [address, last] : sent_away_) {
    if (now - last.first < root_.config.unavailable_after) fewest = std::min(fewest, last.second);
  }
  return fewest;
}

std::optional<Refuse> Reception::objection(Address from, const Attach& attach, Time now) {
  const Ledger& ledger = root_.ledger;
  if (attach.cluster_id != root_.config.cluster_id) return Refuse{.reason = Reason::kOtherCluster};
  if (!ledger.admits(attach.application))
    return Refuse{.reason = Reason::kOtherApplication, .application = ledger.application().value_or("")};
  if (const std::optional<Departure> why = ledger.departure(attach.incarnation)) {
    if (why == Departure::kLeft) return Refuse{.reason = Reason::kLeft};
    const Breach breach{attach.incarnation, attach.name};
    watch_.note_breach(breach);
    return Refuse{.reason = Reason::kFenced, .uncommitted = ledger.accepts(breach)};
  }
  if (std::optional<Refuse> refuse = check_history(from, attach, now)) return refuse;
  if (root_.config.coordinators.is_one(from) || ledger.find(attach.incarnation) != nullptr)
    return std::nullopt;
  if (std::optional<Refuse> refuse = check_name(from, attach, now)) return refuse;
  return place_guest(from, attach, now);
}

// Two machines at one address would take each other's place at their parent, and hold every free. A claim
// outlasts its member for a moment, so a quick restart is only asked to wait.
std::optional<Refuse> Reception::check_name(Address from, const Attach& attach, Time now) {
  for (const Identity& namesake : root_.ledger.namesakes(attach.name, {})) {
    const Member& member = *root_.ledger.find(namesake.incarnation);
    if (!watch_.cover().contains(member.slot)) continue;
    Rival& rival = rivals_[from];
    if (rival.member != member.identity.incarnation) rival = {member.identity.incarnation, now};
    if (root_.store.confirmed_at() < rival.since + root_.config.unavailable_after)
      return Refuse{.reason = Reason::kBusy};
    watch_.note_duplicate(member);
    return Refuse{.reason = Reason::kNameTaken};
  }
  return std::nullopt;
}

// Either this root has been replaced, or the store has lost batches. A later confirmation tells which.
bool Reception::is_confirmed_since_asked(Address from, Time now) {
  return root_.store.confirmed_at() > ahead_since_.try_emplace(from, now).first->second;
}

std::optional<Refuse> Reception::check_history(Address from, const Attach& attach, Time now) {
  const Ledger& ledger = root_.ledger;
  const LogPoint& have = attach.have;
  // A replica in memory guards itself, below. A cache or an empty host would give way to the new log.
  if ((attach.cached || have.batches == 0) && !attach.may_follow(ledger.lineage())) {
    if (!is_confirmed_since_asked(from, now)) return Refuse{.reason = Reason::kBusy};
    note_lost_log(from, attach.incarnation, now);
    return Refuse{.reason = Reason::kOtherLineage};
  }
  if (have.batches > root_.log.head().batches) {
    if (!is_confirmed_since_asked(from, now)) return Refuse{.reason = Reason::kBusy};
    if (!attach.cached) note_lost_log(from, attach.incarnation, now);
    return Refuse{.reason = Reason::kLogBehind};
  }
  // Once the host's last batch is gone, only the root that wrote it can be checked, and only if both know it.
  const bool is_trimmed = have.batches < ledger.trimmed().batches && !root_.log.reaches(have.batches);
  const bool names_root = attach.history != History{};
  const bool is_in_log = names_root && ledger.includes(attach.history, have.position);
  if (is_trimmed && names_root && !is_in_log && !ledger.has_forgotten_root_of(have.position)) {
    if (!is_confirmed_since_asked(from, now)) return Refuse{.reason = Reason::kBusy};
    if (!attach.cached) note_lost_log(from, attach.incarnation, now);
    return Refuse{.reason = Reason::kLogDiffers};
  }
  ahead_since_.erase(from);
  if (root_.log.reaches(have.batches)) {
    if (root_.log.point(have.batches) == have) return std::nullopt;
    if (!attach.cached) note_lost_log(from, attach.incarnation, now);
    return Refuse{.reason = Reason::kLogDiffers};
  }
  if (!attach.admitted && can_skip_damage(from, attach.incarnation, have.batches))
    return Refuse{.reason = Reason::kNeedCheckpoint,
                  .start = root_.log.base(),
                  .overtaken = attach.cached && is_in_log};
  if (have.batches >= ledger.trimmed().batches) return std::nullopt;
  if (ledger.standing(attach.incarnation).behind && have.position < ledger.reclaimed_by_host() &&
      !attach.cached)
    return send_to_checkpoint();
  // The log is trimmed past no other member that has begun to read, so this is a late message or a wrong
  // replica.
  const Member* member = ledger.find(attach.incarnation);
  if (member != nullptr && have.position >= member->joined_at) return Refuse{.reason = Reason::kLogDiffers};
  if (member == nullptr && attach.admitted) {
    // The host has applied its own join, of which this log knows nothing. That shows a loss unless its leave
    // may be forgotten.
    if (have.position < ledger.departures_forgotten())
      return Refuse{.reason = Reason::kLogDiffers, .start = ledger.trimmed()};
    note_lost_log(from, attach.incarnation, now);
    return Refuse{.reason = Reason::kLogDiffers};
  }
  Refuse refuse{
      .reason = Reason::kNeedCheckpoint, .start = ledger.trimmed(), .overtaken = attach.cached && is_in_log};
  if (!ledger.files().checkpoints().empty()) refuse.checkpoint = ledger.files().checkpoints().back();
  return refuse;
}

Refuse Reception::send_to_checkpoint() const {
  const Ledger& ledger = root_.ledger;
  const auto& checkpoints = ledger.files().checkpoints();
  return {.reason = Reason::kNeedCheckpoint,
          .start = checkpoints.empty() ? ledger.trimmed() : checkpoints.back().point,
          .overtaken = true};
}

// Nobody reads a guest's replica, and a checkpointer that is past the damage writes a checkpoint when one is
// needed.
bool Reception::can_skip_damage(Address from, Incarnation incarnation, std::uint64_t batches) const {
  const std::uint64_t cached_after = root_.log.base().batches;
  if (!root_.damaged_after || batches > *root_.damaged_after || *root_.damaged_after >= cached_after)
    return false;
  if (root_.config.coordinators.is_one(from) || root_.ledger.find(incarnation) != nullptr) return false;
  return std::ranges::any_of(root_.children.all(), [&](const Child& child) {
    return root_.is_checkpointer(child) && !child.unverified && child.report.batches >= cached_after;
  });
}

std::optional<Refuse> Reception::place_guest(Address from, const Attach& attach, Time now) {
  // No relay has the log that this guest needs, so none is likely to have the files that it loads.
  const std::uint64_t have = attach.have.batches;
  if (attach.asker != 0 && attach.insist && !attach.admitted && have < root_.log.head().batches &&
      (have == 0 || root_.log.reaches(have)))
    return Refuse{.reason = Reason::kNeedCheckpoint, .start = root_.log.head(), .overtaken = attach.cached};
  if (!attach.insist) {
    if (attach.asker != 0) return std::nullopt;
    std::optional<Address> relay = catch_up_tree_.leader_for(from, attach, now);
    if (!relay && root_.log.is_recent(attach.have.offset)) relay = choose_relay(attach.site);
    if (relay && relay != from) return Refuse{.reason = Reason::kRedirect, .redirect = *relay};
  }
  if (root_.children.count_guests(root_.ledger, from) < root_.config.fanout) return std::nullopt;
  catch_up_tree_.disband(from, attach);
  return Refuse{.reason = Reason::kBusy};
}

void Reception::note_lost_log(Address from, Incarnation incarnation, Time now) {
  const Member* member = root_.ledger.find(incarnation);
  losses_.note_copy(
      from, {member != nullptr ? member->identity.name : root_.driver.name_of(from), incarnation}, now);
}

std::optional<Address> Reception::choose_relay(std::string_view site) {
  const Ledger& ledger = root_.ledger;
  const auto among = [this](std::size_t count, const auto& member_at) -> std::optional<Address> {
    // The later seats are leaves, which have time to spare.
    for (unsigned tries = 0; tries < 8 && count > 0; ++tries) {
      const Member& member = member_at(count - 1 - random_() % (tries < 4 ? (count + 1) / 2 : count));
      if (watch_.cover().contains(member.slot)) return member.identity.address;
    }
    return std::nullopt;
  };
  const std::span<const MemberBit> near = ledger.seating().seats_of(site);
  const auto relay =
      among(near.size(), [&](std::size_t seat) -> const Member& { return ledger.in_slot(near[seat]); });
  if (relay || near.size() == ledger.members().size()) return relay;
  return among(ledger.members().size(),
               [&](std::size_t index) -> const Member& { return ledger.members()[index]; });
}

void Reception::poll(Time now) {
  const Config& config = root_.config;
  Children& children = root_.children;
  // A late report can cover a dead member for a moment, so only an unbroken stretch counts.
  std::erase_if(rivals_, [this](const auto& each) {
    const Member* member = root_.ledger.find(each.second.member);
    return member == nullptr || !watch_.cover().contains(member->slot);
  });
  children.dismiss_if([this](const Child& child) {
    return child.sent_batches < std::min(root_.ledger.trimmed().batches, root_.log.base().batches) ||
           can_skip_damage(child.address, child.incarnation, child.sent_batches);
  });
  // A guest makes room for the next, once a relay can serve it. Moving it cuts off its convoy for a moment,
  // so while there is room it first gets time to join.
  const bool full = children.count_guests(root_.ledger, root_.store.head().owner) >= config.fanout;
  children.dismiss_if([&](const Child& child) {
    return child.movable && child.report.offset + config.window_bytes >= root_.log.head().offset &&
           (full || now - child.adopted_at >= config.unavailable_after) && !child.has_claim() &&
           children.is_guest(child, root_.ledger) && choose_relay();
  });
}

}  // namespace gracetree::protocol
