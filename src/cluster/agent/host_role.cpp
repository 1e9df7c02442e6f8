#include "cluster/agent/host_role.hpp"

#include <sys/stat.h>

namespace gracetree::cluster {
namespace {

using protocol::HostState;
using State = Membership::State;

/// A root that has not taken a proof after this long is not merely waiting.
constexpr std::chrono::seconds kProofTakenWithin{3};

Evidence gather_evidence(const Config& config, const Domain& domain, const Folder& folder) {
  auto evidence = Evidence::gather(domain, folder.identity().token);
  evidence.on_one_machine = config.is_on_loopback();
  evidence.destroyed = destroyed_domains(folder.path());
  return evidence;
}

}  // namespace

HostRole::HostRole(Context& context, Domain& domain, Replica& replica, ResumeState& resume, Folder& folder,
                   Gateway& gateway)
    : Networked(context),
      gateway_(gateway),
      resume_(resume),
      folder_(folder),
      membership_(domain, resume),
      prover_(context, gather_evidence(context.config, domain, folder),
              [this] {
                if (host_) host_->proven();
                context_.poll_soon();
              }),
      segment_(domain, context.member().domain),
      notices_(domain),
      replica_(context, domain, replica, resume_, folder.path(), [this] { note_marks(); }),
      handlers_(context, {.done =
                              [this](protocol::Position ticket) {
                                if (host_) host_->handler_done(ticket);
                                context_.poll_soon();
                              },
                          .try_again = std::bind_front(&HostRole::try_handler_again, this)}),
      pending_handlers_(context) {
  if (context.is_coordinator()) {
    membership_.finish_leaving();  // No grace period waits for a coordinator, so it admits no reader.
    given_up_.emplace(context, folder.path(), replica_.shelf(), [this] {
      applier_.recover([this](std::optional<protocol::LogPoint> checkpoint) {
        start(checkpoint.value_or(protocol::LogPoint{}));
      });
    });
    return;
  }
  if (const auto why = prover_.own().doubt_of_reboots())
    context.log.warn("a reboot will need a fence: {}", *why);
  if (folder.identity().left && membership_.state() == State::joining) {
    // The folder may be an old copy, so a new incarnation leaves again, which first releases any earlier one.
    const bool reader_in_the_way = membership_.begin().has_value();
    reader_in_the_way ? membership_.finish_leaving() : membership_.start_leaving();
  }
  follow_if_ready();
}

HostRole::~HostRole() = default;

void HostRole::follow_if_ready() {
  // A new session would take the end of the last one's restore for the end of its own.
  if (host_ || restoring_ || context_.is_coordinator() || membership_.state() == State::left) return;
  auto reader = membership_.begin();
  if (!reader) {
    in_the_way_.clear();
    return start({});
  }
  reader->append(", though this host is not a member; it must go idle or end");
  if (*reader != in_the_way_) context_.log.warn("{}", *reader);
  in_the_way_ = std::move(*reader);
}

void HostRole::start(const protocol::LogPoint& checkpoint) {
  const auto& self = context_.member();
  protocol::Identity identity{.name = self.name,
                              .address = context_.self,
                              .incarnation = membership_.incarnation(),
                              .session = {++resume_.session},
                              .evidence = prover_.own().text(),
                              .near_root = self.near_root,
                              .location = self.address};
  if (!context_.is_coordinator()) {
    std::error_code unknown;  // The size is then the largest number, which aborts no load.
    identity.memory_bytes = fs::space(kDefaultDirectory, unknown).capacity;
    for (const auto& [kind, handler] : context_.options.handlers) {
      identity.handler_kinds.push_back(static_cast<std::uint32_t>(kind));
    }
  }
  context_.checkpoint = checkpoint;
  session_ = HostState::kCatchingUp;
  applier_.note_following();
  marks_ = applier_.marks();
  const auto applied = resume_.point();
  context_.log.info("following the log from position {}", applied.position.value);
  host_ = protocol::Host::create(context_.protocol_config(),
                                 {std::move(identity), applied, resume_.restoring != 0,
                                  membership_.state() == State::joined, applier_.cached()},
                                 *this, now());
  if (membership_.state() == State::leaving) host_->leave();
  context_.poll_soon();
}

bool HostRole::receive(MemberIndex from, const protocol::Frame& frame) {
  return !host_ || host_->receive(from, frame, now());
}

void HostRole::arriving(MemberIndex peer) {
  if (host_) host_->arriving(peer, now());
}

void HostRole::unreachable(MemberIndex peer) {
  if (host_) host_->unreachable(peer, now());
}

protocol::Time HostRole::poll() {
  gateway_.submissions().poll();
  note_application();
  replica_.poll(host_.get());
  const auto next = host_ ? host_->poll(now()) : protocol::Time::max();
  if (host_ && (session_ == HostState::kLeft || session_ == HostState::kFenced)) end_incarnation();
  publish();
  return next;
}

void HostRole::note_application() {
  if (const auto* ledger = host_ ? host_->ledger() : nullptr)
    context_.log_is_unnamed = !ledger->application();
}

void HostRole::publish() {
  const protocol::Ledger* ledger = current_ledger();
  // Positions after the last record change no replica, and no batch ever frees through its own.
  if (ledger != nullptr && ledger->last_record() <= in_force_)
    quiet_through_ = std::max(quiet_through_, std::min(received_, ledger->point().position));
  gateway_.publish({.membership = membership_.state(),
                    .takes_records = member() != nullptr,
                    .incarnation = Incarnation{membership_.incarnation().value},
                    .history = ledger != nullptr ? ledger->history().value : 0,
                    .progress = progress()});
}

bool HostRole::try_handler_again(protocol::Position ticket) {
  if (!host_) return false;
  // When this host has left, the log gives its handlers to another.
  const auto* ledger = host_->ledger();
  const bool again =
      membership_.state() != State::leaving && ledger != nullptr && ledger->handlers().contains(ticket);
  if (!again) host_->handler_abandoned(ticket);
  return again;
}

void HostRole::tick() {
  follow_if_ready();
  replica_.tick(host_.get());
  if (now() - looked_at_files_ >= std::chrono::seconds(1)) look_at_files();
  try {
    if (draining_) leave_if_drained();
  } catch (const Error& error) {
    context_.log.warn("the leave is given up: {}", error.what());
  }
  try {
    if (join_wanted_) join();
  } catch (const Error&) {
    // It is tried again at the next tick.
  }
  if (!host_) return;
  const auto status = host_->status();
  if (status.fatal) throw Error(status.problem);
  if (context_.is_coordinator()) return;
  context_.loop.share(status.children.empty());
  auto notices = notices_.current(applier_.held_for());
  if (segment_.removed()) {
    notices.push_back({"segment-removed", context_.member().domain,
                       "the domain's name was removed, so new readers cannot find it; stop its readers and "
                       "restart the agent"});
  }
  replica_.add_notices(notices);
  handlers_.tick(notices);
  pending_handlers_.tick(membership_.incarnation(), notices);
  host_->set_notices(std::move(notices));
}

void HostRole::look_at_files() {
  looked_at_files_ = now();
  segment_.look();
  try {
    const auto* ledger = host_ ? host_->ledger() : nullptr;
    if (ledger != nullptr && ledger->application() == context_.application)
      folder_.set_application(context_.application);
    // The domain's word decides. The folder may be an earlier release's, or put back from a copy.
    if (!context_.is_coordinator() && membership_.state() != State::leaving)
      folder_.set_left(membership_.state() == State::left);
  } catch (const Error&) {
    // It is tried again. Until then the domain and the log refuse another application.
  }
  struct stat file {};
  const auto checkpoint =
      folder_.path() / fmt::format("{:020}.checkpoint", context_.checkpoint.position.value);
  if (::stat(checkpoint.c_str(), &file) == 0) checkpoint_written_ = file.st_mtime;
}

void HostRole::end_incarnation() {
  const bool has_left = session_ == HostState::kLeft || membership_.state() == State::leaving;
  if (!has_left && membership_.state() != State::fenced) {
    draining_ = false;
    withdraw_handlers([](protocol::Position) { return true; });
    killed_ = membership_.fenced();
  }
  if (!has_left && host_->status().announcing) return;
  host_.reset();
  if (restoring_) applier_.cache_judged(protocol::CacheVerdict::kTooOld);  // Or the replay waits for ever.
  gateway_.submissions().forget_unaccepted();
  if (has_left) return finish_leaving();
  const auto& name = context_.member().name;
  const auto detail = fmt::format(
      "incarnation {:016x} of {} was fenced while it still ran; killed {} reader processes. A restarted "
      "agent joins as a new incarnation",
      membership_.incarnation().value, name, killed_);
  emit(context_.options.events.report, Report{"breach", name, name, detail});
  throw Error(detail);
}

void HostRole::finish_leaving() {
  try {
    folder_.set_left(true);
  } catch (const Error& error) {
    // The next session hears again that the host has left.
    unsaved_leave_ = error.what();
    return;
  }
  unsaved_leave_.clear();
  membership_.finish_leaving();
  replica_.note_left();
  context_.log.info("left the cluster");
}

protocol::Host* HostRole::member() const { return session_ == HostState::kMember ? host_.get() : nullptr; }

const protocol::Ledger* HostRole::current_ledger() const {
  return member() != nullptr || (host_ && context_.is_coordinator()) ? host_->ledger() : nullptr;
}

void HostRole::join() {
  if (context_.is_coordinator()) throw Error("a coordinator does not join or leave");
  if (membership_.state() == State::leaving) {
    // A host that had left before this domain only confirms that, and joins afterwards.
    if (!folder_.identity().left) throw Error("the host is still leaving");
    join_wanted_ = true;
    return;
  }
  if (draining_) set_draining(false);
  if (membership_.state() != State::left) return;
  const bool is_behind = applier_.marks().applied < received_;
  if (is_behind && (restoring_ || applier_.trouble().failure.empty()))
    throw Error("the host is still applying its last records; try again");
  folder_.set_left(false);
  if (is_behind) {
    // The replica may need frees, and only a session hears of those. It starts where the replica stands.
    restoring_ = true;
    applier_.drop_batches([this] {
      restoring_ = false;
      received_ = applier_.marks().applied;
    });
  }
  join_wanted_ = false;
  membership_.rejoin();
  follow_if_ready();
  publish();
}

bool HostRole::leave() {
  if (context_.is_coordinator()) throw Error("a coordinator does not join or leave");
  join_wanted_ = false;
  if (membership_.state() != State::joining && membership_.state() != State::joined) return true;
  if (!draining_) {
    membership_.expect_no_reader();
    if (const auto earlier = unreleased(); !earlier.empty()) throw Error(earlier);
    follow_if_ready();
    if (!host_) throw Error("the host is still restoring its replica; try again");
    set_draining(true);
  }
  return leave_if_drained();
}

void HostRole::set_draining(bool draining) {
  draining_ = draining;
  if (host_) host_->set_draining(draining);
  if (!draining) handlers_.set_paused(false);
  context_.poll_soon();
}

bool HostRole::leave_if_drained() {
  if (!context_.options.handlers.empty() && member() != nullptr) {
    // The last records may be waiting for room that only this host's handlers can make.
    if (!host_->status().drained) return false;
    handlers_.set_paused(true);
    if (!handlers_.unfinished().empty()) return false;
  }
  try {
    membership_.start_leaving();
  } catch (const Error&) {
    set_draining(false);
    throw;
  }
  withdraw_handlers([](protocol::Position) { return true; });
  if (host_) host_->leave();
  set_draining(false);
  publish();
  return true;
}

void HostRole::withdraw_handlers(const std::function<bool(protocol::Position)>& unwanted) {
  for (const auto ticket : handlers_.withdraw(unwanted)) host_->handler_abandoned(ticket);
}

std::string HostRole::unreleased() const {
  const auto* ledger = host_ && !context_.is_coordinator() ? host_->ledger() : nullptr;
  if (ledger == nullptr) return {};
  for (const auto& earlier : ledger->namesakes(context_.member().name, membership_.incarnation())) {
    auto why = prover_.doubt(earlier.incarnation);
    const bool rebooted = prover_.booted_ago(earlier) != protocol::Duration{};
    if (!why && rebooted && ledger->find(earlier.incarnation)->cloned)
      why = "it was heard after this machine had booted, so one of the two is a clone";
    if (!why && rebooted && !root_boot().empty() && member() != nullptr &&
        now() - joined_at_ > kProofTakenWithin)
      why = "with no firmware UUID, a reboot counts only if the root runs on this kernel";
    if (!why) continue;
    return fmt::format(
        "the earlier incarnation {:016x} holds every free until it is proved gone or fenced: {}",
        earlier.incarnation.value, *why);
  }
  return {};
}

Progress HostRole::progress() const {
  // A replay of the cache frees without a delivery, and news of frees overtakes the batches that wait.
  const protocol::Position in_force = std::max({in_force_, quiet_through_, marks_.freed});
  return {to_public(std::max({received_, marks_.applied, in_force})), to_public(marks_.applied),
          to_public(in_force), to_public(marks_.freed)};
}

bool HostRole::awaits_checkpoint() const {
  if (!host_) return true;
  const auto host = host_->status();
  // One that refuses the log will get nothing from it, and says why.
  return host.awaits_checkpoint || (host.problem.empty() && !replica_.keeper()->has_caught_up());
}

void HostRole::describe(NodeStatus& status) const {
  if (const Checkpointer* keeper = replica_.keeper()) status.disk_lacks = keeper->inventory().lack();
  status.progress = progress();
  status.batches = marks_.batches;
  gateway_.submissions().describe(status);
  status.times.apply = applying_.longest(now());
  status.times.grace = passing_.longest(now());
  status.segment_removed = segment_.removed();
  status.checkpoint_written = checkpoint_written_;
  status.incarnation = Incarnation{membership_.incarnation().value};
  switch (membership_.state()) {
    case State::leaving:
      status.state = "leaving";
      break;
    case State::left:
      status.state = "left";
      break;
    case State::fenced:
      status.state = "fenced";
      break;
    default:
      status.state = draining_ ? "leaving" : member() != nullptr ? "joined" : "catching-up";
  }
  status.detail = given_up_ ? given_up_->problem() : in_the_way_;
  if (!unsaved_leave_.empty()) {
    status.detail = unsaved_leave_;
    return;
  }
  if (!host_) return;
  const auto host = host_->status();
  status.detail = host.problem.empty() && !host.rooted ? "no root can be reached" : host.problem;
  if (status.detail.empty()) status.detail = replica_.problem();
  if (status.detail.empty() && status.state == "leaving") status.detail = handlers_.unfinished();
  if (const Checkpointer* keeper = replica_.keeper()) {
    if (!host.problem.empty()) status.disk_lacks = host.problem;
    if (status.detail.empty() && keeper->inventory().given_up() != protocol::Position{})
      status.detail = "no coordinator has the state from before the last load, so it cannot be rolled back";
  }
  if (status.detail.empty()) status.detail = unreleased();
}

void HostRole::note_marks() {
  const auto before = std::exchange(marks_, applier_.marks());
  const auto time = now();
  applying_.leave(marks_.applied, time);
  if (marks_.applied > before.applied && !context_.is_coordinator()) passing_.enter(marks_.applied, time);
  passing_.leave(marks_.passed, time);
  if (host_ && marks_.applied > before.applied) host_->applied(marks_.applied);
  if (host_ && marks_.passed > before.passed) host_->passed(marks_.passed);
  context_.poll_soon();
}

void HostRole::apply(protocol::Delivery batch) {
  received_ = batch.point().position;
  note_application();
  applying_.enter(received_, now());
  in_force_ = std::max(in_force_, batch.freed_through());
  // This comes before the host can pass the batch, so a drop that is in force has reached every queue.
  auto dropped = batch.handled();
  std::erase_if(dropped, [this](protocol::Position ticket) { return !host_->awaits_handler(ticket); });
  if (!dropped.empty()) {
    std::ranges::sort(dropped);
    withdraw_handlers([&](protocol::Position ticket) { return std::ranges::binary_search(dropped, ticket); });
  }
  applier_.apply(std::move(batch));
}

void HostRole::complete(protocol::Position through) {
  if (through <= in_force_) return;
  in_force_ = through;
  applier_.complete(through);
}

void HostRole::state_changed(HostState state) {
  session_ = state;
  context_.poll_soon();
  if (state != HostState::kMember) return;
  joined_at_ = now();
  membership_.admit_readers();
  context_.log.info("joined as incarnation {:016x} at position {}", membership_.incarnation().value,
                    marks_.applied.value);
  emit(context_.options.events.joined, Incarnation{membership_.incarnation().value});
}

void HostRole::accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position) {
  gateway_.submissions().accepted(first, count, position);
}

void HostRole::run_handler(const protocol::HandlerCall& call) {
  // A handler is due only after this member has applied its record, so the verdict is known.
  if (context_.verdicts.bars_handler(call.ticket)) return host_->handler_done(call.ticket);
  handlers_.run(call);
}

bool HostRole::proves_gone(const protocol::Identity& earlier) { return prover_.proves_gone(earlier); }

void HostRole::fetch_checkpoint(protocol::Position at_least) {
  restoring_ = true;
  applier_.fetch_checkpoint(at_least, std::bind_front(&HostRole::note_restored, this));
}

void HostRole::replay_cache() {
  restoring_ = true;
  applier_.replay_cache(std::bind_front(&HostRole::note_restored, this));
}

void HostRole::note_restored(std::optional<protocol::LogPoint> point) {
  restoring_ = false;
  marks_.applied = applier_.marks().applied;
  context_.poll_soon();
  if (host_) host_->restored(point);
}

void HostRole::warn(std::string_view text) { context_.log.warn("{}", text); }

}  // namespace gracetree::cluster
