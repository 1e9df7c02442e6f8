#include "cluster/protocol/coordinator/root.hpp"

namespace gracetree::protocol {
namespace {

/// A read for keepers waits this many times as long as the last one took.
constexpr int kRestPerRead = 8;

bool hosts_may_request(const Control& control) {
  if (const auto* remove = std::get_if<Remove>(&control)) return remove->why != Departure::kFenced;
  return std::holds_alternative<Join>(control) || std::holds_alternative<Handled>(control) ||
         std::holds_alternative<Stage>(control) || std::holds_alternative<Abort>(control);
}

}  // namespace

Root::Root(const Config& config, CoordinatorDriver& driver, LogStore& store, Ledger ledger, LogCache log,
           bool succeeds, Time now)
    : config_(config),
      driver_(driver),
      store_(store),
      ledger_(std::move(ledger)),
      log_(std::move(log)),
      children_(config, driver, log_),
      convoys_(config),
      intake_(config, ledger_),
      watch_(config, ledger_, driver, succeeds),
      free_times_(ledger_, now),
      random_(static_cast<std::minstd_rand::result_type>(store.head().nonce)),
      complete_(ledger_.freed_through()),
      contact_at_(now),
      answered_at_(config.coordinators, now) {}

void Root::fence(Incarnation incarnation) {
  intake_.add(Remove{incarnation, Departure::kFenced});
  stuck_ = false;
}

void Root::resign() {
  children_.dismiss_if([](const Child&) { return true; });
}

void Root::receive(Address from, Message message, Time now) {
  if (auto* report = std::get_if<Report>(&message)) {
    children_.receive(from, std::move(*report), now);
  } else if (auto* requests = std::get_if<Requests>(&message)) {
    for (Run& run : requests->runs) intake_.add(std::move(run));
    for (Control& control : requests->controls) {
      if (hosts_may_request(control)) intake_.add(std::move(control));
    }
    stuck_ = false;
  } else if (const auto* attach = std::get_if<Attach>(&message)) {
    admit(from, *attach, now);
  } else if (auto* findings = std::get_if<Findings>(&message)) {
    children_.receive(from, std::move(*findings), now);
  } else if (const auto* detach = std::get_if<Detach>(&message)) {
    children_.receive(from, *detach, now);
  } else if (std::holds_alternative<Lead>(message) && from < config_.coordinators) {
    contact_at_ = answered_at_[from] = now;
  }
}

void Root::admit(Address from, const Attach& attach, Time now) {
  if (std::optional<Refuse> refuse = objection(from, attach, now)) {
    refuse->link = attach.link;
    refuse->have = attach.have.position;
    if (refuse->reason <= Reason::kNeedCheckpoint)
      refuse->namesakes = ledger_.namesakes(attach.name, attach.incarnation);
    driver_.send(from, to_frame(std::move(*refuse)));
    return;
  }
  Welcome welcome{.head = log_.head().position};
  if (attach.wants_ledger) welcome.ledger = Blob{encode(ledger_)};
  children_.adopt(from, attach, std::move(welcome), now);
}

std::optional<Refuse> Root::objection(Address from, const Attach& attach, Time now) {
  if (attach.cluster_id != config_.cluster_id) return Refuse{.reason = Reason::kOtherCluster};
  if (!ledger_.admits(attach.application))
    return Refuse{.reason = Reason::kOtherApplication, .application = *ledger_.application()};
  if (const std::optional<Departure> why = ledger_.departure(attach.incarnation)) {
    if (why == Departure::kLeft) return Refuse{.reason = Reason::kLeft};
    watch_.note_breach(attach);
    return Refuse{.reason = Reason::kFenced};
  }
  if (std::optional<Refuse> refuse = check_history(from, attach, now)) return refuse;
  if (from < config_.coordinators || ledger_.find(attach.incarnation) != nullptr) return std::nullopt;

  if (!attach.insist) {
    std::optional<Address> relay = convoys_.leader_for(from, attach.have, now);
    if (!relay && log_.is_recent(attach.have.offset)) relay = choose_relay();
    if (relay && relay != from) return Refuse{.reason = Reason::kRedirect, .redirect = *relay};
  }
  if (children_.count_guests(ledger_, from) < config_.fanout) return std::nullopt;
  convoys_.disband(from, attach.have);
  return Refuse{.reason = Reason::kBusy};
}

std::optional<Refuse> Root::check_history(Address from, const Attach& attach, Time now) {
  const LogPoint& have = attach.have;
  if (have.batches > log_.head().batches) {
    // Either this root has been replaced, or the store has lost batches. A later confirmation tells which.
    const Time since = ahead_since_.try_emplace(from, now).first->second;
    if (store_.confirmed_at() <= since) return Refuse{.reason = Reason::kBusy};
    note_lost_log(from, attach.incarnation, now);
    return Refuse{.reason = Reason::kLogBehind};
  }
  ahead_since_.erase(from);
  if (log_.reaches(have.batches)) {
    if (log_.point(have.batches) == have) return std::nullopt;
    note_lost_log(from, attach.incarnation, now);
    return Refuse{.reason = Reason::kLogDiffers};
  }
  if (have.batches >= ledger_.trimmed().batches) return std::nullopt;
  // The log is never trimmed past a member that has begun to read, so this is a late message or a wrong
  // replica.
  const Member* member = ledger_.find(attach.incarnation);
  if (member != nullptr && have.position >= member->joined_at) return Refuse{.reason = Reason::kLogDiffers};
  restoring_at_ = now;
  Refuse refuse{.reason = Reason::kNeedCheckpoint, .start = ledger_.trimmed()};
  if (!ledger_.files().checkpoints().empty()) refuse.checkpoint = ledger_.files().checkpoints().back();
  return refuse;
}

void Root::note_lost_log(Address from, Incarnation incarnation, Time now) {
  const Member* member = ledger_.find(incarnation);
  if (member == nullptr && from >= config_.coordinators) return;
  if (!log_lost(now)) {
    const std::string name = member != nullptr ? member->identity.name : driver_.name_of(from);
    driver_.alert({"log-lost", name, incarnation, name,
                   "it has applied records that the store does not hold; no more are accepted"});
  }
  log_lost_at_ = now;
}

std::optional<Address> Root::choose_relay() {
  const std::vector<Member>& members = ledger_.members();
  // The later seats are leaves, which have time to spare.
  for (unsigned tries = 0; tries < 8 && !members.empty(); ++tries) {
    const std::size_t choices = tries < 4 ? (members.size() + 1) / 2 : members.size();
    const Member& member = members[members.size() - 1 - random_() % choices];
    if (watch_.cover().contains(member.slot)) return member.identity.address;
  }
  return std::nullopt;
}

void Root::receive(const LogStore::News& news, Time now) {
  if (news.written && committing_) {
    const std::shared_ptr<const Batch> batch = std::exchange(committing_, nullptr);
    log_.append(*batch);
    children_.stream(now);
    ledger_.apply(*batch);
    free_times_.note_batch(ledger_, now);
    waves_.push_back(batch->point.position);
    if (waves_.size() > config_.max_waves) waves_.pop_front();
    if (batch->expedited()) expedited_through_ = ledger_.last_record();
    stuck_ = false;
  }
  if (news.values) {
    rested_at_ = now + std::min(kRestPerRead * (now - read_at_), config_.heartbeat / 2);
    std::vector<std::shared_ptr<const Batch>> batches;
    for (const Frame& value : *news.values) {
      std::shared_ptr<const Batch> batch = open_batch(value);
      if (batch->point.batches <= log_.head().batches) batches.push_back(std::move(batch));
    }
    for (const Child& child : children_.feed(batches, now)) {
      note_lost_log(child.address, child.incarnation, now);
      driver_.send(child.address, to_frame(Refuse{child.link, Reason::kLogDiffers,
                                                  child.unverified.value_or(LogPoint{}).position}));
    }
  }
}

void Root::poll(Turn& turn) {
  children_.dismiss_if([this](const Child& child) {
    return child.sent_batches < std::min(ledger_.trimmed().batches, log_.base().batches);
  });
  // A guest makes room for the next, once a relay can serve it. Moving it cuts
  // off its convoy for a moment, so while there is room it first gets time to join.
  const bool full = children_.count_guests(ledger_, store_.head().owner) >= config_.fanout;
  children_.dismiss_if([&](const Child& child) {
    return child.movable && child.report.offset + config_.window_bytes >= log_.head().offset &&
           (full || turn.now() - child.adopted_at >= config_.unavailable_after) && !child.has_claim() &&
           children_.is_guest(child, ledger_) && choose_relay();
  });
  children_.poll(turn, 0, log_.head().position);
  poll_claims(turn);
  poll_trim(turn);
  poll_commit(turn);
  poll_backfill(turn);
}

void Root::poll_claims(Turn& turn) {
  std::vector<const Claim*> claims;
  for (const Child& child : children_.all()) {
    if (child.has_claim()) claims.push_back(&child.report.claim);
  }
  complete_ = complete_through(ledger_, std::move(claims), complete_);

  const Claim all = children_.claim();
  while (!waves_.empty() && (all.cover.empty() || waves_.front() <= all.passed)) waves_.pop_front();
  watch_.note_cover(all.cover, turn.now());
  if (watch_.any_missing() && turn.every(invited_at_, config_.heartbeat / 2)) {
    const Frame invite = to_frame(Invite{store_.head().epoch});
    for (const Address address : watch_.to_invite(turn.now())) driver_.send(address, invite);
  }
  // A root that hears no standby is more likely the one at fault, unless none replaces it.
  if (connected(turn.now()) || turn.now() - contact_at_ > config_.unavailable_after) {
    watch_.name_silent(store_.confirmed_at());
  }
  if (children_.take_findings_changed()) {
    std::vector<Finding> findings;
    children_.append_findings(findings);
    watch_.note_findings(std::move(findings), turn.now());
  }
}

void Root::poll_backfill(Turn& turn) {
  if (store_.reading()) return;
  // A member that is behind holds up frees, so it goes before guests, and nobody waits for a keeper. Then the
  // one furthest behind goes, so that it meets the others and one read serves them all.
  const auto rank = [this](const Child& child) {
    return std::tuple(child.address < config_.coordinators, ledger_.find(child.incarnation) == nullptr,
                      child.sent_batches);
  };
  const Child* chosen = nullptr;
  for (const Child& child : children_.all()) {
    if (child.sent_batches >= log_.base().batches || !child.has_room()) continue;
    if (chosen == nullptr || rank(child) < rank(*chosen)) chosen = &child;
  }
  if (chosen == nullptr) return;
  // Feeding three keepers flat out would starve the commits, and cost a one-core root its place.
  const bool quiet = batch_at_ != kLongAgo && turn.now() - batch_at_ > config_.link_timeout;
  const bool can_wait =
      chosen->address < config_.coordinators && !quiet && ledger_.load().log <= config_.log_limit / 2;
  if (can_wait && !turn.due(rested_at_)) return;
  read_at_ = turn.now();
  store_.read_batches(chosen->sent_batches, turn.now());
}

void Root::poll_trim(Turn& turn) {
  if (turn.now() - trim_checked_at_ < config_.heartbeat) return;
  trim_checked_at_ = turn.now();
  // Until a host has named the application, the keepers may be running another, and their files be empty.
  if (!ledger_.application()) return;
  std::vector<LogPoint> checkpoints;
  std::uint64_t slowest_child = log_.head().batches;
  for (const Child& child : children_.all()) {
    slowest_child = std::min(slowest_child, child.report.batches);
    if (child.address < config_.coordinators && !child.unverified && child.report.checkpoint) {
      checkpoints.push_back(*child.report.checkpoint);
    }
  }
  const std::size_t copies = std::min<std::size_t>(2, config_.coordinators);
  if (checkpoints.size() < copies) return;
  std::sort(checkpoints.begin(), checkpoints.end(),
            [](const auto& a, const auto& b) { return a.batches > b.batches; });

  // While there is room, the log also waits for the slowest keeper and for hosts that are catching up.
  const bool pressed = ledger_.load().log > config_.log_limit / 4 * 3;
  const LogPoint& through = pressed ? checkpoints[copies - 1] : checkpoints.back();
  const bool awaited =
      slowest_child < through.batches || turn.now() - restoring_at_ < config_.unavailable_after;
  if (through.position > complete_ || (awaited && !pressed) || !ledger_.accepts(Trim{through})) return;
  intake_.add(Trim{through});
  stuck_ = false;
}

bool Root::frees_due() const {
  return complete_ > ledger_.freed_through() && ledger_.last_record() > ledger_.freed_through();
}

Duration Root::batch_gap(Time now) const {
  // A standby's claim needs the head to stay still for a moment.
  if (!connected(now)) return config_.heartbeat;
  if (waves_.size() >= config_.max_waves) {
    // Waiting makes a full batch no fuller, and would cap the rate of a bulk load.
    const bool pressing = intake_.fills_a_batch() || intake_.urgent();
    return std::max(config_.max_batch_delay / (pressing ? 4 : 1), config_.batch_interval);
  }
  const bool urgent = intake_.urgent() || (frees_due() && expedited_through_ > ledger_.freed_through());
  return urgent ? Duration(0) : config_.batch_interval;
}

bool Root::standby_missing(Time now) const {
  for (Address other = 0; other < config_.coordinators; ++other) {
    if (other != store_.head().owner && now - answered_at_[other] >= 2 * config_.heartbeat) return true;
  }
  return false;
}

void Root::poll_commit(Turn& turn) {
  if (store_.writing()) return;
  const Time now = turn.now();
  if ((frees_due() || (!intake_.empty() && !stuck_)) && turn.due(batch_at_ + batch_gap(now))) {
    BatchBody body{ledger_.point(), store_.head().epoch, complete_};
    if (!log_lost(now)) intake_.take_runs(body);
    intake_.take_controls(body);
    stuck_ = body.runs.empty() && body.controls.empty() && !frees_due();
    if (!stuck_) {
      const Head& head = store_.head();
      const Begin begin{{(head.nonce + head.epoch.value * 0x9e3779b97f4a7c15) | 1}};
      if (ledger_.accepts(begin)) body.controls.insert(body.controls.begin(), begin);
      committing_ = seal_batch(std::move(body));
      batch_at_ = write_at_ = now;
      store_.commit(committing_.get(), ledger_, connected(now), now);
      return;
    }
  }
  // A standby that cannot hear this root can still see in the store that it is at work, and leave it be.
  const bool show_life = connected(now) && standby_missing(now);
  if ((show_life || store_.can_erase(ledger_)) && turn.every(write_at_, config_.heartbeat)) {
    store_.commit(nullptr, ledger_, connected(now), now);
  }
}

void Root::describe(ClusterStatus& status, Time now) const {
  status.is_root = true;
  status.epoch = store_.head().epoch;
  status.confirmed_ago = now - store_.confirmed_at();
  status.committed = ledger_.point().position;
  status.freed_through = ledger_.freed_through();
  status.trimmed_through = ledger_.trimmed().position;
  status.records = ledger_.records();
  status.retired_bytes = ledger_.load().retired;
  status.log_bytes = ledger_.load().log;
  status.pending_handlers = ledger_.handlers().size();
  for (const auto& [ticket, handler] : ledger_.handlers()) {
    if (handler.owner == Incarnation{}) ++status.unowned_handlers;
  }
  status.children = children_.all().size();
  free_times_.describe(status, now);
  if (log_lost(now)) status.problem = "the store has lost records that replicas have applied";

  std::map<Incarnation, std::vector<Notice>> notices;
  for (const Finding& finding : watch_.findings()) notices[finding.incarnation].push_back(finding.notice);
  const bool waiting = complete_ < ledger_.last_record();
  for (const Member& member : ledger_.members()) {
    MemberStatus& entry = status.members.emplace_back();
    entry.identity = member.identity;
    const std::vector<const Member*> above = ledger_.ancestors(member, config_);
    if (!above.empty()) entry.parent = above.front()->identity.name;
    entry.joined_at = member.joined_at;
    entry.passed = complete_;
    bool slowest = false;
    for (const Child& child : children_.all()) {
      const Claim& claim = child.report.claim;
      if (!child.has_claim() || !claim.cover.contains(member.slot)) continue;
      entry.passed = std::max(entry.passed, claim.passed);
      slowest = slowest || (claim.slowest == member.slot && claim.passed <= complete_);
    }
    entry.silent_for = watch_.silent_for(member.identity.incarnation, now);
    entry.holds_grace_period = waiting && (slowest || entry.silent_for.has_value());
    entry.notices = std::move(notices[member.identity.incarnation]);
  }
}

}  // namespace gracetree::protocol
