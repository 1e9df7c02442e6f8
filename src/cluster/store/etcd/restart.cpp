#include "cluster/store/etcd/restart.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "cluster/store/etcd/ancestry.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;
using Kind = Action::Kind;
using Result = Probe::Result;
using Status = ActionResult::Status;

constexpr milliseconds kPoll = 10ms;
constexpr milliseconds kAbsentPoll = 25ms;
constexpr milliseconds kLearnerPoll = 50ms;
constexpr milliseconds kProbePeriod = 250ms;
constexpr milliseconds kProbeTimeout = 500ms;
constexpr milliseconds kAskTimeout = 400ms;
/// For a question whose answer can wait for the next round.
constexpr milliseconds kQuickAskTimeout = 100ms;
/// etcd silently drops one of two membership changes that overlap, which would cost a timeout.
constexpr milliseconds kJoinStagger = 100ms;
/// Copying the database a second time would slow the leader just as a root starts and hosts return.
constexpr milliseconds kThirdMemberPause = 500ms;
/// Each attempt to join leaves a removed member in the others' snapshots for good.
constexpr milliseconds kLongestJoinDelay = 30s;
/// Most learners are promoted within this time, and an answer from a busy one could be slower.
constexpr milliseconds kSponsorPatience = 250ms;
constexpr milliseconds kMuteTimeout = 150ms;
constexpr milliseconds kResumePatience = 1s;
/// Longer than an election, so that a lost leader alone never causes a cold restart.
constexpr milliseconds kQuorumPatience = 3s;
/// Longer than etcd takes to reconnect after a partition.
constexpr milliseconds kHangPatience = 15s;
/// Counted from the last bytes of the database. It doubles after each failure, since the log that follows may
/// be slow to come too.
constexpr milliseconds kLearnerPatience = 60s;
/// How long a lone voter's learner may keep the third coordinator waiting. Each turn is twice as long as the
/// last, since both may be slow and neither stuck.
constexpr milliseconds kFirstTurn = 5s;
/// Time enough for the other to take the learner's place, and less than that one's turn.
constexpr milliseconds kGiveWay = 3s;
constexpr milliseconds kShrinkPeriod = 10s;
/// A folder whose etcd fails more often than this without serving is given up.
constexpr int kMaxFailedRuns = 2;

/// Whether it is more than an election, a peer's restart or a few late answers.
bool has_lasted(std::optional<Time> since, Time now) { return since && now - *since >= kQuorumPatience; }

/// The bound only prevents an overflow.
milliseconds doubled(milliseconds first, int times) { return first * (1 << std::min(times, 20)); }

void note_spell(std::optional<Time>& since, bool holds, Time now) {
  since = holds ? std::optional(since.value_or(now)) : std::nullopt;
}

/// Checked in every build, since going on could lose an acknowledged write.
void invariant(bool holds, const char* what) {
  if (!holds) throw std::logic_error(std::string("etcd's restart broke an invariant: ") + what);
}

}  // namespace

RestartMachine::RestartMachine(Coordinator self, Names names, std::uint64_t seed)
    : self_(self), names_(std::move(names)), random_(seed), reading_(random_()) {}

Query RestartMachine::query() const {
  if (stage_ == Stage::kVote) return {delay_, self_, mute_from_ ? kMuteTimeout : kProbeTimeout};
  const bool joins = stage_ == Stage::kWait || stage_ == Stage::kMakeRoom || stage_ == Stage::kLearn;
  return {delay_, joins ? via_ : std::nullopt, kProbeTimeout};
}

milliseconds RestartMachine::ask_timeout(const Probe& probe, Time now) const {
  if (stage_ == Stage::kInspect || stage_ == Stage::kLaunch || stage_ == Stage::kResume) return 0ms;
  if (probe.result != Result::kQuorum) return stage_ == Stage::kMakeRoom ? 0ms : kAskTimeout;
  if (stage_ != Stage::kVote) return 0ms;
  if (serving_) return kQuickAskTimeout;
  return sponsorship_.learner && now - sponsorship_.seen_joining >= kSponsorPatience ? kAskTimeout : 0ms;
}

Question RestartMachine::question_for(Coordinator peer) const {
  return {self_, reading_, disk_.seal && disk_.seal->witness == peer ? disk_.seal->token : Token{},
          stage_ == Stage::kWait || stage_ == Stage::kPresentSeal};
}

PeerState RestartMachine::full_state() const {
  PeerState state = state_;
  state.outdated = is_outdated();
  state.ancestry = ancestry_;
  state.agreed = disk_.agreed;
  return state;
}

PeerState RestartMachine::answer(const Question& question) {
  PeerState answer = question.waits ? full_state() : state_;
  if (state_.phase != Phase::kVoting || question.from >= kCoordinators) return answer;
  auto& kept = witnessed_[question.from];
  if (kept.reading != question.reading) {
    const bool vouches = kept.token != Token{} && kept.token == question.presented;
    kept = {question.reading, Token{random_()}, vouches};
  }
  answer.token = kept.token;
  answer.vouches = kept.vouches;
  return answer;
}

Vouching RestartMachine::take_operators_word() {
  if (state_.phase == Phase::kBusy) return Vouching::kNotYet;
  if (state_.phase != Phase::kWaiting) return Vouching::kNotNeeded;
  if (disk_.end == LogEnd{}) return Vouching::kNoCopy;
  if (is_outdated()) return Vouching::kOutdated;
  reading_vouched_for_ = reading_;
  return Vouching::kTaken;
}

std::vector<Seal> RestartMachine::seals() const {
  std::vector<Seal> seals;
  if (state_.phase != Phase::kVoting || !has_served_) return seals;
  for (const auto peer : others()) {
    if (tokens_[peer] != Token{})
      seals.insert(peer == last_heard_ ? seals.begin() : seals.end(), {peer, tokens_[peer]});
  }
  return seals;
}

// A voter has stopped and is back, and cannot rejoin until there is a quorum or all three have stopped. A
// member that has served can still make a quorum with the third, if that votes. One that has not may be mute,
// so it relies only on a quorum that the third already has.
bool RestartMachine::is_stranded(const Peers& peers) const {
  bool voter_waits = false;
  for (const auto peer : others()) {
    const auto& state = peers[peer];
    if (!state || (has_served_ ? state->phase == Phase::kVoting : state->quorum)) return false;
    voter_waits |= state->phase == Phase::kWaiting && voters_[peer];
  }
  return voter_waits;
}

Action RestartMachine::decide(const Observation& seen) {
  delay_ = kPoll;
  switch (stage_) {
    case Stage::kInspect:
      return {Kind::kInspect};
    case Stage::kPresentSeal:
    case Stage::kWait:
      return wait(seen);
    case Stage::kMakeRoom:
      return make_room(seen);
    case Stage::kLaunch:
      return {.kind = Kind::kStartLearner, .members = joined_, .ancestry = ancestry_};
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
    if (sponsorship_.maybe_promoted && sponsorship_.coordinator) voters_.set(*sponsorship_.coordinator);
    return;
  }
  if (stage_ == Stage::kVote) return;  // The next probe shows whether a removal took effect.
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
    if (action.kind != Kind::kResume || result.status == Status::kRefused)
      enter(Stage::kInspect, Phase::kBusy);
    return fail(result.error);
  }
  delay_ = 0ms;
  switch (action.kind) {
    case Kind::kInspect:
      disk_ = result.disk;
      ancestry_ = disk_.ancestry;
      state_.release = result.release;
      reading_ = random_();
      state_.generation = std::max(disk_.generation, generation_of(disk_.end));
      return disk_.seal ? enter(Stage::kPresentSeal, Phase::kBusy) : start_waiting();
    case Kind::kRecord:
      state_.generation = action.generation;
      disk_.end_when_recorded = action.end;
      disk_.agreed = action.ancestry;
      state_.proposes = action.via == self_;
      delay_ = kPoll;
      return;
    case Kind::kStartAlone:
      ancestry_ = action.ancestry;
      start_voting(now);
      return mute_from_.reset();
    case Kind::kAddLearner:
      joined_ = result.members;
      note_voters(joined_);
      for (const auto& member : joined_) id_ = member.coordinator == self_ ? member.id : id_;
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

Action RestartMachine::wait(const Observation& seen) {
  invariant(!seen.running, "a member waits while its etcd runs");
  const bool can_join =
      via_ || std::ranges::any_of(seen.peers, [](const auto& peer) { return peer && peer->quorum; });
  const bool by_operator = reading_vouched_for_ == reading_ && !is_outdated() && !can_join;
  if (by_operator || is_vouched_for(seen.peers)) {
    disk_.seal.reset();
    for (const auto peer : others()) voters_.set(peer);
    enter(Stage::kResume, Phase::kVoting);
    has_served_ = true;
    return resume(fmt::format("restarting etcd in place, since {} vouches for this disk",
                              by_operator ? "the operator" : "a peer"));
  }
  if (stage_ == Stage::kPresentSeal) start_waiting();
  if (via_ && seen.probe.result == Result::kQuorum) {
    disk_.seal.reset();
    if (!supersedes(ancestry_via_, disk_)) {
      enter(Stage::kInspect, Phase::kBusy);
      return {Kind::kAbandon};
    }
    ancestry_ = ancestry_via_;
    enter(Stage::kMakeRoom, Phase::kJoining);
    detail_ = "joining etcd as a learner, through " + names_[*via_];
    waited_for_learner_ = false;
    if (third_votes_ || others()[0] + others()[1] - *via_ > self_) return make_room(seen);
    delay_ = kJoinStagger;
    return {};
  }

  // A peer's quorum may be old news, so this member stays ready for a cold restart until a probe confirms it.
  const auto tried = std::exchange(via_, std::nullopt);
  std::vector<std::string> absent;
  int voting = 0;
  int newer = 0;
  for (const auto peer : others()) {
    const auto& state = seen.peers[peer];
    voting += state && state->phase == Phase::kVoting ? 1 : 0;
    newer += state && state->phase == Phase::kVoting && state->release > state_.release ? 1 : 0;
    if (state && state->quorum && (!via_ || via_ == tried)) {
      via_ = peer;
      ancestry_via_ = state->ancestry;
    }
    if (!state || (state->quorum && peer == tried)) absent.push_back(names_[peer]);
  }
  third_votes_ = voting == 2;
  others_are_newer_ = newer > 0 && newer == voting;
  if (via_ && ignores(ancestry_via_, disk_)) {
    via_.reset();
    delay_ = kProbePeriod;
    detail_ =
        "the other coordinators have a log that was begun on empty disks: put their folders back too; or, to "
        "give "
        "up the log on this disk, stop this coordinator and move its folder away";
  } else if (via_ && seen.now < join_after_) {
    via_.reset();
    delay_ = kProbePeriod;  // The detail still names the failure.
  } else if (via_ && seen.now < gives_way_until_ && is_any_joining(seen.peers)) {
    via_.reset();
    delay_ = kLearnerPoll;
  } else if (!absent.empty()) {
    detail_ = fmt::format("etcd has no quorum: waiting for {}", fmt::join(absent, " and "));
    delay_ = kAbsentPoll;
  }
  voters_.reset();
  if (via_) voters_.set(*via_);
  if (via_ && !tried) delay_ = 0ms;
  return agree_on_cold_restart(seen);
}

bool RestartMachine::is_vouched_for(const Peers& peers) const {
  if (!disk_.seal || disk_.seal->witness >= kCoordinators) return false;
  const auto& witness = peers[disk_.seal->witness];
  return witness && witness->vouches;
}

bool RestartMachine::is_any_joining(const Peers& peers, std::optional<Coordinator> except) const {
  return std::ranges::any_of(others(), [&](auto peer) {
    return peer != except && peers[peer] && peers[peer]->phase == Phase::kJoining;
  });
}

// A restart of all three may be called off after it was recorded, and this member may then join the others
// anew.
bool RestartMachine::is_outdated() const {
  return state_.generation > generation_of(disk_.end) &&
         disk_.end <= disk_.end_when_recorded.value_or(disk_.end);
}

Action RestartMachine::agree_on_cold_restart(const Observation& seen) {
  std::array<PeerState, kCoordinators> disks;
  disks[self_] = full_state();
  std::vector<std::uint64_t> spells;
  for (const auto peer : others()) {
    const auto& state = seen.peers[peer];
    if (!state || state->phase != Phase::kWaiting) continue;
    disks[peer] = *state;
    spells.push_back(state->spell);
  }
  const bool all_wait = spells.size() == others().size();
  if (std::exchange(spells_, spells) != spells) state_.proposes = false;
  if (disk_.why_not_found_log && std::ranges::count(disks, LogEnd{}, &PeerState::end) == std::ssize(disks)) {
    if (all_wait) detail_ = *disk_.why_not_found_log;
    if (all_wait) delay_ = kProbePeriod;
    return {};
  }
  const auto chosen = choose_disk(disks);
  if (all_wait && chosen == self_) return propose_cold_restart(disks, seen.wall_ms);
  state_.proposes = false;
  if (all_wait && !chosen) {
    detail_ =
        "the coordinators' disks hold different histories, as after a restore from a backup: stop each "
        "coordinator whose history is to be given up, move its folder away, and start it again";
    delay_ = kProbePeriod;
  }
  // A generation that is left from a restart that was called off must not cost this disk its proofs.
  for (const auto peer : others()) {
    const PeerState& state = disks[peer];
    if (state.proposes && state.generation > state_.generation && !state.agreed.empty())
      return record(peer, state.agreed);
  }
  return {};
}

Action RestartMachine::propose_cold_restart(const std::array<PeerState, kCoordinators>& disks,
                                            std::int64_t wall_ms) {
  const auto agrees = [this](const PeerState& disk) { return disk.agreed == disk_.agreed; };
  const auto may_agree = [&](const PeerState& disk) {
    return disk.generation < state_.generation || agrees(disk);
  };
  if (!state_.proposes || !std::ranges::all_of(disks, may_agree)) {
    const Generation newest = std::ranges::max_element(disks, {}, &PeerState::generation)->generation;
    return record(self_, extended(ancestry_, {next(newest), random_() | 1, disk_.end, wall_ms}));
  }
  if (!std::ranges::all_of(disks, agrees)) return {};
  // The same spells twice running show that there was a moment when all three were stopped.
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
  via_.reset();
  return {.kind = Kind::kRecord,
          .via = proposer,
          .generation = ancestry.back().generation,
          .end = disk_.end,
          .ancestry = ancestry};
}

// Removes this coordinator's former member. etcd allows one learner at a time, so this also waits for any
// other.
Action RestartMachine::make_room(const Observation& seen) {
  if (seen.probe.result == Result::kUnknown) return {};
  if (seen.probe.result != Result::kQuorum || !seen.probe.members || !via_)
    return stop("etcd lost its quorum before this member could join");
  const auto& members = *seen.probe.members;
  note_voters(members);
  for (const auto& member : members) {
    if (member.coordinator == self_) return {.kind = Kind::kRemove, .via = *via_, .member = member.id};
  }
  if (std::ranges::any_of(members, &ListedMember::learner)) {
    waited_for_learner_ = true;
    delay_ = kLearnerPoll;
    return {};
  }
  if (std::exchange(waited_for_learner_, false) && voters_.count() > 1 && disk_.end != LogEnd{}) {
    delay_ = kThirdMemberPause;
    return {};
  }
  return {.kind = Kind::kAddLearner, .via = *via_};
}

// The leader refuses a promotion until the learner has caught up. A lone voter does the asking itself.
Action RestartMachine::learn(const Observation& seen) {
  // Only a leader sends its database, which can crowd the probes out of a slow link.
  if (std::exchange(received_bytes_, seen.received_bytes) < seen.received_bytes)
    advanced_at_ = quorum_seen_ = seen.now;
  if (!seen.running || seen.now - advanced_at_ > doubled(kLearnerPatience, joins_timed_out_)) {
    joins_timed_out_ += seen.running ? 1 : 0;
    put_off_joining(seen.now);
    if (!seen.running && others_are_newer_)
      return stop("etcd cannot join members of a later release; upgrade etcd on " + names_[self_]);
    return stop(seen.running ? "etcd did not catch up while it was joining; see etcd.log"
                             : "etcd ended while it was joining; see etcd.log");
  }
  if (seen.probe.result == Result::kUnknown) quorum_seen_ = seen.now;
  if (seen.probe.result != Result::kQuorum) {
    if (is_stranded(seen.peers)) return stop("stopping etcd, whose quorum needs a member that has stopped");
    if (seen.now - quorum_seen_ < kQuorumPatience) return {};
    return stop("etcd lost its quorum while this member was joining");
  }
  quorum_seen_ = seen.now;
  if (!seen.probe.members || !via_) return {};
  const auto own = std::ranges::find(*seen.probe.members, id_, &ListedMember::id);
  if (own == seen.probe.members->end()) {
    gives_way_until_ = seen.now + kGiveWay;
    return stop("this member was removed from etcd while it was joining");
  }
  if (!own->learner) start_voting(seen.now);
  if (!own->learner || voters_.count() == 1) return {};
  return {.kind = Kind::kPromote, .via = *via_, .member = id_};
}

Action RestartMachine::vote(const Observation& seen) {
  const auto elapsed = seen.now - std::exchange(looked_at_, seen.now);
  for (const auto peer : others()) {
    const bool votes = seen.peers[peer] && seen.peers[peer]->phase == Phase::kVoting;
    note_spell(away_since_[peer], seen.asked && !votes, seen.now);
    note_spell(out_since_[peer], seen.asked && !(votes && seen.peers[peer]->quorum), seen.now);
    if (!seen.peers[peer]) continue;
    tokens_[peer] = seen.peers[peer]->token;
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
  if (seen.probe.members) note_voters(*seen.probe.members);
  state_.quorum = seen.probe.result == Result::kQuorum;
  note_spell(no_quorum_since_, !state_.quorum, seen.now);
  const bool was_serving = serving_;
  serving_ = (serving_ || (state_.quorum && seen.probe.members)) && voters_.any();
  if (!state_.quorum) return vote_without_quorum(seen);

  mute_from_.reset();
  stuck_since_.reset();
  detail_ = serving_ ? "" : "etcd waits for a second member";
  if (!serving_) {
    if (seen.stale_trust) return resume("restarting etcd in place, to trust the authorities now in ca.crt");
    if (!seen.probe.members) return {};
    const auto learner = std::ranges::find_if(*seen.probe.members, &ListedMember::learner);
    return learner != seen.probe.members->end() ? sponsor(*learner, seen) : Action{};
  }
  has_served_ = true;
  failed_runs_ = joins_timed_out_ = turns_ended_ = silent_learners_ = 0;
  failure_delay_ = join_delay_ = 0ms;
  if (!was_serving) return {};  // The next round fetches the peers' tokens.
  delay_ = kProbePeriod;
  return std::exchange(tidied_, true) ? restart_if_wanted(seen) : Action{Kind::kTidy};
}

Action RestartMachine::vote_without_quorum(const Observation& seen) {
  detail_ = "etcd has no quorum";
  state_.wants_restart = false;
  if (is_stranded(seen.peers)) return stop("stopping etcd, whose quorum needs a member that has stopped");
  if (seen.stale_trust && has_lasted(no_quorum_since_, seen.now))
    return resume("restarting etcd in place, to trust the authorities now in ca.crt");
  const auto all = [&](auto holds) {
    return std::ranges::all_of(others(),
                               [&](auto peer) { return seen.peers[peer] && holds(peer, *seen.peers[peer]); });
  };

  // A member answers clients only once it has applied its own first proposal. A newcomer often gets that
  // inside the leader's snapshot, misses it, and tries again after 6 s. Starting it again is quicker, but is
  // done only while the other two vote, and by one member at a time.
  if (mute_from_ && seen.now - *mute_from_ > kQuorumPatience) mute_from_.reset();
  if (may_be_mute(seen.now) && all([&](Coordinator peer, const PeerState& state) {
        return state.quorum || (state.phase == Phase::kVoting && self_ < peer);
      })) {
    return resume("restarting etcd in place, since it answers no client");
  }

  // Time spent cut off does not count, so that a healed member gets its chance to reconnect.
  const bool all_here = all([](Coordinator, const PeerState&) { return true; });
  const bool one_has_quorum =
      all_here && !all([](Coordinator, const PeerState& state) { return !state.quorum; });
  const bool all_vote =
      all([](Coordinator, const PeerState& state) { return state.phase == Phase::kVoting; });
  const bool one_waits =
      all_here && !all([](Coordinator, const PeerState& state) { return state.phase != Phase::kWaiting; });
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
  if ((hangs && all_here) || (!one_has_quorum && one_waits && stuck_for >= kQuorumPatience))
    return stop("stopping etcd, which stays out of any quorum though all three coordinators are here");
  if (hangs) answered_at_.reset();
  return {};
}

bool RestartMachine::may_be_mute(Time now) const { return mute_from_ && now >= *mute_from_; }

// etcd cannot remove a member only if it is still a learner. Removing one that has just been promoted would
// leave a single voter that believes it has two. So the lone voter decides both, and never tries one while
// the other may yet take effect.
Action RestartMachine::sponsor(const ListedMember& learner, const Observation& seen) {
  auto& tried = sponsorship_;
  if (tried.learner != learner.id)
    tried = {.learner = learner.id,
             .coordinator = learner.coordinator,
             .first_seen = seen.quorum_now,
             .seen_joining = seen.now};
  if (!tried.maybe_promoted && !tried.maybe_removed && seen.asked &&
      seen.now - tried.seen_joining >= kSponsorPatience) {
    const auto state = learner.coordinator ? seen.peers[*learner.coordinator] : std::nullopt;
    // The copy can crowd a learner's answers out of a slow link, so each silence may be twice as long.
    const bool has_left = state
                              ? state->phase != Phase::kJoining && state->phase != Phase::kVoting
                              : seen.now - tried.seen_joining >= doubled(kSponsorPatience, silent_learners_);
    silent_learners_ += has_left && !state ? 1 : 0;
    const auto turn = doubled(kFirstTurn, turns_ended_);
    const bool makes_way =
        seen.quorum_now - tried.first_seen >= turn && is_any_joining(seen.peers, learner.coordinator);
    turns_ended_ += makes_way ? 1 : 0;
    tried.maybe_removed = has_left || makes_way;
    if (state) tried.seen_joining = seen.now;
  }
  return {.kind = tried.maybe_removed ? Kind::kRemove : Kind::kPromote, .via = self_, .member = learner.id};
}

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
  mute_from_ = may_be_mute_from;
  delay_ = 0ms;
}

void RestartMachine::put_off_joining(Time now) {
  join_after_ = now + join_delay_;
  gives_way_until_ = now + kGiveWay;
  join_delay_ = std::clamp(2 * join_delay_, kProbePeriod, kLongestJoinDelay);
}

void RestartMachine::note_voters(const Members& members) {
  voters_.reset();
  for (const auto& member : members) {
    if (!member.learner && member.coordinator && member.coordinator != self_)
      voters_.set(*member.coordinator);
  }
}

void RestartMachine::enter(Stage stage, Phase phase) {
  stage_ = stage;
  state_ = {.phase = phase, .spell = random_(), .generation = state_.generation, .release = state_.release};
  if (phase == Phase::kBusy) voters_.reset();
  serving_ = has_served_ = tidied_ = false;
  witnessed_ = {};
  tokens_ = {};
  sponsorship_ = {};
  mute_from_ = stuck_since_ = answered_at_ = no_quorum_since_ = std::nullopt;
  away_since_ = out_since_ = {};
  failed_runs_ = 0;
}

}  // namespace gracetree::cluster::etcd
