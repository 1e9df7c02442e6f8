#include "cluster/agent/host_role.hpp"

namespace gracetree::cluster {
namespace {

using protocol::HostState;

}  // namespace

HostRole::HostRole(Context& context, Domain& domain, Replica& replica, const Folder& folder, Gateway& gateway)
    : Networked(context),
      domain_(domain),
      gateway_(gateway),
      ledger_(Ledger::open(domain, context.config, context.self)),
      prover_(context, Evidence::gather(domain, folder.token()),
              [this] {
                if (host_) host_->proven();
                context_.poll_soon();
              }),
      notices_(domain),
      applier_(context, domain, replica, ledger_, folder.path(), [this] { note_marks(); }),
      handlers_(context, [this](protocol::Position ticket) {
        if (host_) host_->handler_done(ticket);
        context_.poll_soon();
      }) {
  if (context.is_coordinator()) {
    applier_.recover([this](std::optional<protocol::LogPoint> checkpoint) {
      start(checkpoint.value_or(protocol::LogPoint{}));
    });
    return;
  }
  if (!prover_.own().identified) {
    context.log.warn("/etc/machine-id is empty or from a container's image, so a reboot will need a fence");
  }
  if (ledger_.tenure == Tenure::kFenced) {
    kill_readers(domain_);
    ledger_.tenure = Tenure::kNone;
  }
  if (ledger_.tenure != Tenure::kLeft) start({});
}

HostRole::~HostRole() = default;

void HostRole::start(const protocol::LogPoint& checkpoint) {
  if (ledger_.tenure == Tenure::kNone || ledger_.tenure == Tenure::kLeft) {
    ledger_.incarnation = random_id();
    ledger_.tenure = Tenure::kJoining;
  }
  const auto& self = context_.member();
  protocol::Identity identity{.name = self.name,
                              .address = context_.self,
                              .incarnation = {ledger_.incarnation},
                              .session = {++ledger_.session},
                              .evidence = prover_.own().text(),
                              .near_root = self.near_root};
  if (!context_.is_coordinator()) {
    for (const auto& [kind, handler] : context_.options.handlers) {
      identity.handler_kinds.push_back(static_cast<std::uint32_t>(kind));
    }
  }
  context_.checkpoint = checkpoint;
  state_ = HostState::kCatchingUp;
  marks_ = applier_.marks();
  const auto applied = ledger_.point();
  context_.log.info("following the log from position {}", applied.position.value);
  host_ = protocol::Host::create(context_.protocol_config(),
                                 {std::move(identity), applied, checkpoint, ledger_.restoring != 0}, *this,
                                 now());
  if (ledger_.tenure == Tenure::kLeaving) host_->leave();
  context_.poll_soon();
}

bool HostRole::receive(MemberIndex from, const protocol::Frame& frame) {
  return !host_ || host_->receive(from, frame, now());
}

void HostRole::unreachable(MemberIndex peer) {
  if (host_) host_->unreachable(peer, now());
}

protocol::Time HostRole::poll() {
  const auto next = host_ ? host_->poll(now()) : protocol::Time::max();
  if (host_ && (state_ == HostState::kLeft || state_ == HostState::kFenced)) end_tenure();
  gateway_.publish(standing(), progress());
  return next;
}

void HostRole::tick() {
  if (!host_ || context_.is_coordinator()) return;
  auto notices = notices_.current(applier_.held_for());
  handlers_.tick(notices);
  host_->set_notices(std::move(notices));
}

void HostRole::end_tenure() {
  host_.reset();
  gateway_.forget_waiting();
  if (state_ == HostState::kLeft || ledger_.tenure == Tenure::kLeaving) {
    ledger_.tenure = Tenure::kLeft;
    context_.log.info("left the cluster");
    return;
  }
  ledger_.tenure = Tenure::kFenced;
  const auto& name = context_.member().name;
  const auto detail = fmt::format(
      "incarnation {:016x} of {} was fenced while it still ran; killed {} reader processes. A restarted "
      "agent "
      "joins as a new incarnation",
      ledger_.incarnation.load(), name, kill_readers(domain_));
  emit(context_.options.events.report, Report{"breach", name, name, detail});
  throw Error(detail);
}

protocol::Host* HostRole::member() const { return standing() == Standing::kMember ? host_.get() : nullptr; }

void HostRole::join() {
  if (context_.is_coordinator()) throw Error("a coordinator does not join or leave");
  if (ledger_.tenure == Tenure::kLeaving) throw Error("the host is still leaving");
  if (host_) return;
  if (applier_.marks().applied < received_)
    throw Error("the host is still applying its last records; try again");
  start({});
  gateway_.publish(standing(), progress());
}

void HostRole::leave() {
  if (context_.is_coordinator()) throw Error("a coordinator does not join or leave");
  if (ledger_.tenure != Tenure::kJoining) return;
  // The replica may keep a processor of its own in this process, for applying.
  for (const auto& processor : domain_.snapshot().processors) {
    if (!may_be_reading(processor) || processor.thread == applier_.thread_id()) continue;
    throw Error(fmt::format("processor {:?} of process {} is online or in a read section", processor.name,
                            processor.process));
  }
  ledger_.tenure = Tenure::kLeaving;
  host_->leave();
}

Standing HostRole::standing() const {
  if (context_.is_coordinator() || ledger_.tenure == Tenure::kLeft) return Standing::kOutside;
  return state_ == HostState::kMember ? Standing::kMember : Standing::kCatchingUp;
}

Progress HostRole::progress() const {
  return {to_public(std::max(received_, marks_.applied)), to_public(marks_.applied), to_public(in_force_),
          to_public(marks_.freed)};
}

void HostRole::describe(NodeStatus& status) const {
  status.progress = progress();
  status.batches = marks_.batches;
  status.incarnation = Incarnation{ledger_.incarnation.load()};
  switch (ledger_.tenure) {
    case Tenure::kLeaving:
      status.state = "leaving";
      break;
    case Tenure::kLeft:
      status.state = "left";
      break;
    case Tenure::kFenced:
      status.state = "fenced";
      break;
    default:
      status.state = state_ == HostState::kMember ? "joined" : "catching-up";
  }
  if (!host_) return;
  const auto host = host_->status();
  status.detail = host.problem.empty() && !host.rooted ? "no root can be reached" : host.problem;
}

void HostRole::note_marks() {
  const auto before = std::exchange(marks_, applier_.marks());
  if (host_ && marks_.applied > before.applied) host_->applied(marks_.applied);
  if (host_ && marks_.passed > before.passed) host_->passed(marks_.passed);
  context_.poll_soon();
}

void HostRole::apply(protocol::Delivery batch) {
  received_ = batch.point().position;
  in_force_ = std::max(in_force_, batch.freed_through());
  applier_.apply(std::move(batch));
}

void HostRole::state_changed(HostState state) {
  state_ = state;
  context_.poll_soon();
  if (state != HostState::kMember) return;
  context_.log.info("joined as incarnation {:016x} at position {}", ledger_.incarnation.load(),
                    marks_.applied.value);
  emit(context_.options.events.joined, Incarnation{ledger_.incarnation.load()});
}

void HostRole::accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position) {
  gateway_.accepted(first, count, position);
}

void HostRole::run_handler(const protocol::HandlerCall& call) {
  // A handler is due only after this member has applied its record, so the verdict is known.
  if (context_.verdicts.bars_handler(call.ticket)) return host_->handler_done(call.ticket);
  handlers_.run(call);
}

bool HostRole::proves_gone(const protocol::Identity& earlier) { return prover_.proves_gone(earlier); }

void HostRole::write_checkpoint() {
  applier_.write_checkpoint([this](std::optional<protocol::LogPoint> point, protocol::Duration cost) {
    note_marks();
    if (point) context_.checkpoint = *point;
    if (host_) host_->checkpoint_written(point, cost);
  });
}

void HostRole::fetch_checkpoint(protocol::Position at_least) {
  applier_.fetch_checkpoint(at_least, [this](std::optional<protocol::LogPoint> point) {
    marks_.applied = applier_.marks().applied;
    context_.poll_soon();
    if (!host_) return;
    host_->restored(point);
    if (point && context_.is_coordinator()) host_->checkpoint_written(point, {});
  });
}

void HostRole::warn(std::string_view text) { context_.log.warn("{}", text); }

}  // namespace gracetree::cluster
