// What a member does while its etcd is stopped: it presents a proof, finds a quorum, or restarts with others.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

#include "cluster/store/etcd/ancestry.hpp"
#include "cluster/store/etcd/restart_timing.hpp"

namespace gracetree::cluster::etcd {

using namespace restart;

Action RestartMachine::wait(const Observation& seen) {
  invariant(!seen.running, "a member waits while its etcd runs");
  if (!list_.names.contains(self_)) {
    detail_ = list_.names.empty() ? "it has yet to hear from another coordinator which of them vote" : "";
    delay_ = kAbsentPoll;
    return {};
  }
  const bool can_join = via_ || count(seen.peers, &PeerState::quorum) > 0;
  if (disk_.is_marked && !disk_.seal) return resume_with_proof("this machine has kept its folder");
  if (is_vouched_for(seen.peers)) return resume_with_proof("a peer vouches for this disk");
  if (state_.has_word && !is_outdated() && !can_join)
    return resume_with_proof("the operator vouches for this disk");
  if (stage_ == Stage::kPresentSeal) start_waiting();
  if (via_ && seen.probe.result == Result::kQuorum) return begin_to_join(seen);
  choose_via(seen);
  return agree_on_cold_restart(seen);
}

Action RestartMachine::resume_with_proof(std::string_view proof) {
  disk_.seal.reset();
  disk_.is_marked = false;
  voters_ = {others_.begin(), others_.end()};
  enter(Stage::kResume, Phase::kVoting);
  has_served_ = true;
  return resume(fmt::format("restarting etcd in place, since {}", proof));
}

Action RestartMachine::begin_to_join(const Observation& seen) {
  const Generation joined = ancestry_via_.empty() ? Generation{} : ancestry_via_.back().generation;
  if (joined < state_.generation && is_outdated()) {
    // The restart that this disk has recorded is known to be called off only if the others can serve.
    if (seen.probe.members) note_voters(*seen.probe.members, seen.probe.doomed);
    if (!seen.probe.members || standing_ < list_.least_voters()) {
      choose_via(seen);
      delay_ = kAbsentPoll;
      return {};
    }
  }
  disk_.seal.reset();
  inherited_.clear();
  state_.whole = state_.has_word = false;
  if (!supersedes(ancestry_via_, disk_) && !disk_.is_given_up) {
    // This disk took no part in that restart, and stays a copy until its member has joined.
    if (state_.generation < joined) return {Kind::kGiveUp};
    enter(Stage::kInspect, Phase::kBusy);
    return {Kind::kAbandon};
  }
  ancestry_ = ancestry_via_;
  enter(Stage::kMakeRoom, Phase::kJoining);
  detail_ = "joining etcd as a learner, through " + list_.names.at(*via_);
  waited_for_learner_ = false;
  if (joiners_before_ == 0) return make_room(seen);
  delay_ = kJoinStagger * joiners_before_;
  return {};
}

// A peer's quorum may be old news, so this member stays ready for a cold restart until a probe confirms it.
void RestartMachine::choose_via(const Observation& seen) {
  const auto tried = std::exchange(via_, std::nullopt);
  std::vector<std::string> absent;
  for (const auto peer : others_) {
    const auto& state = seen.peers[peer];
    if (state && state->quorum && (!via_ || via_ == tried)) {
      via_ = peer;
      ancestry_via_ = state->ancestry;
    }
    if (!state || (state->quorum && peer == tried)) absent.push_back(list_.names.at(peer));
  }
  joiners_before_ = static_cast<int>(std::ranges::count_if(others_, [&](Coordinator peer) {
    return peer < self_ && !(seen.peers[peer] && is_voting(*seen.peers[peer]));
  }));
  const auto is_newer = [this](const PeerState& state) {
    return is_voting(state) && state.release > state_.release;
  };
  const std::size_t newer = count(seen.peers, is_newer);
  others_are_newer_ = newer > 0 && newer == count(seen.peers, is_voting);
  needs_word_ = !via_ && !absent.empty() && !state_.has_word && disk_.end != LogEnd{};
  // A new voter's writes must not be overlooked by a cold restart of those that have yet to hear of it.
  const auto has_this_list = [this](const PeerState& state) { return state.list == list_.version; };
  if (via_ && ignores(ancestry_via_, disk_)) {
    via_.reset();
    delay_ = kProbePeriod;
    detail_ =
        "the other coordinators have a log that was begun on empty disks: put their folders back too; or, to "
        "give up the log on this disk, stop this coordinator and move its folder away";
  } else if (via_ && seen.now < join_after_) {
    via_.reset();
    delay_ = kProbePeriod;  // The detail still names the failure.
  } else if (via_ && ((seen.now < gives_way_until_ && is_any_joining(seen.peers)) ||
                      count(seen.peers, has_this_list) + 1 < list_.majority())) {
    via_.reset();
    delay_ = kLearnerPoll;
  } else if (!absent.empty()) {
    detail_ = fmt::format("etcd has no quorum: waiting for {}", fmt::join(absent, " and "));
    delay_ = kAbsentPoll;
  }
  voters_.clear();
  if (via_) voters_.insert(*via_);
  if (via_ && !tried) delay_ = 0ms;
}

bool RestartMachine::is_vouched_for(const Peers& peers) const {
  if (!disk_.seal) return false;
  const auto& witness = peers[disk_.seal->witness];
  return witness && witness->vouches;
}

// A restart of all may be called off after it was recorded, and this member may then join the others
// anew.
bool RestartMachine::is_outdated() const {
  return state_.generation > generation_of(disk_.end) &&
         disk_.end <= disk_.end_when_recorded.value_or(disk_.end);
}

Action RestartMachine::agree_on_cold_restart(const Observation& seen) {
  const auto takes_part = [this](const PeerState& state) {
    return is_waiting(state) && state.list == list_.version;
  };
  const bool all_wait = count(seen.peers, takes_part) == others_.size();
  std::vector<PeerState> disks;
  std::size_t own_place = 0;
  for (const auto& [each, name] : list_.names) {
    const auto state = each == self_ ? std::optional(full_state()) : seen.peers[each];
    if (each == self_) own_place = disks.size();
    if (state && takes_part(*state)) disks.push_back(*state);
  }
  const bool may_found = !disk_.why_not_found_log || list_.awaits_lone_log;
  if (all_wait && !may_found && std::ranges::count(disks, LogEnd{}, &PeerState::end) == std::ssize(disks)) {
    state_.proposes = false;
    detail_ = *disk_.why_not_found_log;
    delay_ = kProbePeriod;
    return {};
  }
  constexpr std::size_t kNone = SIZE_MAX;
  const std::size_t chosen = all_wait ? choose_disk(disks).value_or(kNone) : kNone;
  std::vector<std::uint64_t> spells(disks.size());
  std::ranges::transform(disks, spells.begin(), &PeerState::spell);
  if (std::exchange(spells_, spells) != spells) state_.proposes = false;
  if (chosen == own_place) return propose_cold_restart(disks, seen);
  state_.proposes = false;
  if (all_wait && chosen == kNone) {
    detail_ =
        "the coordinators' disks hold different histories, as after a restore from a backup: stop each "
        "coordinator whose history is to be given up, move its folder away, and start it again";
    delay_ = kProbePeriod;
  }
  // A generation that is left from a restart that was called off must not cost this disk its proofs.
  for (const auto peer : others_) {
    const auto& state = seen.peers[peer];
    if (!state || !takes_part(*state) || (!may_found && state->end == LogEnd{})) continue;
    if (state->proposes && state->generation > state_.generation && !state->agreed.empty())
      return record(peer, state->agreed);
  }
  return {};
}

Action RestartMachine::propose_cold_restart(const std::vector<PeerState>& disks, const Observation& seen) {
  const auto agrees = [this](const PeerState& disk) { return disk.agreed == disk_.agreed; };
  const auto may_agree = [&](const PeerState& disk) {
    return disk.generation < state_.generation || agrees(disk);
  };
  if (!state_.proposes || !std::ranges::all_of(disks, may_agree)) {
    Generation newest = state_.generation;
    for (const auto peer : others_)
      newest = std::max(newest, seen.peers[peer] ? seen.peers[peer]->generation : Generation{});
    return record(self_, extended(ancestry_, {next(newest), random_() | 1, disk_.end, seen.wall_ms}));
  }
  if (!std::ranges::all_of(disks, agrees)) return {};
  // The same spells twice running show that there was a moment when all of them were stopped.
  invariant(first_term(state_.generation) > disk_.end.term, "a cold restart reuses a generation");
  detail_ = disk_.end == LogEnd{}
                ? "starting a new etcd cluster"
                : fmt::format("restarting etcd from this disk, the most advanced (term {:#x}, index {})",
                              disk_.end.term, disk_.end.index);
  enter(Stage::kInspect, Phase::kBusy);
  return {.kind = Kind::kStartAlone, .generation = state_.generation, .ancestry = disk_.agreed};
}

// The quorum that a peer claimed earlier is not of this generation.
Action RestartMachine::record(Coordinator proposer, const Ancestry& ancestry) {
  disk_.seal.reset();
  disk_.is_marked = false;
  inherited_.clear();
  via_.reset();
  return {.kind = Kind::kRecord,
          .via = proposer,
          .generation = ancestry.back().generation,
          .end = disk_.end,
          .ancestry = ancestry};
}

}  // namespace gracetree::cluster::etcd
