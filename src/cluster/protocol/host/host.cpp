// A host's inputs, its log and its claims. machine.hpp has the invariants.
#include "cluster/protocol/host/machine.hpp"

namespace gracetree::protocol {

namespace {

/// How many times a fenced host tells the coordinators that it is alive, if no root answers.
constexpr unsigned kBreachAnnouncements = 55;

}  // namespace

HostMachine::HostMachine(const Config& config, const HostStart& start, HostDriver& driver, Time now)
    : config_(config),
      self_(start.identity),
      driver_(driver),
      admitted_(start.admitted),
      lineage_(start.lineage),
      first_point_(start.cached.batches > 0 ? start.cached : start.applied),
      first_history_(start.history),
      log_(first_point_, cache_bytes()),
      feed_(config_, driver, start),
      finder_(config_, driver, self_, now),
      sender_(config_, finder_),
      children_(config_, driver, log_),
      waiting_(config_),
      outbox_(config_, self_) {
  if (is_checkpointer()) finder_.seat({}, now);
}

bool HostMachine::receive(const Address& from, const Frame& frame, Time now) {
  try {
    Message message = from_frame(frame);
    if (auto* body = std::get_if<BatchBody>(&message)) {
      if (!finished() && finder_.heard(from, now))
        follow(std::make_shared<Batch>(std::move(*body), frame), now);
    } else if (!finished()) {
      std::visit([&](auto& each) { this->handle(from, std::move(each), now); }, message);
    } else if (const auto* refuse = std::get_if<Refuse>(&message)) {
      if (refuse->asker == 0 || refuse->asker == self_.address) note_breach_logged(*refuse);
    }
    return true;
  } catch (const Unsupported& error) {
    if (!is_of_unknown_kind(*frame))
      complain("refusing a frame from member " + std::to_string(from) + ": " + error.what());
    return true;
  } catch (const Malformed& error) {
    driver_.warn("ignored a frame from member " + std::to_string(from) + ": " + error.what());
    return false;
  }
}

void HostMachine::arriving(const Address& peer, Time now) {
  children_.arriving(peer, now);
  finder_.arriving(peer, now);
}

void HostMachine::unreachable(const Address& peer, Time now) {
  children_.forget(peer);
  subscribers_.forget(peer);
  backups_.unreachable(peer, now);
  finder_.unreachable(peer, now);
  if (peer == sender_.direct_route()) retry_now();
}

History HostMachine::history() const {
  if (ledger_ && in_step()) return ledger_->history();
  return log_.head() == first_point_ ? first_history_ : History{};
}

Time HostMachine::poll(Time now) {
  config_.follow_coordinators(driver_);
  PollClock clock(now);
  if (!finished()) poll_replica(clock);
  if (finished()) {
    if (breach_announcements_ > 0 && clock.every(retried_at_, config_.heartbeat)) {
      --breach_announcements_;
      finder_.ask_coordinators(log_.head());
    }
    return clock.wake();
  }
  if (ledger_ && !avoided_.empty() && clock.due(avoided_until_)) {
    avoided_.clear();
    take_seat(*ledger_, now);
  }
  if (member() != nullptr) {
    spare_.poll(clock, log_.head(),
                [&](Address caller, const Attach& attach) { answer(caller, attach, now); });
    backups_.poll(clock, log_.head(), sender_.runs_sent_at(),
                  in_step() && !clogged() && !is_named() && !finder_.keeps_to_root());
  }
  finder_.poll(clock, {.have = log_.head(),
                       .wants_ledger = lacks_ledger(),
                       .cached = feed_.doubts_cache(),
                       .admitted = admitted_ || state_ == HostState::kMember,
                       .leaving = is_leaving(),
                       .lineage = lineage_,
                       .history = history(),
                       .window_end = is_named() ? 0 : window_end()});
  children_.dismiss_if(
      [this](const Child& child) { return child.sent_batches < log_.base().batches || clogged(); });
  if (ledger_) children_.note_standings(*ledger_);
  children_.poll(clock, finder_.depth(), known_head());
  if (ledger_ && finder_.rooted()) children_.beckon(*ledger_, clock);
  subscribers_.poll(log_.head(), now);
  const ParentSender::Pace pace = poll_reports(clock);
  if (ledger_) poll_requests(clock, *ledger_, pace);
  return clock.wake();
}

std::optional<Admission> HostMachine::recall(const Record& record) const {
  if (!ledger_ || state_ != HostState::kMember) return Admission{Refusal::kNotMember};
  return outbox_.recall(record, *ledger_, has_namesake_);
}

Admission HostMachine::submit(const Record& record, Time now) {
  if (const std::optional<Admission> earlier = recall(record)) return *earlier;
  // The first copy of a resent record may be among the changes that only a replica still holds.
  if (children_.log_lost() && !record.resent) return {Refusal::kUnavailable};
  const Refusal refusal = closed(now);
  return refusal == Refusal::kNone ? outbox_.submit(record, *ledger_) : Admission{refusal};
}

Admission HostMachine::synchronize(bool expedited, Time now) {
  if (!ledger_ || state_ != HostState::kMember) return {Refusal::kNotMember};
  const Refusal refusal = closed(now);
  return refusal == Refusal::kNone ? outbox_.synchronize(expedited, *ledger_) : Admission{refusal};
}

void HostMachine::set_notices(std::vector<Notice> notices) {
  findings_.clear();
  for (Notice& notice : notices) {
    for (std::string* text : {&notice.kind, &notice.name, &notice.detail}) {
      text->resize(std::min(text->size(), kMaxTextBytes));
    }
    findings_.push_back({self_.incarnation, std::move(notice)});
  }
  findings_changed_ = true;
}

void HostMachine::set_readiness(Readiness readiness) {
  readiness_ = std::move(readiness);
  readiness_.failure.resize(std::min(readiness_.failure.size(), kMaxTextBytes));
}

void HostMachine::request(Control control) {
  if (is_checkpointer()) return finder_.send(Requests{.controls = {std::move(control)}});
  sender_.request(std::move(control));
}

void HostMachine::set_draining(bool draining) {
  if (!is_leaving()) exit_ = draining ? Exit::kDraining : Exit::kStaying;
}

void HostMachine::leave() {
  if (!is_checkpointer()) exit_ = outbox_.drained() ? Exit::kDoneWithHandlers : Exit::kLeaving;
  retried_at_ = kLongAgo;
}

void HostMachine::hand_over(Time now) {
  if (finished() || is_checkpointer()) return;
  children_.dismiss_if([](const Child&) { return true; });
  backups_.resign();
  sender_.flush();
  finder_.send(Farewell{self_.incarnation, self_.session});
  finder_.drop(now);
  handed_over_ = true;
}

// A ledger that is at least as new as the position has every member that could be left out of it.
Position HostMachine::punctual_through() const {
  if (!ledger_) return {};
  const Position through = std::min({punctual_.through.position, feed_.passed(), ledger_->point().position});
  return through > healthy_through() ? through : Position{};
}

std::vector<const Member*> HostMachine::left_out() const {
  std::vector<const Member*> members;
  if (!ledger_) return members;
  punctual_.left_out.for_each_not_in({}, [&](MemberBit slot) {
    // The slot may since have been given up, or given to a newcomer.
    const Member* other = ledger_->slots().contains(slot) ? &ledger_->in_slot(slot) : nullptr;
    if (other != nullptr && other != member() && other->joined_at <= punctual_.through.position)
      members.push_back(other);
    return true;
  });
  return members;
}

HostStatus HostMachine::status() const {
  HostStatus status{.state = state_, .parent = finder_.next_hop(), .rooted = finder_.rooted()};
  for (const Child& child : children_.all()) status.children.push_back(child.address);
  status.received = log_.head().position;
  status.applied = feed_.applied().position;
  status.passed = feed_.passed();
  status.pending_bytes = outbox_.bytes();
  status.drained = outbox_.drained();
  status.cached_bytes = log_.head().offset - log_.base().offset;
  status.problem = problem_;
  status.fatal = fatal_;
  status.announcing = breach_announcements_ > 0;
  status.log_lost = children_.log_lost();
  status.applying = feed_.applying();
  status.strained = meter_.is_strained();
  std::uint64_t checkpoint = 0;
  for (const CheckpointFile& held : stored_files_.checkpoints)
    checkpoint = std::max(checkpoint, held.point.batches);
  status.awaits_checkpoint = ledger_ ? checkpoint < ledger_->trimmed().batches : problem_.empty();
  if (ledger_) {
    status.freed_through = std::min(ledger_->freed_through(), status.received);
    status.retired_bytes = ledger_->load().retired;
    status.members = ledger_->members().size();
  }
  return status;
}

Refusal HostMachine::closed(Time now) const {
  if (exit_ != Exit::kStaying) return Refusal::kNotMember;
  if (outbox_.has_lost_track() || lacks_ledger()) return Refusal::kUnavailable;
  // A record's verdict would have to wait for the replica.
  if (feed_.is_held(now)) return Refusal::kRetiredLimit;
  if (feed_.restoring()) return Refusal::kBusy;
  return finder_.unrooted_for(now) >= config_.unavailable_after ? Refusal::kUnavailable : Refusal::kNone;
}

void HostMachine::complain(std::string problem) {
  if (problem != problem_) driver_.warn(problem);
  problem_ = std::move(problem);
}

void HostMachine::reject_application(const std::string& application, Time now) {
  complain("the cluster's log is for the application \"" + application + "\", and this replica is for \"" +
           config_.application + '"');
  children_.dismiss_if([](const Child&) { return true; });
  finder_.drop(now);
  fatal_ = true;
}

void HostMachine::finish(Departure why, Time now) {
  children_.dismiss_if([](const Child&) { return true; });
  backups_.resign();
  finder_.drop(now);
  state_ = why == Departure::kLeft ? HostState::kLeft : HostState::kFenced;
  if (state_ == HostState::kFenced) breach_announcements_ = kBreachAnnouncements;
  driver_.state_changed(state_);
}

void HostMachine::note_breach_logged(const Refuse& refuse) {
  // A root that cannot commit may die with the news, so this host keeps it until a log does.
  if (refuse.reason == Reason::kFenced) breach_announcements_ = refuse.uncommitted ? UINT32_MAX : 0;
}

void HostMachine::follow(const std::shared_ptr<const Batch>& batch, Time now) {
  const LogPoint head = log_.head();
  if (!ledger_ || lacks_ledger() || batch->previous.batches < head.batches) return;
  if (batch->previous.batches > head.batches) {
    sender_.missed(head.batches, now);
    return;
  }
  if (batch->previous != head) {
    feed_.note_other_history();
    if (feed_.doubts_cache()) return drop_cache(CacheVerdict::kForeign, {}, now);
    complain("refusing a batch that does not extend this replica's log");
    finder_.drop(now);
    return;
  }
  // The children come first: they are waiting for the same grace period.
  log_.append(*batch);
  children_.stream(now);
  if (std::exchange(epoch_, batch->epoch) != batch->epoch && sender_.routed_before(epoch_)) retry_now();
  wave_has_records_ = !batch->runs.empty();
  outbox_.observe(*batch, driver_, now);
  // A ledger that came with a Welcome starts ahead of the log.
  if (ledger_->point().batches == head.batches) {
    driver_.advance_ledger(ledger_, *batch);
    if (!ledger_->admits(config_.application)) return reject_application(*ledger_->application(), now);
    if (!batch->controls.empty()) note_ledger(*ledger_, head.position, now);
    if (finished()) return;
  }
  healthy_ = std::max(healthy_, batch->healthy_through);
  note_punctual(batch->punctual);
  feed_.push(batch);
}

void HostMachine::note_complete(Position through) {
  outbox_.note_complete(through);
  driver_.complete(through);
}

void HostMachine::note_punctual(const std::optional<Punctual>& punctual) {
  if (punctual && punctual->through.position > punctual_.through.position) punctual_ = *punctual;
}

void HostMachine::note_ledger(const Ledger& ledger, Position since, Time now) {
  const bool was_set = std::exchange(sets_, ledger.sets()) != ledger.sets();
  config_.adopt(ledger.effective_settings());
  if (was_set || std::max(ledger.members_changed_at(), ledger.standings_changed_at()) > since)
    take_seat(ledger, now);
}

void HostMachine::drop_cache(CacheVerdict why, const LogPoint& start, Time now) {
  feed_.judge_cache(why);
  feed_.restart_from(start);
  restart_log(start, now);
}

void HostMachine::restart_log(const LogPoint& start, Time now) {
  children_.dismiss_if([](const Child&) { return true; });
  finder_.drop(now);
  log_ = LogCache(start, cache_bytes());
  outbox_.lose_track();
  if (state_ != HostState::kMember) ledger_.reset();
  chase_ = {};
}

void HostMachine::poll_replica(PollClock& clock) {
  if (in_step()) feed_.judge_cache(CacheVerdict::kConfirmed);
  const std::optional<Position> head = finder_.parent() ? std::optional(known_head()) : std::nullopt;
  if (const std::optional<LogPoint> start = feed_.poll(clock, head)) restart_log(*start, clock.now());
  if (!feed_.restoring()) freshness_.note_applied(feed_.applied().position);
  const Member* self = member();
  if (state_ == HostState::kCatchingUp && !feed_.restoring() && self != nullptr &&
      self->identity.session == self_.session && feed_.applied().position >= self->session_at && in_step()) {
    // Whatever a record up to there replaced would be freed without waiting for the other hosts.
    if (const Position released = driver_.released(); feed_.applied().position < released) {
      return complain("admitting no reader: the cluster's log ends before position " +
                      std::to_string(released.value) + ", through which this replica has freed");
    }
    problem_.clear();
    state_ = HostState::kMember;
    driver_.state_changed(state_);
  }
}

void HostMachine::poll_requests(PollClock& clock, const Ledger& ledger, ParentSender::Pace pace) {
  if (is_checkpointer()) return;
  if (lacks_ledger()) return;
  outbox_.find_track(ledger, driver_);
  if (!chase_.is_over() && finder_.parent() && !feed_.restoring()) {
    chase_.poll(clock, feed_.applied().position, known_head(), config_);
    if (chase_.is_over()) retried_at_ = kLongAgo;
  }
  // Its last records may be waiting for room that only its own handlers can make.
  if (exit_ == Exit::kLeaving && outbox_.drained()) exit_ = Exit::kDoneWithHandlers;
  const bool starts_handlers =
      exit_ == Exit::kStaying || (exit_ != Exit::kDoneWithHandlers && !outbox_.drained());
  if (state_ == HostState::kMember && !feed_.restoring() && starts_handlers)
    duty_.start_due(ledger, self_.incarnation, driver_);
  const bool wants = state_ != HostState::kMember || is_leaving() || duty_.has_finished() ||
                     outbox_.withdrawal(ledger) || namesakes_clear_at_ != ledger.members_changed_at();
  if (wants && clock.every(retried_at_, 3 * config_.heartbeat)) request_controls(ledger);
  if (std::vector<Position> tickets = duty_.take_unreported(); !tickets.empty()) {
    sender_.request(Handled{std::move(tickets)});
  }
  sender_.poll_requests(clock, outbox_, ledger, pace);
}

ParentSender::Pace HostMachine::poll_reports(PollClock& clock) {
  const LogPoint& head = log_.head();
  ProgressAck report{.batches = head.batches, .offset = head.offset, .claim = children_.claim()};
  // A leaf answers early in a wave, so its later records can still make the next batch.
  const bool relaying = !report.claim.cover.empty() && wave_has_records_;
  report.window_end = window_end();
  if (const Member* self = member()) {
    const Position passed = std::max(feed_.passed(), self->joined_at.previous());
    if (passed != own_claim_.passed || own_claim_.cover.empty()) {
      own_claim_ = {.passed = passed, .slowest = self->slot, .made_at = clock.now()};
      own_claim_.cover.insert(self->slot);
      if (is_only_member()) note_complete(feed_.passed());
    }
    report.claim.merge(own_claim_);
  }
  if (is_checkpointer() || member() != nullptr)
    report.progress = meter_.measure(head, feed_.applied(), feed_.passed(), clock.now());
  const Progress own = report.progress;
  backups_.note_applying(Duration(own.applying_us), clock.now());
  // A guest's shortage must not abort a load.
  if (is_checkpointer() || member() != nullptr) report.readiness = readiness_;
  if (is_checkpointer()) report.readiness.ready = 0;
  // Nor must that of a member which the load does not wait for.
  if (config_.reclaims_by_host && ledger_ && ledger_->standing(self_.incarnation).behind) {
    report.readiness.ready = 0;
    report.readiness.failure.clear();
  }
  report.readiness.merge(children_.readiness());
  report.stored_files = stored_files_;
  report.progress.merge(children_.progress());
  if (const Member* self = member(); self != nullptr && ledger_) {
    const std::uint64_t unapplied =
        known_head().value - std::min(known_head(), feed_.applied().position).value;
    lag_meter_.measure(*ledger_, head, children_,
                       LagMeter::Own{*self, own_claim_, own.applied, own.strained > 0, unapplied}, clock,
                       report);
    report.mute = children_.mute();
    stragglers_.measure(head.position, children_, own_claim_, clock, report);
  }
  // Nobody waits for the only member's claim, so it goes with the next records.
  const bool answered =
      sender_.poll_report(clock, std::move(report), !is_only_member() || outbox_.has_unsent());

  const bool below_changed = children_.take_findings_changed();
  if (std::exchange(findings_changed_, false) || below_changed) {
    Findings findings{findings_};
    children_.append_findings(findings);
    sender_.set_findings(std::move(findings));
  }
  sender_.poll_findings(clock);
  if (answered) return ParentSender::Pace::kWithReport;
  return relaying ? ParentSender::Pace::kAwaitReport : ParentSender::Pace::kTimed;
}

std::unique_ptr<Host> Host::create(const Config& config, const HostStart& start, HostDriver& driver,
                                   Time now) {
  config.validate();
  const Identity& self = start.identity;
  if (self.name.size() > kMaxTextBytes || self.evidence.size() > kMaxTextBytes ||
      self.location.size() > kMaxTextBytes || self.handler_kinds.size() > kMaxHandlerKinds) {
    throw std::invalid_argument("a host's name, address, evidence or list of handler kinds is too long");
  }
  if (!config.coordinators.is_one(self.address) &&
      (self.incarnation == Incarnation{} || self.session == Session{})) {
    throw std::invalid_argument("a host needs an incarnation and a session");
  }
  return std::make_unique<HostMachine>(config, start, driver, now);
}

}  // namespace gracetree::protocol
