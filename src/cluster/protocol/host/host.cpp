// A host follows the log, passes it on, and claims positions for itself and its subtree.
//
// - It takes only a batch that extends its own log exactly, so it never applies one twice, out of order, or
//   from another history.
// - It claims for itself only what the driver has passed, or what lies before its own join.
// - It stops at the batch that removes it, so nothing freed without its claim ever reaches its driver.
#include "cluster/protocol/host/host.hpp"

#include "cluster/protocol/children.hpp"
#include "cluster/protocol/coordinator/waiting_room.hpp"
#include "cluster/protocol/host/handler_duty.hpp"
#include "cluster/protocol/host/replica_feed.hpp"
#include "cluster/protocol/host/upstream.hpp"

namespace gracetree::protocol {
namespace {

/// How many times a fenced host tells the coordinators that it is alive.
constexpr unsigned kBreachAnnouncements = 10;

class HostMachine final : public Host {
 public:
  HostMachine(const Config& config, const HostStart& start, HostDriver& driver, Time now)
      : config_(config),
        self_(start.identity),
        driver_(driver),
        log_(start.applied, cache_bytes()),
        feed_(config_, driver, start),
        uplink_(config_, driver, self_, now),
        upstream_(config_, uplink_),
        children_(config_, driver, log_),
        waiting_(config_),
        outbox_(config_, self_) {
    if (is_keeper()) uplink_.seat({}, now);
  }

  bool receive(const Address& from, const Frame& frame, Time now) override {
    try {
      Message message = from_frame(*frame);
      if (auto* body = std::get_if<BatchBody>(&message)) {
        if (!finished() && uplink_.heard(from, now))
          follow(std::make_shared<Batch>(std::move(*body), frame), now);
      } else if (!finished()) {
        std::visit([&](auto& each) { this->handle(from, std::move(each), now); }, message);
      }
      return true;
    } catch (const Malformed& error) {
      driver_.warn("ignored a frame from member " + std::to_string(from) + ": " + error.what());
      return false;
    }
  }

  void unreachable(const Address& peer, Time now) override {
    children_.forget(peer);
    uplink_.unreachable(peer, now);
  }

  Time poll(Time now) override {
    Turn turn(now);
    if (!finished()) poll_replica(turn);
    if (finished()) {
      if (breach_announcements_ > 0 && turn.every(retried_at_, config_.link_timeout)) {
        --breach_announcements_;
        uplink_.ask_coordinators(log_.head());
      }
      return turn.wake();
    }
    uplink_.poll(turn, log_.head(), !ledger_);
    children_.dismiss_if(
        [this](const Child& child) { return child.sent_batches < log_.base().batches || clogged(); });
    children_.poll(turn, uplink_.depth(), known_head());
    const Upstream::Pace pace = poll_reports(turn);
    if (ledger_) poll_requests(turn, *ledger_, pace);
    return turn.wake();
  }

  Admission submit(const Record& record, Time now) override {
    if (!ledger_ || state_ != HostState::kMember) return {Refusal::kNotMember};
    if (const std::optional<Admission> earlier = outbox_.recall(record, *ledger_, has_namesake_))
      return *earlier;
    const Refusal refusal = closed(now);
    return refusal == Refusal::kNone ? outbox_.submit(record, *ledger_) : Admission{refusal};
  }

  Admission synchronize(bool expedited, Time now) override {
    if (!ledger_ || state_ != HostState::kMember) return {Refusal::kNotMember};
    const Refusal refusal = closed(now);
    return refusal == Refusal::kNone ? outbox_.synchronize(expedited, *ledger_) : Admission{refusal};
  }

  void set_notices(std::vector<Notice> notices) override {
    findings_.clear();
    for (Notice& notice : notices) {
      for (std::string* text : {&notice.kind, &notice.name, &notice.detail}) {
        text->resize(std::min(text->size(), kMaxTextBytes));
      }
      findings_.push_back({self_.incarnation, std::move(notice)});
    }
    findings_changed_ = true;
  }

  void leave() override {
    leaving_ = !is_keeper();
    retried_at_ = kLongAgo;
  }

  [[nodiscard]] HostStatus status() const override {
    HostStatus status{.state = state_, .parent = uplink_.parent(), .rooted = uplink_.rooted()};
    for (const Child& child : children_.all()) status.children.push_back(child.address);
    status.received = log_.head().position;
    status.applied = feed_.applied().position;
    status.passed = feed_.passed();
    status.pending_bytes = outbox_.bytes();
    status.cached_bytes = log_.head().offset - log_.base().offset;
    status.problem = problem_;
    status.awaits_checkpoint =
        ledger_ ? feed_.checkpoint().batches < ledger_->trimmed().batches : problem_.empty();
    if (ledger_) {
      status.freed_through = std::min(ledger_->freed_through(), status.received);
      status.retired_bytes = ledger_->load().retired;
      status.members = ledger_->members().size();
    }
    return status;
  }

  void applied(Position position) override { feed_.applied(position); }
  void passed(Position position) override { feed_.passed(position); }
  void proven() override { retried_at_ = kLongAgo; }
  void handler_done(Position ticket) override { duty_.finish(ticket); }
  void checkpoint_written(std::optional<LogPoint> point, Duration cost) override {
    feed_.checkpoint_written(point, cost);
  }
  void restored(std::optional<LogPoint> point) override { feed_.restored(point); }

 private:
  [[nodiscard]] bool is_keeper() const { return self_.address < config_.coordinators; }
  /// The cache is for children, and a keeper takes none.
  [[nodiscard]] std::uint64_t cache_bytes() const { return is_keeper() ? 0 : config_.cache_bytes; }
  [[nodiscard]] bool finished() const { return state_ == HostState::kLeft || state_ == HostState::kFenced; }
  [[nodiscard]] const Member* member() const { return ledger_ ? ledger_->find(self_.incarnation) : nullptr; }

  /// A guest's own log may end far short of this.
  [[nodiscard]] Position known_head() const { return std::max(uplink_.parent_head(), log_.head().position); }
  /// A guest that can take no more of the log until its restore ends, and so has none to pass on.
  [[nodiscard]] bool clogged() const { return feed_.restoring() && log_.head().offset >= feed_.room_end(); }

  [[nodiscard]] Refusal closed(Time now) const {
    if (leaving_) return Refusal::kNotMember;
    return uplink_.unrooted_for(now) >= config_.unavailable_after ? Refusal::kUnavailable : Refusal::kNone;
  }

  void complain(std::string problem) {
    if (problem != problem_) driver_.warn(problem);
    problem_ = std::move(problem);
  }

  void finish(Departure why, Time now) {
    children_.dismiss_if([](const Child&) { return true; });
    uplink_.drop(now);
    state_ = why == Departure::kLeft ? HostState::kLeft : HostState::kFenced;
    if (state_ == HostState::kFenced) breach_announcements_ = kBreachAnnouncements;
    driver_.state_changed(state_);
  }

  // From children.

  [[nodiscard]] std::optional<Reason> objection(Address from, const Attach& attach) const {
    if (attach.cluster_id != config_.cluster_id) return Reason::kOtherCluster;
    if (!ledger_ || is_keeper() || !uplink_.rooted() || from == uplink_.parent()) return Reason::kBusy;
    if (clogged()) return Reason::kNotCached;
    if (ledger_->departure(attach.incarnation)) return Reason::kNotCached;  // The root will tell it.
    if (attach.have.batches > log_.head().batches) return Reason::kBusy;
    if (!log_.reaches(attach.have.batches)) return Reason::kNotCached;
    if (log_.point(attach.have.batches) != attach.have) return Reason::kLogDiffers;
    if (ledger_->find(attach.incarnation) != nullptr) {
      return member() != nullptr && uplink_.settled() ? std::nullopt : std::optional(Reason::kBusy);
    }
    const bool room = children_.count_guests(*ledger_, from) < config_.fanout;
    return room ? std::nullopt : std::optional(Reason::kBusy);
  }

  void handle(Address from, const Attach& attach, Time now) {
    if (const std::optional<Reason> reason = objection(from, attach)) {
      driver_.send(from, to_frame(Refuse{attach.link, *reason, attach.have.position}));
      if (!uplink_.parent() && attach.wants_ledger) waiting_.add(from, attach, now);
      return;
    }
    Welcome welcome{.depth = uplink_.depth(), .head = known_head()};
    if (attach.wants_ledger && ledger_) welcome.ledger = Blob{encode(*ledger_)};
    children_.adopt(from, attach, std::move(welcome), now);
  }

  void handle(Address from, Report report, Time now) { children_.receive(from, std::move(report), now); }
  void handle(Address from, Findings findings, Time now) {
    children_.receive(from, std::move(findings), now);
  }
  void handle(Address from, const Detach& detach, Time now) { children_.receive(from, detach, now); }
  void handle(Address /*from*/, Requests requests, Time /*now*/) { upstream_.relay(std::move(requests)); }
  void handle(Address /*from*/, const Lead& /*lead*/, Time /*now*/) {}
  void handle(Address /*from*/, const BatchBody& /*body*/, Time /*now*/) {}

  // From parents.

  void handle(Address from, const Welcome& welcome, Time now) {
    std::optional<Ledger> offered;
    if (!ledger_) {
      if (!welcome.ledger) return;
      offered = decode<Ledger>(welcome.ledger->bytes);
      if (offered->point().batches < log_.head().batches) return;
    }
    if (!uplink_.receive(from, welcome, now)) return;
    problem_.clear();
    upstream_.restart();
    retry_now();
    if (offered) {
      ledger_ = std::move(offered);
      take_seat(*ledger_, now);
    }
    waiting_.call(now, [&](Address child, const Attach& attach) { handle(child, attach, now); });
  }

  void handle(Address from, const Refuse& refuse, Time now) {
    const bool about_log = refuse.reason >= Reason::kNeedCheckpoint && refuse.reason <= Reason::kLogDiffers;
    if ((about_log && refuse.have != log_.head().position) || !uplink_.receive(from, refuse, now)) return;
    const std::vector<Control> removals = prove_gone(refuse.namesakes);
    if (!removals.empty()) driver_.send(from, to_frame(Requests{.controls = removals}));
    const std::string have = std::to_string(log_.head().position.value);
    switch (refuse.reason) {
      case Reason::kNotRoot:
        // A replica that nobody reads yet uses the wait for a root to restore the newest checkpoint there is.
        if (!ledger_ && state_ == HostState::kCatchingUp && feed_.would_gain(refuse.start))
          feed_.restart_from(log_.head());
        break;
      case Reason::kNeedCheckpoint:
        if (state_ == HostState::kMember || uplink_.parent()) break;
        feed_.restart_from(refuse.start);
        restart_log(refuse.start, now);
        break;
      case Reason::kLogBehind:
        complain("refusing the cluster's log: it ends before position " + have +
                 ", which this replica has applied");
        break;
      case Reason::kLogDiffers:
        complain(
            "refusing the cluster's log: it differs from what this replica has applied through position " +
            have);
        break;
      case Reason::kOtherCluster:
        complain("member " + std::to_string(from) + " belongs to another cluster");
        break;
      case Reason::kLeft:
        finish(Departure::kLeft, now);
        break;
      case Reason::kFenced:
        finish(Departure::kFenced, now);
        break;
      default:
        break;
    }
  }

  void handle(Address from, const Heartbeat& heartbeat, Time now) {
    const bool was_rooted = uplink_.rooted();
    if (!uplink_.receive(from, heartbeat, now)) return;
    if (heartbeat.sent > log_.head().batches) upstream_.missed(log_.head().batches, now);
    if (!was_rooted && uplink_.rooted()) retry_now();
  }

  void handle(Address from, const Dismiss& dismiss, Time now) { uplink_.receive(from, dismiss, now); }

  void handle(Address from, const Invite& invite, Time now) {
    uplink_.invited(from, invite.epoch > epoch_, now);
  }

  void follow(const std::shared_ptr<const Batch>& batch, Time now) {
    const LogPoint head = log_.head();
    if (!ledger_ || batch->previous.batches < head.batches) return;
    if (batch->previous.batches > head.batches) {
      upstream_.missed(head.batches, now);
      return;
    }
    if (batch->previous != head) {
      complain("refusing a batch that does not extend this replica's log");
      uplink_.drop(now);
      return;
    }
    // The children come first: they are waiting for the same grace period.
    log_.append(*batch);
    children_.stream(now);
    epoch_ = batch->epoch;
    wave_has_records_ = !batch->runs.empty();
    outbox_.observe(*batch, driver_, now);
    // A ledger that came with a Welcome starts ahead of the log.
    if (ledger_->point().batches == head.batches) {
      ledger_->apply(*batch);
      if (ledger_->members_changed_at() == batch->point.position) take_seat(*ledger_, now);
      if (finished()) return;
    }
    feed_.push(batch);
  }

  void restart_log(const LogPoint& start, Time now) {
    children_.dismiss_if([](const Child&) { return true; });
    uplink_.drop(now);
    log_ = LogCache(start, cache_bytes());
    ledger_.reset();
    chase_.reset();
    caught_up_ = false;
  }

  // Membership.

  void take_seat(const Ledger& ledger, Time now) {
    if (is_keeper()) return;
    has_namesake_ = !ledger.namesakes(self_.name, self_.incarnation).empty();
    if (const std::optional<Departure> why = ledger.departure(self_.incarnation)) {
      finish(*why, now);
    } else if (const Member* self = member()) {
      std::vector<Address> addresses;
      for (const Member* above : ledger.ancestors(*self, config_)) {
        addresses.push_back(above->identity.address);
      }
      uplink_.seat(std::move(addresses), now);
    }
  }

  std::vector<Control> prove_gone(const std::vector<Identity>& namesakes) {
    std::vector<Control> removals;
    for (const Identity& earlier : namesakes) {
      if (earlier.name != self_.name || earlier.incarnation == self_.incarnation) continue;
      if (driver_.proves_gone(earlier))
        removals.emplace_back(Remove{earlier.incarnation, Departure::kProvenGone});
    }
    return removals;
  }

  /// A member that is far behind would hold up every free. So a guest chases the head of the log in rounds,
  /// and joins after a round that was short, or no shorter than the one before.
  bool caught_up(Time now) {
    while (!caught_up_ && !feed_.restoring() && (!chase_ || feed_.applied().position >= chase_->target)) {
      const Duration took = chase_ ? now - chase_->since : Duration::max();
      caught_up_ = chase_ && (took < config_.link_timeout || took >= chase_->previous);
      chase_ = {known_head(), now, took};
    }
    return caught_up_;
  }

  void retry_now() {
    outbox_.rewind();
    retried_at_ = kLongAgo;
  }

  /// Asks for whatever change to the ledger this host wants and does not see yet.
  void request_controls(const Ledger& ledger) {
    duty_.retry(ledger);
    if (namesakes_clear_at_ != ledger.members_changed_at()) {
      const std::vector<Identity> namesakes = ledger.namesakes(self_.name, self_.incarnation);
      if (namesakes.empty()) namesakes_clear_at_ = ledger.members_changed_at();
      for (Control& removal : prove_gone(namesakes)) upstream_.request(std::move(removal));
    }
    const Member* self = member();
    // With its predecessor removed first, a newcomer can give exact answers to clients that resend.
    const bool may_join = caught_up_ && !driver_.proof_pending();
    if (leaving_) {
      if (outbox_.empty() && duty_.idle()) upstream_.request(Remove{self_.incarnation, Departure::kLeft});
    } else if (self != nullptr ? self->identity.session < self_.session : may_join) {
      upstream_.request(Join{self_, ledger.point().position});
    } else if (self != nullptr && self->identity.session > self_.session) {
      complain("a later agent has taken over this incarnation");
    }
  }

  // Polling.

  void poll_replica(Turn& turn) {
    const std::optional<Position> head = uplink_.parent() ? std::optional(known_head()) : std::nullopt;
    const LogPoint trimmed = ledger_ ? ledger_->trimmed() : LogPoint{};
    if (const std::optional<LogPoint> start = feed_.poll(turn, head, trimmed))
      restart_log(*start, turn.now());
    const Member* self = member();
    if (state_ == HostState::kCatchingUp && !feed_.restoring() && self != nullptr &&
        self->identity.session == self_.session && feed_.applied().position >= self->session_at &&
        in_step()) {
      state_ = HostState::kMember;
      driver_.state_changed(state_);
    }
  }

  [[nodiscard]] bool in_step() const { return ledger_ && ledger_->point() == log_.head(); }

  void poll_requests(Turn& turn, const Ledger& ledger, Upstream::Pace pace) {
    if (is_keeper()) return;
    if (!caught_up_ && uplink_.parent() && caught_up(turn.now())) retried_at_ = kLongAgo;
    // Its last records may be waiting for room that only its own handlers can make.
    const bool done_with_handlers = leaving_ && outbox_.empty();
    if (state_ == HostState::kMember && !done_with_handlers)
      duty_.start_due(ledger, self_.incarnation, driver_);
    const bool wants = state_ != HostState::kMember || leaving_ || duty_.has_finished() ||
                       namesakes_clear_at_ != ledger.members_changed_at();
    if (wants && turn.every(retried_at_, 3 * config_.heartbeat)) request_controls(ledger);
    if (std::vector<Position> tickets = duty_.take_unreported(); !tickets.empty()) {
      upstream_.request(Handled{std::move(tickets)});
    }
    outbox_.poll(turn);
    upstream_.poll_requests(turn, outbox_, pace);
  }

  Upstream::Pace poll_reports(Turn& turn) {
    const LogPoint& head = log_.head();
    Report report{.batches = head.batches, .offset = head.offset, .claim = children_.claim()};
    // A leaf answers early in a wave, so its later records can still make the next batch.
    const bool relaying = !report.claim.cover.empty() && wave_has_records_;
    report.window_end = std::min(head.offset + config_.window_bytes, feed_.room_end());
    if (const Member* self = member()) {
      Claim own{.passed = std::max(feed_.passed(), self->joined_at.previous()), .slowest = self->slot};
      own.cover.insert(self->slot);
      report.claim.merge(own);
    }
    if (is_keeper()) report.checkpoint = feed_.checkpoint();
    const bool answered = upstream_.poll_report(turn, std::move(report));

    const bool below_changed = children_.take_findings_changed();
    if (std::exchange(findings_changed_, false) || below_changed) {
      std::vector<Finding> findings = findings_;
      children_.append_findings(findings);
      upstream_.set_findings(std::move(findings));
    }
    upstream_.poll_findings(turn);
    if (answered) return Upstream::Pace::kWithReport;
    return relaying ? Upstream::Pace::kAwaitReport : Upstream::Pace::kTimed;
  }

  struct Chase {
    Position target;
    Time since;
    Duration previous{};
  };

  const Config config_;
  const Identity self_;
  HostDriver& driver_;
  HostState state_ = HostState::kCatchingUp;
  std::string problem_;

  LogCache log_;
  Epoch epoch_;                    ///< Of the last batch.
  bool wave_has_records_ = false;  ///< That batch had some, so another follows when it is answered.
  std::optional<Ledger> ledger_;   ///< Never behind the log.
  ReplicaFeed feed_;
  Uplink uplink_;
  Upstream upstream_;
  Children children_;
  WaitingRoom waiting_;
  Outbox outbox_;
  HandlerDuty duty_;
  std::vector<Finding> findings_;
  bool findings_changed_ = false;

  std::optional<Chase> chase_;
  bool caught_up_ = false;
  bool leaving_ = false;
  bool has_namesake_ = false;
  Position namesakes_clear_at_;
  Time retried_at_ = kLongAgo;
  unsigned breach_announcements_ = 0;
};

}  // namespace

std::unique_ptr<Host> Host::create(const Config& config, const HostStart& start, HostDriver& driver,
                                   Time now) {
  config.validate();
  const Identity& self = start.identity;
  if (self.name.size() > kMaxTextBytes || self.evidence.size() > kMaxTextBytes ||
      self.handler_kinds.size() > kMaxHandlerKinds) {
    throw std::invalid_argument("a host's name, evidence or list of handler kinds is too long");
  }
  if (self.address >= config.coordinators &&
      (self.incarnation == Incarnation{} || self.session == Session{})) {
    throw std::invalid_argument("a host needs an incarnation and a session");
  }
  return std::make_unique<HostMachine>(config, start, driver, now);
}

}  // namespace gracetree::protocol
