// What a member does while its etcd is stopped: it presents a proof, finds a quorum, or restarts with others.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>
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
  outlast_seal(seen);
  note_generations(seen.peers);
  const bool can_join = via_ || count(seen.peers, &PeerState::quorum) > 0;
  if (disk_.is_marked && !disk_.seal) return resume_with_proof("this machine has kept its folder");
  if (is_vouched_for(seen.peers)) return resume_with_proof("a peer vouches for this disk");
  // A folder that receives its own removal can no longer restart alone.
  if (state_.has_word && resumes_on_word_ && !disk_.has_left && !is_outdated() && !can_join)
    return resume_with_proof("the operator vouches for this disk");
  if (stage_ == Stage::kPresentSeal) start_waiting();
  const bool has_found_quorum = via_ && seen.probe.result == Result::kQuorum;
  is_held_back_ = has_found_quorum && !may_join(seen.probe);
  if (is_held_back_) return hold_back(seen);
  if (has_found_quorum) return begin_to_join(seen);
  choose_via(seen);
  return agree_on_cold_restart(seen);
}

// A witness that has answered this reading of the disk honours the seal for no other.
void RestartMachine::outlast_seal(const Observation& seen) {
  if (!live_seal_) return;
  live_seal_->left = std::chrono::ceil<milliseconds>(live_seal_->expired_by - seen.now);
  if (live_seal_->left > 0ms && !seen.peers[live_seal_->witness]) return;
  if (live_seal_->holds_word) state_.whole = state_.has_word = true;
  live_seal_.reset();
}

Action RestartMachine::resume_with_proof(std::string_view proof) {
  state_.whole |= disk_.is_marked;
  disk_.seal.reset();
  disk_.is_marked = false;
  voters_ = {others_.begin(), others_.end()};
  enter(Stage::kResume, Phase::kVoting);
  has_served_ = true;
  return resume(fmt::format("restarting etcd in place, since {}", proof));
}

// A disk that is not whole may have forgotten a generation that it recorded. But a majority recorded that, so
// one of the others remembers. It takes two rounds, since one may record it just after it was asked, and
// another forget it just before.
void RestartMachine::note_generations(const Peers& peers) {
  if (state_.whole) agreed_through_ = state_.generation;
  const auto has_read_its_disk = [](const PeerState& state) { return state.phase != Phase::kBusy; };
  if (count(peers, has_read_its_disk) < others_.size()) return;
  const Generation newest = newest_generation(peers);
  if (const auto before = std::exchange(newest_heard_, newest))
    agreed_through_ = std::min(agreed_through_.value_or(kLastGeneration), std::max(*before, newest));
}

Generation RestartMachine::newest_generation(const Peers& peers) const {
  Generation newest = state_.generation;
  for (const auto peer : others_) newest = std::max(newest, peers[peer] ? peers[peer]->generation : newest);
  return newest;
}

// A quorum with enough voters shows that no later restart has begun, since it shares a disk with any
// majority. A smaller one may have been left out of such a restart.
bool RestartMachine::may_join(const Probe& probe) {
  if (probe.members) note_voters(*probe.members, probe.doomed);
  if (probe.members && standing_ >= list_.least_voters()) return true;
  return agreed_through_ && std::max(*agreed_through_, state_.generation) <= last_generation(ancestry_via_);
}

Action RestartMachine::hold_back(const Observation& seen) {
  if (!seen.asked) return {};
  choose_via(seen);
  const bool is_any_silent = count(seen.peers, has_answered) < others_.size();
  needs_word_ = is_any_silent && !state_.whole && disk_.end != LogEnd{};
  delay_ = is_any_silent ? kAbsentPoll : kPoll;
  return {};
}

Action RestartMachine::begin_to_join(const Observation& seen) {
  disk_.seal.reset();
  inherited_.clear();
  state_.whole = state_.has_word = false;
  if (!supersedes(ancestry_via_, disk_) && !disk_.is_given_up) {
    // A restart on the operator's word may have left this disk out, which may then be needed for the next.
    if (generation_of(disk_.end) < last_generation(ancestry_via_)) return {Kind::kGiveUp};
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
    if (!state || (state->quorum && peer == tried && !is_held_back_)) absent.push_back(list_.names.at(peer));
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
    if (holds_word()) detail_ += ", or for this disk's seal to expire, and then it votes on your word";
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
  const auto gather = [&](bool only_whole) {
    disks.clear();
    for (const auto& [each, name] : list_.names) {
      const auto state = each == self_ ? std::optional(full_state()) : seen.peers[each];
      if (each == self_) own_place = disks.size();
      if (state && takes_part(*state) && (state->whole || !only_whole)) disks.push_back(*state);
    }
  };
  gather(false);
  const bool may_found = !disk_.why_not_found_log || list_.awaits_lone_log;
  if (all_wait && !may_found && std::ranges::count(disks, LogEnd{}, &PeerState::end) == std::ssize(disks)) {
    state_.proposes = false;
    detail_ = *disk_.why_not_found_log;
    delay_ = kProbePeriod;
    return {};
  }
  constexpr std::size_t kNone = SIZE_MAX;
  std::size_t chosen = all_wait ? choose_disk(disks).value_or(kNone) : kNone;
  const bool is_on_word = chosen == kNone && state_.whole && count(seen.peers, &PeerState::quorum) == 0;
  if (is_on_word) {
    gather(true);
    if (disks.size() >= list_.majority() && std::ranges::any_of(disks, &PeerState::has_word))
      chosen = choose_disk(disks).value_or(kNone);
  }
  std::vector<std::uint64_t> spells(disks.size());
  std::ranges::transform(disks, spells.begin(), &PeerState::spell);
  if (std::exchange(spells_, spells) != spells) state_.proposes = false;
  if (chosen == own_place)
    return propose_cold_restart(disks, is_on_word ? passed_over(disks, own_place) : Ancestry(), seen);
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

Action RestartMachine::propose_cold_restart(const std::vector<PeerState>& disks, Ancestry passed,
                                            const Observation& seen) {
  const auto agrees = [this](const PeerState& disk) { return disk.agreed == disk_.agreed; };
  const auto may_agree = [&](const PeerState& disk) {
    return disk.generation < state_.generation || agrees(disk);
  };
  // No other disk can have begun what this one proposed.
  std::erase_if(passed, [this](const Ancestor& each) { return own_proposals_.contains(each.name); });
  const auto is_listed = [this](const Ancestor& each) { return lists(disk_.agreed, each); };
  if (!state_.proposes || !std::ranges::all_of(disks, may_agree) || !std::ranges::all_of(passed, is_listed)) {
    passed.push_back({next(newest_generation(seen.peers)), random_() | 1, disk_.end, seen.wall_ms});
    own_proposals_.insert(passed.back().name);
    return record(self_, std::accumulate(passed.begin(), passed.end(), ancestry_, extended));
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
  if (agreed_through_) agreed_through_ = std::max(*agreed_through_, last_generation(ancestry));
  return {.kind = Kind::kRecord,
          .via = proposer,
          .generation = last_generation(ancestry),
          .end = disk_.end,
          .ancestry = ancestry,
          .displaced = displaced_by(ancestry, disk_)};
}

}  // namespace gracetree::cluster::etcd
