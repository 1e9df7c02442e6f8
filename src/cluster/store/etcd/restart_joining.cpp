// How members leave and join etcd, as the joiner and the voters see it.
#include <utility>

#include "cluster/store/etcd/ancestry.hpp"
#include "cluster/store/etcd/restart_timing.hpp"

namespace gracetree::cluster::etcd {

using namespace restart;

namespace {

/// A learner that has been silent for the patience that so many have earned, over 4 minutes, is not slow.
constexpr int kMostEvictions = 10;

bool has(const auto& all, const auto& one) { return std::ranges::find(all, one) != all.end(); }

const ListedMember* find_if(const Members& members, const auto& holds) {
  const auto found = std::ranges::find_if(members, holds);
  return found == members.end() ? nullptr : &*found;
}

}  // namespace

// Removes this coordinator's former member. etcd allows one learner at a time, so this also waits for any
// other.
Action RestartMachine::make_room(const Observation& seen) {
  if (seen.probe.result == Result::kUnknown) return {};
  if (seen.probe.result != Result::kQuorum || !seen.probe.members || !via_)
    return stop("etcd lost its quorum before this member could join");
  const auto& members = *seen.probe.members;
  note_voters(members, seen.probe.doomed);
  if (const auto* doomed = find_doomed(seen.probe))
    return {.kind = Kind::kRemove, .via = *via_, .member = doomed->id};
  if (find_removed(members) != nullptr) {
    delay_ = kLearnerPoll;  // The leader removes it.
    return {};
  }
  if (const auto* former = find_if(members, [this](const auto& each) { return each.coordinator == self_; }))
    return leave(*former, seen);
  if (const auto* learner = find_if(members, &ListedMember::learner)) return await_learner(*learner, seen);
  if (std::exchange(waited_for_learner_, false) && standing_ >= list_.least_voters() &&
      disk_.end != LogEnd{}) {
    delay_ = kThirdMemberPause;
    return {};
  }
  return {.kind = Kind::kAddLearner, .via = *via_};
}

Action RestartMachine::leave(const ListedMember& former, const Observation& seen) {
  if (!list_.needs_dooming())
    return {.kind = Kind::kRemove, .via = *via_, .member = former.id, .leaves = true};
  if (former.learner || standing_ != list_.least_voters()) {
    Action action = doom(former.id, *via_, seen.probe);
    action.leaves = true;
    return action;
  }
  if (const auto* learner = find_if(*seen.probe.members, &ListedMember::learner))
    return await_learner(*learner, seen);
  return keep_a_seat(*via_, seen);
}

Action RestartMachine::await_learner(const ListedMember& learner, const Observation& seen) {
  waited_for_learner_ = true;
  lacks_seat_since_.reset();
  delay_ = kLearnerPoll;
  const bool has_sponsor = standing_ == 1;
  if (!list_.needs_dooming() || has_sponsor || !must_go(learner, seen)) return {};
  Action action = doom(learner.id, stage_ == Stage::kVote ? self_ : *via_, seen.probe);
  action.doomed.evictions = std::min(seen.probe.doomed.evictions + 1, kMostEvictions);
  return action;
}

// A coordinator that is joining fills its own seat, unless it is stuck.
Action RestartMachine::keep_a_seat(Coordinator via, const Observation& seen) {
  note_spell(lacks_seat_since_, true, seen.now);
  for (const auto peer : others_) {
    const auto is_its = [peer](const ListedMember& each) { return each.coordinator == peer; };
    const bool is_awaited = !seen.asked || (seen.peers[peer] && !has_lasted(lacks_seat_since_, seen.now));
    if (is_awaited || find_if(*seen.probe.members, is_its) != nullptr) continue;
    lacks_seat_since_.reset();
    return {.kind = Kind::kKeepSeat, .via = via, .absent = peer};
  }
  return {};
}

// With no member it only voids what others have decided on an earlier list of members.
Action RestartMachine::doom(std::optional<MemberId> member, Coordinator via, const Probe& probe) {
  Doomed doomed{random_() | 1, probe.doomed.members};
  std::erase_if(doomed.members, [&](MemberId id) {
    return find_if(*probe.members, [id](const auto& each) { return each.id == id; }) == nullptr;
  });
  if (member) doomed.members.push_back(*member);
  if (member) doomed.evictions = probe.doomed.evictions;
  return {.kind = Kind::kDoom,
          .via = via,
          .member = member.value_or(MemberId{}),
          .doomed_before = probe.doomed,
          .doomed = std::move(doomed)};
}

const ListedMember* RestartMachine::find_doomed(const Probe& probe) const {
  return find_if(*probe.members, [&](const auto& each) { return has(probe.doomed.members, each.id); });
}

const ListedMember* RestartMachine::find_removed(const Members& members) const {
  return find_if(members, [this](const auto& each) { return has(list_.removed, each.coordinator); });
}

// The sponsor may have restarted in a later generation just before it added this member.
Action RestartMachine::launch(const Observation& seen) {
  const auto sponsor = via_ ? seen.peers[*via_] : std::nullopt;
  if (!sponsor || !is_voting(*sponsor)) {
    if (!sponsor && seen.now - advanced_at_ < kQuorumPatience) return {};
    return stop("etcd lost its quorum before this member could join");
  }
  if (sponsor->ancestry != ancestry_) {
    if (!supersedes(sponsor->ancestry, disk_) && !disk_.is_given_up)
      return stop("etcd restarted before this member could join");
    ancestry_ = sponsor->ancestry;
  }
  return {.kind = Kind::kStartLearner, .members = joined_, .ancestry = ancestry_};
}

// Its member leaves before it stops, so that the others never need it for a quorum.
Action RestartMachine::retire(const Observation& seen) {
  serving_ = false;
  if (stage_ == Stage::kVote && seen.running && seen.probe.members && !seen.probe.leads) {
    const auto* own =
        find_if(*seen.probe.members, [this](const auto& each) { return each.coordinator == self_; });
    if (own != nullptr) return {.kind = Kind::kRemove, .via = self_, .member = own->id};
  }
  return stop("stopping etcd, since this coordinator has been removed");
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
      return stop("etcd cannot join members of a later release; upgrade etcd on " + list_.names.at(self_));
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
  if (!own->learner || voters_.size() == 1) return {};
  return {.kind = Kind::kPromote, .via = *via_, .member = id_};
}

// For a voter that has a quorum, and may not serve yet.
Action RestartMachine::gather_voters(const Observation& seen) {
  const auto is_past_it = [this](const PeerState& state) {
    return state.generation > last_generation(ancestry_) && (is_waiting(state) || state.quorum);
  };
  if (standing_ >= list_.least_voters()) return doom(std::nullopt, self_, seen.probe);
  if (count(seen.peers, is_past_it) > 0) return stop("stopping etcd, since a later restart has begun");
  const Members& members = *seen.probe.members;
  const auto* learner = find_if(members, &ListedMember::learner);
  if (voters_.empty() && learner != nullptr) return sponsor(*learner, seen);
  if (const auto* leaving = find_doomed(seen.probe); leaving != nullptr && leaving->coordinator != self_)
    return {.kind = Kind::kRemove, .via = self_, .member = leaving->id};
  // Three voters of five serve beside a vacant seat, since their quorum is then all three.
  const auto votes = [&](Coordinator peer) { return seen.peers[peer] && is_voting(*seen.peers[peer]); };
  if (standing_ + 1 < list_.least_voters() || voters_.empty() || *voters_.begin() < self_ ||
      !std::ranges::all_of(voters_, votes))
    return {};
  return learner != nullptr ? await_learner(*learner, seen) : keep_a_seat(self_, seen);
}

// etcd cannot remove a member only if it is still a learner. Removing one that has just been promoted would
// leave a single voter that believes it has two. So the lone voter decides both, and never tries one while
// the other may yet take effect.
Action RestartMachine::sponsor(const ListedMember& learner, const Observation& seen) {
  const bool goes = must_go(learner, seen);
  return {.kind = goes ? Kind::kRemove : Kind::kPromote, .via = self_, .member = learner.id};
}

bool RestartMachine::must_go(const ListedMember& learner, const Observation& seen) {
  auto& tried = sponsorship_;
  if (tried.learner != learner.id) {
    tried = {.learner = learner.id,
             .coordinator = learner.coordinator,
             .first_seen = seen.quorum_now,
             .seen_joining = seen.now};
  }
  if (!tried.maybe_promoted && !tried.maybe_removed && seen.asked &&
      seen.now - tried.seen_joining >= kSponsorPatience) {
    const auto state = learner.coordinator ? seen.peers[*learner.coordinator] : std::nullopt;
    const int evictions = seen.probe.doomed.evictions;
    const auto silence = standing_ < list_.least_voters() ? kSponsorPatience : kQuorumPatience;
    // The copy can crowd a learner's answers out of a slow link, so each silence may be twice as long.
    const bool has_left = state ? state->phase != Phase::kJoining && state->phase != Phase::kVoting
                                : seen.now - tried.seen_joining >=
                                      doubled(silence, standing_ > 1 ? evictions : silent_learners_);
    silent_learners_ += has_left && !state ? 1 : 0;
    const auto turn = doubled(kFirstTurn, standing_ > 1 ? evictions : turns_ended_);
    const bool is_wanted =
        standing_ > 1 ? standing_ < list_.least_voters() : is_any_joining(seen.peers, learner.coordinator);
    const bool makes_way = seen.quorum_now - tried.first_seen >= turn && is_wanted;
    turns_ended_ += makes_way ? 1 : 0;
    tried.maybe_removed = has_left || makes_way;
    if (state) tried.seen_joining = seen.now;
  }
  return tried.maybe_removed;
}

void RestartMachine::note_voters(const Members& members, const Doomed& doomed) {
  voters_.clear();
  standing_ = 0;
  for (const auto& member : members) {
    if (member.learner || !member.coordinator || !list_.names.contains(*member.coordinator)) continue;
    if (member.coordinator != self_) voters_.insert(*member.coordinator);
    standing_ += has(doomed.members, member.id) ? 0 : 1;
  }
  has_listed_members_ = find_removed(members) == nullptr;
}

void RestartMachine::put_off_joining(Time now) {
  join_after_ = now + join_delay_;
  gives_way_until_ = now + kGiveWay;
  join_delay_ = std::clamp(2 * join_delay_, kProbePeriod, kLongestJoinDelay);
}

}  // namespace gracetree::cluster::etcd
