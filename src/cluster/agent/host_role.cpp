#include "cluster/agent/host_role.hpp"

#include <sys/stat.h>

#include "cluster/files/abandoned_log.hpp"

namespace gracetree::cluster {
namespace {

using protocol::HostState;
using State = Membership::State;

Evidence gather_evidence(const Config& config, const Domain& domain, const Folder& folder) {
  auto evidence = Evidence::gather(domain, folder.identity().token);
  evidence.on_one_machine = config.is_on_loopback();
  evidence.never_cloned = config.machines_are_never_cloned;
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
      pending_handlers_(context),
      unconfirmed_(domain, resume) {
  if (context.is_coordinator()) {
    membership_.finish_leaving();  // No grace period waits for a coordinator, so it admits no reader.
    given_up_.emplace(context, folder.path(), replica_.shelf(), [this] { recover(); });
    return;
  }
  if (const auto why = prover_.own().doubt_of_reboots())
    context.log.warn("a reboot will need a fence: {}", *why);
  if (folder.identity().leave_term.has_ended(context.id(), prover_.own().boot)) {
    join_wanted_ = true;
  } else if (folder.identity().left && membership_.state() == State::joining) {
    // The folder may be an old copy, so a new incarnation leaves again, which first releases any earlier one.
    const bool reader_in_the_way = membership_.begin().has_value();
    reader_in_the_way ? membership_.finish_leaving() : membership_.start_leaving();
  }
  follow_if_ready();
}

HostRole::~HostRole() = default;

// A replica that the log has confirmed goes on following it.
void HostRole::recover() {
  if (std::exchange(doubts_disk_, false)) host_.reset();
  recovering_ = true;
  applier_.recover([this](std::optional<protocol::LogPoint> checkpoint) {
    recovering_ = false;
    if (host_) return;
    doubts_disk_ = unconfirmed_.holds() && resume_.restoring == 0;
    start(checkpoint.value_or(protocol::LogPoint{}));
  });
}

// A new session asks the root at once.
void HostRole::end_doubt() {
  doubts_disk_ = false;
  start(context_.checkpoint);
}

void HostRole::send(const protocol::Address& to, protocol::Frame frame) {
  if (!doubts_disk_) Networked::send(to, std::move(frame));
}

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
                              .address = context_.id(),
                              .incarnation = membership_.incarnation(),
                              .session = {++resume_.session},
                              .evidence = prover_.own().text(),
                              .near_root = self.near_root,
                              .location = self.address,
                              .port = self.port,
                              .site = self.site,
                              .heap_bytes = context_.config.heap_bytes,
                              .wire_version = kWireVersion};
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
                                 {std::move(identity),
                                  applied,
                                  resume_.restoring != 0,
                                  membership_.state() == State::joined,
                                  applier_.cached(),
                                  {context_.is_coordinator() ? 0 : folder_.identity().lineage},
                                  applier_.stands_by_cache(),
                                  replica_.history_of(applied.batches > 0 ? applied : applier_.cached())},
                                 *this, now());
  if (membership_.state() == State::leaving) host_->leave();
  context_.poll_soon();
}

bool HostRole::receive(MemberIndex from, const protocol::Frame& frame) {
  if (!host_) return true;
  const bool is_sound = host_->receive(from, frame, now());
  replica_.note_seen(host_->ledger());
  return is_sound;
}

void HostRole::arriving(MemberIndex peer) {
  if (host_) host_->arriving(peer, now());
}

void HostRole::unreachable(MemberIndex peer) {
  if (host_) host_->unreachable(peer, now());
}

protocol::Time HostRole::poll() {
  if (doubts_disk_ && context_.stored_head && !has_abandoned_log(folder_.path())) end_doubt();
  gateway_.submissions().poll();
  note_application();
  replica_.poll(host_.get());
  const auto next = host_ ? host_->poll(now()) : protocol::Time::max();
  if (host_) roster_.follow(host_->ledger());
  if (host_ && (session_ == HostState::kLeft || session_ == HostState::kFenced)) end_incarnation();
  publish();
  return next;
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
    // The join is tried again at the next tick.
  }
  if (!host_) return;
  const auto status = host_->status();
  if (status.fatal) throw Error(status.problem);
  if (context_.is_coordinator()) return roster_.tell_heap(host_->ledger());
  // A replica that is busy most of the time has none to spare for the loop.
  context_.loop.share(status.children.empty() && !status.strained);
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

void HostRole::hand_over() {
  if (host_) host_->hand_over(now());
}

void HostRole::look_at_files() {
  looked_at_files_ = now();
  segment_.look();
  if (host_ && !recovering_ && context_.stored_head && has_abandoned_log(folder_.path())) recover();
  try {
    const auto* ledger = host_ ? host_->ledger() : nullptr;
    if (ledger != nullptr && ledger->application() == context_.application)
      folder_.set_application(context_.application, ledger->lineage().value);
    // The domain's word decides. The folder may be an earlier release's, or put back from a copy.
    if (!context_.is_coordinator() && membership_.state() != State::leaving)
      folder_.set_left(membership_.state() == State::left);
  } catch (const Error&) {
    // The write is tried again. Until then the domain and the log refuse another application.
  }
  struct stat file {};
  const auto checkpoint =
      folder_.path() / fmt::format("{:020}.checkpoint", context_.checkpoint.position.value);
  if (::stat(checkpoint.c_str(), &file) == 0) checkpoint_written_ = file.st_mtime;
}

protocol::Host* HostRole::member() const { return session_ == HostState::kMember ? host_.get() : nullptr; }

const protocol::Ledger* HostRole::current_ledger() const {
  return member() != nullptr || (host_ && context_.is_coordinator()) ? host_->ledger() : nullptr;
}

void HostRole::warn(std::string_view text) { context_.log.warn("{}", text); }

}  // namespace gracetree::cluster
