// How a host answers its children, and what it makes of its parents' answers.
#include "cluster/protocol/coordinator/catch_up_tree.hpp"
#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/host/machine.hpp"

namespace gracetree::protocol {

std::shared_ptr<Ledger> HostDriver::open_ledger(std::string_view bytes) {
  return std::make_shared<Ledger>(decode<Ledger>(bytes));
}

std::optional<Reason> HostMachine::objection(Address from, const Attach& attach) const {
  if (attach.cluster_id != config_.cluster_id) return Reason::kOtherCluster;
  if (ledger_ && !(ledger_->admits(attach.application) && attach.may_follow(ledger_->lineage())))
    return Reason::kNotCached;  // The root will tell it.
  if (!ledger_ || is_checkpointer() || !finder_.rooted() || from == finder_.parent()) return Reason::kBusy;
  // Two gateways that have both lost their parents ask each other, and a spare gateway calls itself.
  if (finder_.prefers(from) || from == self_.address) return Reason::kBusy;
  if (clogged()) return Reason::kNotCached;
  if (ledger_->departure(attach.incarnation)) return Reason::kNotCached;  // The root will tell it.
  if (attach.have.batches > log_.head().batches) return Reason::kBusy;
  if (!log_.reaches(attach.have.batches)) return Reason::kNotCached;
  if (log_.point(attach.have.batches) != attach.have)
    return feed_.doubts_cache() ? Reason::kNotCached : Reason::kLogDiffers;
  if (ledger_->find(attach.incarnation) != nullptr) {
    return member() != nullptr && finder_.settled() ? std::nullopt : std::optional(Reason::kBusy);
  }
  const bool room = children_.count_guests(*ledger_, from) < config_.fanout;
  return room ? std::nullopt : std::optional(Reason::kBusy);
}

// A root knows nothing of its predecessor's convoys, and may send a leader more followers than it should
// feed.
std::optional<Address> HostMachine::follower_for(Address guest, const Attach& attach) const {
  if (!ledger_ || member() != nullptr || ledger_->find(attach.incarnation) != nullptr ||
      children_.count_guests(*ledger_, guest) < CatchUpTree::kFollowers)
    return std::nullopt;
  const Child& child = children_.all()[guest % children_.all().size()];
  return child.address != guest ? std::optional(child.address) : std::nullopt;
}

void HostMachine::pass_to_root(Address asker, Attach attach) {
  if (!finder_.rooted()) return;
  attach.asker = asker;
  for (const Address coordinator : config_.coordinators.all()) finder_.send(coordinator, attach);
}

void HostMachine::handle(Address from, const Attach& attach, Time now) {
  if (attach.asker != 0) return pass_to_root(from, attach);
  if (attach.insist && ledger_ && ledger_->find(attach.incarnation) != nullptr)
    return spare_.note_call(from, attach, now);
  answer(from, attach, now);
}

void HostMachine::answer(Address from, const Attach& attach, Time now) {
  if (const std::optional<Reason> reason = objection(from, attach)) {
    driver_.send(from, to_frame(Refuse{attach.link, *reason, attach.have.position}));
    if (!finder_.parent() && (attach.wants_ledger || !attach.admitted)) waiting_.add(from, attach, now);
    return;
  }
  if (const std::optional<Address> follower = follower_for(from, attach))
    return driver_.send(from,
                        to_frame(Refuse{attach.link, Reason::kRedirect, attach.have.position, *follower}));
  Welcome welcome{.depth = finder_.depth(), .head = known_head()};
  if (attach.wants_ledger && ledger_) welcome.ledger = Blob{encode(*ledger_)};
  children_.adopt(from, attach, std::move(welcome), now);
}

void HostMachine::handle(Address from, Findings findings, Time now) {
  children_.receive(from, std::move(findings), now);
}

void HostMachine::handle(Address /*from*/, const Farewell& farewell, Time /*now*/) {
  if (finder_.rooted()) finder_.send(farewell);
}

void HostMachine::handle(Address from, const HeadRequest& request, Time now) {
  if (!is_checkpointer()) subscribers_.receive(from, request, log_.head(), now);
}

void HostMachine::handle(Address from, Sounding sounding, Time /*now*/) {
  if (!config_.coordinators.is_one(sounding.root)) return;
  driver_.send(sounding.root,
               to_frame(Echo{from, static_cast<std::uint64_t>(driver_.round_trip(from).count())}));
  const std::vector<Address> onward = std::exchange(sounding.onward, {});
  const Frame frame = to_frame(std::move(sounding));
  for (const Address host : onward) driver_.send(host, frame);
}

void HostMachine::note_rerouted(Time now) {
  if (!sender_.direct_route()) outbox_.rewind();
  retried_at_ = kLongAgo;
  if (sender_.has_relayed(now)) children_.note_rerouted();
}

void HostMachine::handle(Address from, const Welcome& welcome, Time now) {
  std::shared_ptr<Ledger> offered;
  if (lacks_ledger()) {
    if (!welcome.ledger) return;
    offered = driver_.open_ledger(welcome.ledger->bytes);
    if (offered->point().batches < log_.head().batches) return;
  }
  const bool keeps_root = finder_.rooted() && !config_.coordinators.is_one(from);
  const bool parent_failed = !finder_.parent() || finder_.prefers(from);
  if (!finder_.receive(from, welcome, now)) return;
  problem_.clear();
  sender_.restart();
  if (!keeps_root) sender_.leave_direct_route();
  if (!keeps_root || parent_failed) note_rerouted(now);
  if (offered) {
    ledger_ = std::move(offered);
    note_ledger(*ledger_, {}, now);
  }
  waiting_.call(now, [&](Address child, const Attach& attach) { handle(child, attach, now); });
}

void HostMachine::handle(Address from, const Refuse& refuse, Time now) {
  if (refuse.asker != 0 && config_.coordinators.is_one(from)) return finder_.send(refuse.asker, refuse);
  const bool about_log = refuse.reason >= Reason::kNeedCheckpoint && refuse.reason <= Reason::kLogDiffers;
  if ((about_log && refuse.have != log_.head().position) || !finder_.receive(from, refuse, now)) return;
  const std::vector<Control> removals = prove_gone(refuse.namesakes);
  if (!removals.empty()) driver_.send(from, to_frame(Requests{.controls = removals}));
  const bool too_old = refuse.reason == Reason::kNeedCheckpoint;
  if (about_log && !too_old) feed_.note_other_history();
  if (about_log && feed_.doubts_cache()) {
    return drop_cache(too_old && refuse.overtaken ? CacheVerdict::kTooOld : CacheVerdict::kForeign,
                      too_old ? refuse.start : LogPoint{}, now);
  }
  const std::string have = std::to_string(log_.head().position.value);
  switch (refuse.reason) {
    case Reason::kNotRoot:
      // A replica that nobody reads yet uses the wait for a root to restore the newest checkpoint there is.
      if (!ledger_ && state_ == HostState::kCatchingUp && feed_.would_gain(refuse.start))
        feed_.restart_from(log_.head());
      break;
    case Reason::kNeedCheckpoint:
      if ((state_ == HostState::kMember && !refuse.overtaken) || finder_.parent()) break;
      // The log is trimmed past no other member, and a replica that is behind has not passed the log's start.
      // So this replica is of another history: a restore would go under its readers, or behind its gate.
      if ((admitted_ && !refuse.overtaken) || refuse.start.position < log_.head().position) {
        complain(
            "refusing the cluster's log: it does not follow from what this replica has applied through "
            "position " +
            have);
        break;
      }
      feed_.restart_from(refuse.start);
      restart_log(refuse.start, now);
      break;
    case Reason::kLogBehind:
      complain("refusing the cluster's log: it ends before position " + have +
               ", which this replica has applied");
      break;
    case Reason::kLogDiffers:
      if (is_leaving() && refuse.start != LogPoint{}) return finish(Departure::kLeft, now);
      complain("refusing the cluster's log: it differs from what this replica has applied through position " +
               have);
      break;
    case Reason::kOtherLineage:
      complain(
          "refusing the cluster's log: it was begun on empty disks after this host had joined another. Put "
          "the "
          "coordinators' folders back; if they are lost, start again with `gracetree down --erase`");
      break;
    case Reason::kOtherCluster:
      complain("member " + std::to_string(from) + " belongs to another cluster");
      break;
    case Reason::kOtherApplication:
      reject_application(refuse.application, now);
      break;
    case Reason::kNameTaken:
      complain("another machine is running as " + self_.name + ", and answers; stop one of the two");
      break;
    case Reason::kLeft:
      finish(Departure::kLeft, now);
      break;
    case Reason::kFenced:
      finish(Departure::kFenced, now);
      note_breach_logged(refuse);
      break;
    default:
      break;
  }
}

void HostMachine::handle(Address from, const Heartbeat& heartbeat, Time now) {
  const bool was_rooted = finder_.rooted();
  if (!finder_.receive(from, heartbeat, now)) return;
  children_.note_log_lost(heartbeat.log_lost);
  if (const auto& current = heartbeat.current) {
    const Time time = std::min(now, Time(Duration(current->time & INT64_MAX)));
    freshness_.note_current(time, current->head);
    children_.note_current(time, current->head);
  }
  if (heartbeat.sent > log_.head().batches) sender_.missed(log_.head().batches, now);
  if (!was_rooted && finder_.rooted()) retry_now();
  if (heartbeat.rerouted) note_rerouted(now);
}

void HostMachine::handle(Address from, const Grant& grant, Time now) {
  if (!config_.coordinators.is_one(from) || grant.origin != self_.incarnation ||
      grant.session != self_.session)
    return;
  const auto has = [this](const LogPoint& point) {
    return log_.reaches(point.batches) && log_.point(point.batches) == point;
  };
  if (grant.healthy && has(*grant.healthy) && grant.standings_at <= log_.head().position)
    healthy_ = std::max(healthy_, grant.healthy->position);
  if (grant.punctual && has(grant.punctual->through)) note_punctual(grant.punctual);
  const LogPoint& complete = grant.complete;
  if (has(complete) && complete.position <= feed_.passed()) note_complete(complete.position);
  if (grant.epoch < epoch_) return;
  outbox_.note_round_trip(driver_.round_trip(from));
  outbox_.receive(grant, now);
  // A new root has nothing that was sent before, however old the probe that it answers.
  if (grant.probed && !sender_.has_grant_of(grant.epoch)) outbox_.rewind();
  sender_.receive(from, grant, now);
}

void HostMachine::handle(Address from, Tunnel tunnel, Time now) {
  const Address to = from == tunnel.child ? tunnel.root : tunnel.child;
  if (to != self_.address) return finder_.send(to, std::move(tunnel));
  if (!is_for_coordinator(tunnel.frame.bytes))
    receive(tunnel.root, share(std::move(tunnel.frame.bytes)), now);
}

void HostMachine::handle(Address from, const Invite& invite, Time now) {
  if (invite.avoid.empty()) return finder_.invited(from, invite.epoch > epoch_, now);
  if (!config_.coordinators.is_one(from) || !ledger_) return;
  avoided_ = invite.avoid;
  avoided_until_ = now + 5 * config_.unavailable_after;
  take_seat(*ledger_, now);
}

}  // namespace gracetree::protocol
