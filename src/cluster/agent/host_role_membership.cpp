// How a host joins, leaves and is fenced.
#include "cluster/agent/host_role.hpp"

namespace gracetree::cluster {
namespace {

using protocol::HostState;
using State = Membership::State;

/// A root that has not taken a proof after this long is not merely waiting.
constexpr std::chrono::seconds kProofTakenWithin{3};

}  // namespace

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
    // The next session hears again that the host has left. A host that is to join again needs no note.
    unsaved_leave_ = error.what();
    if (!join_wanted_) return;
  }
  unsaved_leave_.clear();
  membership_.finish_leaving();
  replica_.note_left();
  context_.log.info("left the cluster");
}

void HostRole::join() {
  if (context_.is_coordinator()) throw Error("a coordinator does not join or leave");
  if (membership_.state() == State::leaving) {
    // A host that has left already only confirms that, and joins afterwards.
    if (!folder_.identity().left && unsaved_leave_.empty()) throw Error("the host is still leaving");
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

bool HostRole::leave(LeaveUntil until) {
  if (context_.is_coordinator()) throw Error("a coordinator does not join or leave");
  const bool is_in = membership_.state() == State::joining || membership_.state() == State::joined;
  const bool is_out_for_good = !is_in && !join_wanted_ && folder_.identity().leave_term.boot.empty();
  // A shutdown must not bring back a host that the operator has taken out.
  const bool ends_at_boot = until == LeaveUntil::kBoot && !is_out_for_good;
  if (ends_at_boot && prover_.own().boot.empty()) throw Error("the agent cannot read this machine's boot id");
  folder_.set_leave_term({context_.id(), ends_at_boot ? prover_.own().boot : ""});
  join_wanted_ = false;
  if (!is_in) return true;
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
      why =
          "without machines_are_never_cloned and a firmware UUID, a reboot counts only if the root runs on "
          "this kernel";
    if (!why) continue;
    return fmt::format(
        "the earlier incarnation {:016x} holds every free until it is proved gone or fenced: {}",
        earlier.incarnation.value, *why);
  }
  return {};
}

void HostRole::state_changed(HostState state) {
  session_ = state;
  context_.poll_soon();
  if (state != HostState::kMember) return;
  joined_at_ = now();
  look_at_files();  // The folder names the log before this host writes to it.
  membership_.admit_readers();
  context_.log.info("joined as incarnation {:016x} at position {}", membership_.incarnation().value,
                    marks_.applied.value);
  emit(context_.options.events.joined, Incarnation{membership_.incarnation().value});
}

// A reboot that cannot count is claimed too, for a root on no kernel, since only the root can see a clone by
// it.
bool HostRole::proves_gone(const protocol::Identity& earlier) {
  const Evidence& own = prover_.own();
  return prover_.proves_gone(earlier) ||
         (own.doubt_of_reboots() && own.looks_like_reboot_of(Evidence::parse(earlier.evidence)));
}

std::string HostRole::root_boot() const {
  const Evidence& own = prover_.own();
  if (own.doubt_of_reboots()) return "none";
  return own.is_unique() ? "" : own.boot;
}

}  // namespace gracetree::cluster
