#include "cluster/store/etcd/restart.hpp"

#include <utility>

#include "cluster/store/etcd/restart_timing.hpp"

namespace gracetree::cluster::etcd {

using namespace restart;

RestartMachine::RestartMachine(Coordinator self, const VoterList& list, std::uint64_t seed)
    : self_(self), random_(seed), reading_(random_()) {
  follow(list);
}

void RestartMachine::follow(const VoterList& list) {
  if (list == list_) return;
  list_ = list;
  state_.list = list_.version;
  state_.proposes = has_listed_members_ = false;
  spells_.clear();
  others_.clear();
  if (list_.names.contains(self_)) {
    for (const auto& [each, name] : list_.names) others_.push_back(each);
    std::rotate(others_.begin(), std::ranges::find(others_, self_), others_.end());
    others_.erase(others_.begin());
  }
  const auto is_gone = [this](Coordinator each) { return std::ranges::count(others_, each) == 0; };
  std::erase_if(voters_, is_gone);
  if (via_ && is_gone(*via_)) via_.reset();
}

Query RestartMachine::query() const {
  if (stage_ == Stage::kVote) return {delay_, self_, mute_from_ ? kMuteTimeout : kProbeTimeout};
  const bool joins = stage_ == Stage::kWait || stage_ == Stage::kMakeRoom || stage_ == Stage::kLearn;
  return {delay_, joins ? via_ : std::nullopt, kProbeTimeout};
}

milliseconds RestartMachine::ask_timeout(const Probe& probe, Time now) const {
  if (stage_ == Stage::kInspect || stage_ == Stage::kResume) return 0ms;
  if (stage_ == Stage::kLaunch) return now - advanced_at_ < kQuickAskTimeout ? kQuickAskTimeout : kAskTimeout;
  if (probe.result != Result::kQuorum) return stage_ == Stage::kMakeRoom ? 0ms : kAskTimeout;
  if (stage_ == Stage::kWait && is_held_back_) return kAskTimeout;
  // Among more than three, a joiner may have to act for another that is absent.
  if (stage_ != Stage::kVote)
    return stage_ != Stage::kLearn && list_.needs_dooming() ? kQuickAskTimeout : 0ms;
  if (serving_) return kQuickAskTimeout;
  return now - sponsorship_.seen_joining >= kSponsorPatience ? kAskTimeout : 0ms;
}

Question RestartMachine::question_for(Coordinator peer) const {
  const Seal seal = disk_.seal && disk_.seal->witness == peer ? *disk_.seal : Seal{};
  const bool waits = state_.phase != Phase::kVoting && stage_ != Stage::kLearn;
  return {self_, reading_, seal.token, waits, disk_.is_marked, seal.expires};
}

PeerState RestartMachine::full_state() const {
  PeerState state = state_;
  state.outdated = is_outdated();
  state.ancestry = ancestry_;
  state.agreed = disk_.agreed;
  state.displaced = disk_.displaced;
  return state;
}

PeerState RestartMachine::answer(const Question& question, WitnessTime clock) {
  PeerState answer = question.waits ? full_state() : state_;
  if (const auto heir = inherited_.find(question.from); heir != inherited_.end()) {
    auto& kept = heir->second;
    if (kept.reading == 0 && question.is_marked && kept.token == question.presented)
      kept.reading = question.reading;
    answer.vouches = kept.reading == question.reading;
    // An asker presents nothing until it has read its disk.
    if (!answer.vouches && question.waits) inherited_.erase(heir);
  }
  if (state_.phase != Phase::kVoting || !list_.names.contains(question.from)) return answer;
  auto& kept = witnessed_[question.from];
  if (kept.reading != question.reading) {
    const bool is_live = question.is_marked || question.expires == WitnessTime{} || clock < question.expires;
    const bool vouches = is_live && kept.token != Token{} && kept.token == question.presented;
    kept = {question.reading, Token{random_()}, vouches};
  }
  answer.token = kept.token;
  answer.clock = clock;
  answer.vouches |= kept.vouches;
  return answer;
}

Vouching RestartMachine::take_operators_word() {
  if (state_.phase == Phase::kBusy) return Vouching::kNotYet;
  if (state_.phase == Phase::kJoining || state_.quorum) return Vouching::kNotNeeded;
  if (state_.phase == Phase::kWaiting && disk_.end == LogEnd{}) return Vouching::kNoCopy;
  if (live_seal_) {
    live_seal_->holds_word = true;
  } else {
    state_.whole = state_.has_word = true;
  }
  return Vouching::kTaken;
}

milliseconds RestartMachine::word_delay() const { return holds_word() ? live_seal_->left : 0ms; }

std::map<Coordinator, Token> RestartMachine::witnessed() const {
  std::map<Coordinator, Token> tokens;
  for (const auto& [peer, kept] : witnessed_) tokens[peer] = kept.token;
  for (const auto& [peer, kept] : inherited_) {
    if (kept.reading == 0) tokens.emplace(peer, kept.token);
  }
  return tokens;
}

std::vector<Seal> RestartMachine::seals() const {
  std::vector<Seal> seals;
  if (!may_mark()) return seals;
  const std::size_t present = std::ranges::count_if(others_, [this](Coordinator peer) {
    const auto out = out_since_.find(peer);
    return out == out_since_.end() || looked_at_ - out->second.value_or(looked_at_) < kShortLease;
  });
  const milliseconds lease = present >= list_.majority() ? kShortLease : kLongLease;
  for (const auto& [peer, given] : tokens_) {
    const auto [token, clock] = given;
    if (token == Token{} || !list_.names.contains(peer)) continue;
    seals.insert(peer == last_heard_ ? seals.begin() : seals.end(),
                 clock == WitnessTime{} ? Seal{peer, token} : Seal{peer, token, clock + lease, lease});
  }
  return seals;
}

// A voter has stopped and is back, and cannot rejoin until there is a quorum or all have stopped. A member
// that has served can still make a quorum with others that vote. One that has not may be mute, so it relies
// only on a quorum that another already has.
bool RestartMachine::is_stranded(const Peers& peers) const {
  const auto waits = [&](Coordinator voter) { return is_waiting(*peers[voter]); };
  if (count(peers, has_answered) < others_.size() || count(peers, &PeerState::quorum) > 0) return false;
  return std::ranges::any_of(voters_, waits) &&
         (!has_served_ || 2 * (count(peers, is_voting) + 1) <= voters_.size() + 1);
}

Action RestartMachine::decide(const Observation& seen) {
  delay_ = kPoll;
  needs_word_ = false;
  if (state_.phase > Phase::kWaiting && !list_.names.contains(self_)) return retire(seen);
  switch (stage_) {
    case Stage::kInspect:
      return {Kind::kInspect};
    case Stage::kPresentSeal:
    case Stage::kWait:
      return wait(seen);
    case Stage::kMakeRoom:
      return make_room(seen);
    case Stage::kLaunch:
      return launch(seen);
    case Stage::kLearn:
      return learn(seen);
    case Stage::kVote:
      return vote(seen);
    case Stage::kResume:
      return {Kind::kResume};
  }
  return {};
}

void RestartMachine::finish(const Action& action, const ActionResult& result, Time now) {
  const bool done = result.status == Status::kDone;
  if (stage_ == Stage::kVote && action.kind == Kind::kPromote) {
    sponsorship_.maybe_promoted |= result.status != Status::kRefused;
    // If the new voter stops now, no probe will have the quorum that it takes to list it.
    if (sponsorship_.maybe_promoted && sponsorship_.coordinator) voters_.insert(*sponsorship_.coordinator);
    return;
  }
  if (action.kind == Kind::kDoom) {
    has_counted_ = done && action.member == MemberId{};
    if (done) delay_ = 0ms;
    return;
  }
  // The next probe shows whether a change of members took effect.
  if (stage_ == Stage::kVote || action.kind == Kind::kKeepSeat) return;
  // Another joiner may have been quicker, or the answer lost. Leaving the queue for that would starve this
  // one.
  if (stage_ == Stage::kMakeRoom && !done) return fail(result.error);
  if (stage_ == Stage::kLearn) {
    if (done) start_voting(now);  // Otherwise the list of members shows whether it took effect.
    return;
  }
  if (action.kind == Kind::kShrink) {
    shrink_after_ = now + kShrinkPeriod;  // A member that cannot shrink still works.
    return;
  }
  if (!done) {
    if (action.kind == Kind::kStartLearner) put_off_joining(now);
    // A start that failed for want of space or ports leaves the proof as it was.
    if (action.kind != Kind::kResume || result.status == Status::kRefused) {
      state_.whole = false;
      enter(Stage::kInspect, Phase::kBusy);
    }
    return fail(result.error);
  }
  delay_ = 0ms;
  switch (action.kind) {
    case Kind::kInspect:
      return take_disk(result, now);
    case Kind::kRecord:
      state_.generation = action.generation;
      disk_.end_when_recorded = action.end;
      disk_.agreed = action.ancestry;
      disk_.displaced = action.displaced;
      state_.proposes = action.via == self_;
      delay_ = kPoll;
      return;
    case Kind::kGiveUp:
      disk_.is_given_up = true;
      return;
    case Kind::kStartAlone:
      ancestry_ = action.ancestry;
      start_voting(now);
      state_.whole = true;
      return mute_from_.reset();
    case Kind::kAddLearner:
      joined_ = result.members;
      note_voters(joined_, {});
      for (const auto& member : joined_) id_ = member.coordinator == self_ ? member.id : id_;
      advanced_at_ = now;
      stage_ = Stage::kLaunch;
      return;
    case Kind::kStartLearner:
      advanced_at_ = quorum_seen_ = now;
      stage_ = Stage::kLearn;
      return;
    case Kind::kResume:
      stage_ = Stage::kVote;
      // The second start of a mute member is not repeated.
      mute_from_ = mute_from_ ? std::nullopt : std::optional(now + kResumePatience);
      return;
    default:
      return;
  }
}

void RestartMachine::take_disk(const ActionResult& result, Time now) {
  disk_ = result.disk;
  ancestry_ = disk_.ancestry;
  state_.release = result.release;
  reading_ = random_();
  state_.generation = std::max(disk_.generation, generation_of(disk_.end));
  state_.whole = state_.whole && disk_.was_held;
  state_.has_word = state_.has_word && state_.whole;
  resumes_on_word_ = !state_.has_word;
  live_seal_.reset();
  if (const auto& seal = disk_.taken_seal; seal && !state_.whole)
    live_seal_ = {seal->witness, now + outlasting(seal->lease), outlasting(seal->lease)};
  for (const auto& [peer, token] : disk_.witnessed) inherited_[peer] = {.token = token};
  disk_.seal || disk_.is_marked ? enter(Stage::kPresentSeal, Phase::kBusy) : start_waiting();
}

bool RestartMachine::is_any_joining(const Peers& peers, std::optional<Coordinator> except) const {
  return std::ranges::any_of(others(), [&](auto peer) {
    return peer != except && peers[peer] && peers[peer]->phase == Phase::kJoining;
  });
}

Action RestartMachine::vote(const Observation& seen) {
  const auto elapsed = seen.now - std::exchange(looked_at_, seen.now);
  for (const auto peer : others()) {
    const bool votes = seen.peers[peer] && seen.peers[peer]->phase == Phase::kVoting;
    note_spell(away_since_[peer], seen.asked && !votes, seen.now);
    note_spell(out_since_[peer], seen.asked && !(votes && seen.peers[peer]->quorum), seen.now);
    if (!seen.peers[peer]) continue;
    tokens_[peer] = {seen.peers[peer]->token, seen.peers[peer]->clock};
    last_heard_ = peer;
  }
  if (!seen.running) {
    mute_from_.reset();
    if (++failed_runs_ > kMaxFailedRuns) return stop("etcd keeps ending; see etcd.log");
    return resume("etcd has ended, and is restarted in place; see etcd.log");
  }
  // Time in which this side could not look does not count against etcd. Nor does most of the time in which
  // etcd had no core, since starting it again would only add to its work.
  const auto excused =
      seen.probe.result == Result::kUnknown ? elapsed : std::min(seen.starved_for, elapsed * 3 / 4);
  if (stuck_since_) *stuck_since_ += excused;
  if (answered_at_) *answered_at_ += excused;
  if (seen.probe.result == Result::kUnknown) {
    delay_ = kLearnerPoll;
    return {};
  }
  if (seen.probe.result != Result::kSilent) answered_at_ = seen.now;
  if (seen.probe.members) note_voters(*seen.probe.members, seen.probe.doomed);
  state_.quorum = seen.probe.result == Result::kQuorum;
  note_spell(no_quorum_since_, !state_.quorum, seen.now);
  const bool was_serving = serving_;
  // Another member may be about to doom one that it still takes for a learner.
  const bool may_begin = state_.quorum && seen.probe.members && (has_counted_ || !list_.needs_dooming());
  serving_ = (serving_ || may_begin) && standing_ >= list_.least_voters();
  has_counted_ = false;
  if (!state_.quorum) return vote_without_quorum(seen);

  mute_from_.reset();
  stuck_since_.reset();
  word_heard_since_.reset();
  detail_ = serving_          ? ""
            : voters_.empty() ? "etcd waits for a second member"
                              : "etcd waits for more members";
  if (!serving_) {
    if (seen.stale_trust) return resume("restarting etcd in place, to trust the authorities now in ca.crt");
    return seen.probe.members ? gather_voters(seen) : Action{};
  }
  has_served_ = state_.whole = true;
  state_.has_word = false;
  failed_runs_ = joins_timed_out_ = turns_ended_ = silent_learners_ = 0;
  failure_delay_ = join_delay_ = 0ms;
  if (!was_serving) return {};  // The next round fetches the peers' tokens.
  delay_ = kProbePeriod;
  if (seen.probe.leads && seen.probe.members) {
    const auto* removed = find_removed(*seen.probe.members);
    if (removed != nullptr) return {.kind = Kind::kRemove, .via = self_, .member = removed->id};
  }
  return std::exchange(tidied_, true) ? restart_if_wanted(seen) : Action{Kind::kTidy};
}

Action RestartMachine::vote_without_quorum(const Observation& seen) {
  detail_ = "etcd has no quorum";
  state_.wants_restart = false;
  if (is_stranded(seen.peers)) return stop("stopping etcd, whose quorum needs a member that has stopped");
  if (seen.stale_trust && has_lasted(no_quorum_since_, seen.now))
    return resume("restarting etcd in place, to trust the authorities now in ca.crt");
  if (stops_for_word(seen)) {
    state_.has_word = true;
    return stop("stopping etcd, to restart with the disks for which the operator vouches");
  }

  // A member answers clients only once it has applied its own first proposal. A newcomer often gets that
  // inside the leader's snapshot, misses it, and tries again after 6 s. Starting it again is quicker, but is
  // done only while a majority votes without it, and by one member at a time.
  if (mute_from_ && seen.now - *mute_from_ > kQuorumPatience) mute_from_.reset();
  const std::size_t staying = std::ranges::count_if(others_, [&](Coordinator peer) {
    return seen.peers[peer] && (seen.peers[peer]->quorum || (is_voting(*seen.peers[peer]) && self_ < peer));
  });
  if (may_be_mute(seen.now) && staying >= list_.majority())
    return resume("restarting etcd in place, since it answers no client");

  // Time spent cut off does not count, so that a healed member gets its chance to reconnect.
  const bool all_here = count(seen.peers, has_answered) == others_.size();
  const bool one_has_quorum = count(seen.peers, &PeerState::quorum) >= (all_here ? 1 : list_.majority());
  const bool all_vote = count(seen.peers, is_voting) == others_.size();
  const bool one_waits = all_here && count(seen.peers, is_waiting) > 0;
  needs_word_ = !all_here && !state_.whole && count(seen.peers, &PeerState::quorum) == 0 &&
                count(seen.peers, &PeerState::has_word) > 0;
  const bool could_serve = one_has_quorum || one_waits || all_vote;
  const bool could_before = std::exchange(could_serve_, could_serve);  // One lost answer is no partition.
  if (could_serve && !stuck_since_) stuck_since_ = seen.now;
  if (!could_serve && !could_before) stuck_since_.reset();
  const auto stuck_for = seen.now - stuck_since_.value_or(seen.now);
  const bool hangs =
      seen.now - answered_at_.value_or(seen.now) >= kHangPatience || stuck_for >= kHangPatience;
  if (hangs && ++failed_runs_ < kMaxFailedRuns) {
    mute_from_.reset();
    return resume("restarting etcd in place, since it hangs");
  }
  // Stopping is always safe, but gives up a vote, so it waits until the others can make up for that.
  if ((hangs && (all_here || one_has_quorum)) ||
      (!one_has_quorum && one_waits && stuck_for >= kQuorumPatience))
    return stop("stopping etcd, which stays out of any quorum though enough coordinators are here");
  if (hangs) answered_at_.reset();
  return {};
}

// Whole disks may be unable to make a quorum in place, as when one was removed from etcd as it began to
// rejoin.
bool RestartMachine::stops_for_word(const Observation& seen) {
  if (count(seen.peers, &PeerState::quorum) > 0) {
    word_heard_since_.reset();
    return false;
  }
  if (!state_.whole || count(seen.peers, &PeerState::whole) + 1 < list_.majority() ||
      (!state_.has_word && count(seen.peers, &PeerState::has_word) == 0))
    return false;
  if (!word_heard_since_) word_heard_since_ = seen.now;
  const auto has_given_up = [](const PeerState& state) { return state.has_word && is_waiting(state); };
  const auto patience = count(seen.peers, has_given_up) > 0 ? kResumePatience : kWordPatience;
  return seen.now - *word_heard_since_ >= patience;
}

bool RestartMachine::may_be_mute(Time now) const { return mute_from_ && now >= *mute_from_; }

// Members restart one at a time, by Lamport's one-bit lock: each says that it wants to, and goes ahead only
// if it then hears that no other does. The later in the file gives way.
Action RestartMachine::restart_if_wanted(const Observation& seen) {
  const bool shrinks = seen.probe.bloated && seen.now >= shrink_after_;
  const bool gives_way = std::ranges::any_of(others(), [&](auto peer) {
    return peer < self_ && seen.peers[peer] && seen.peers[peer]->wants_restart;
  });
  const bool announced = std::exchange(state_.wants_restart, (shrinks || seen.stale_trust) && !gives_way);
  if (!announced || !state_.wants_restart) return {};
  for (const auto peer : others()) {
    const auto& state = seen.peers[peer];
    const bool votes = state && state->phase == Phase::kVoting;
    if (votes && state->quorum && !state->wants_restart) continue;
    // A peer that is away may be unable to return until this member trusts its new certificate.
    // One that stays without a quorum for longer than a restart takes is cut off, and may never return.
    const bool is_cut_off = seen.now - out_since_[peer].value_or(seen.now) >= kHangPatience;
    const bool is_out = votes ? !state->quorum && is_cut_off : has_lasted(away_since_[peer], seen.now);
    if (!is_out || !seen.stale_trust) return {};
  }
  if (seen.stale_trust) return resume("restarting etcd in place, to trust the authorities now in ca.crt");
  resume("shrinking etcd's database");
  return {Kind::kShrink};
}

Action RestartMachine::resume(std::string why) {
  invariant(state_.phase == Phase::kVoting, "a member restarts in place without a proof");
  stage_ = Stage::kResume;
  state_.quorum = state_.wants_restart = serving_ = false;
  stuck_since_.reset();
  answered_at_.reset();
  no_quorum_since_.reset();
  detail_ = std::move(why);
  return {Kind::kResume};
}

Action RestartMachine::stop(std::string why) {
  enter(Stage::kInspect, Phase::kBusy);
  detail_ = std::move(why);
  return {Kind::kInspect};
}

// The others may be waiting for this member, so only a failure that repeats is worth a pause.
void RestartMachine::fail(std::string why) {
  detail_ = std::move(why);
  delay_ = failure_delay_ = std::clamp(2 * failure_delay_, kPoll, kProbePeriod);
}

void RestartMachine::start_waiting() {
  enter(Stage::kWait, Phase::kWaiting);
  state_.end = disk_.end;
  spells_.clear();
  via_.reset();
}

void RestartMachine::start_voting(Time may_be_mute_from) {
  enter(Stage::kVote, Phase::kVoting);
  mute_from_ = sponsorship_.seen_joining = may_be_mute_from;
  delay_ = 0ms;
}

void RestartMachine::enter(Stage stage, Phase phase) {
  stage_ = stage;
  state_ = {.phase = phase,
            .spell = random_(),
            .generation = state_.generation,
            .release = state_.release,
            .list = list_.version,
            .whole = state_.whole,
            .has_word = state_.has_word};
  if (phase == Phase::kBusy) voters_.clear();
  if (phase > Phase::kWaiting) live_seal_.reset();
  serving_ = has_served_ = tidied_ = has_counted_ = false;
  witnessed_ = {};
  tokens_ = {};
  sponsorship_ = {};
  mute_from_ = stuck_since_ = answered_at_ = no_quorum_since_ = std::nullopt;
  word_heard_since_ = lacks_seat_since_ = std::nullopt;
  away_since_ = out_since_ = {};
  failed_runs_ = 0;
}

}  // namespace gracetree::cluster::etcd
