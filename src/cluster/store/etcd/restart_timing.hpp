// The waits of the RestartMachine, and the helpers that its three source files share.
#pragma once

#include <stdexcept>

#include "cluster/store/etcd/restart.hpp"

namespace gracetree::cluster::etcd::restart {

using namespace std::chrono_literals;
using std::chrono::milliseconds;
using Kind = Action::Kind;
using Result = Probe::Result;
using Status = ActionResult::Status;

inline constexpr milliseconds kPoll = 10ms;
inline constexpr milliseconds kAbsentPoll = 25ms;
inline constexpr milliseconds kLearnerPoll = 50ms;
inline constexpr milliseconds kProbePeriod = 250ms;
inline constexpr milliseconds kProbeTimeout = 500ms;
inline constexpr milliseconds kAskTimeout = 400ms;
/// For a question whose answer can wait for the next round.
inline constexpr milliseconds kQuickAskTimeout = 100ms;
/// etcd silently drops one of two membership changes that overlap, which would cost a timeout.
inline constexpr milliseconds kJoinStagger = 100ms;
/// Copying the database a second time would slow the leader just as a root starts and hosts return.
inline constexpr milliseconds kThirdMemberPause = 500ms;
/// Each attempt to join leaves a removed member in the others' snapshots for good.
inline constexpr milliseconds kLongestJoinDelay = 30s;
/// Most learners are promoted within this time, and an answer from a busy one could be slower.
inline constexpr milliseconds kSponsorPatience = 250ms;
inline constexpr milliseconds kMuteTimeout = 150ms;
inline constexpr milliseconds kResumePatience = 1s;
/// Longer than an election, so that a lost leader alone never causes a cold restart.
inline constexpr milliseconds kQuorumPatience = 3s;
/// Longer than etcd takes to reconnect after a partition.
inline constexpr milliseconds kHangPatience = 15s;
/// For members that restart in place on the operator's word, before they give that up and restart together.
inline constexpr milliseconds kWordPatience = 8s;
/// How long a seal lasts, and so how long the operator's word may wait. The short lease is for a member that
/// the others can do without, and which can therefore rejoin. The long one lets a machine reboot. See
/// journal/seal-leases.md.
inline constexpr milliseconds kShortLease = 30s;
inline constexpr milliseconds kLongLease = 15min;
/// Counted from the last bytes of the database. It doubles after each failure, since the log that follows may
/// be slow to come too.
inline constexpr milliseconds kLearnerPatience = 60s;
/// How long a learner may keep another coordinator waiting. Each turn is twice as long as the
/// last, since both may be slow and neither stuck.
inline constexpr milliseconds kFirstTurn = 5s;
/// Time enough for the other to take the learner's place, and less than that one's turn.
inline constexpr milliseconds kGiveWay = 3s;
inline constexpr milliseconds kShrinkPeriod = 10s;
/// A folder whose etcd fails more often than this without serving is given up.
inline constexpr int kMaxFailedRuns = 2;

/// Whether it is more than an election, a peer's restart or a few late answers.
inline bool has_lasted(std::optional<Time> since, Time now) {
  return since && now - *since >= kQuorumPatience;
}

/// By when a lease that has begun is over, though the witness's clock is slower than this one.
inline milliseconds outlasting(milliseconds lease) { return lease + lease / 10; }

/// The bound only prevents an overflow.
inline milliseconds doubled(milliseconds first, int times) { return first * (1 << std::min(times, 20)); }

inline void note_spell(std::optional<Time>& since, bool holds, Time now) {
  since = holds ? std::optional(since.value_or(now)) : std::nullopt;
}

/// Checked in every build, since going on could lose an acknowledged write.
inline void invariant(bool holds, const char* what) {
  if (!holds) throw std::logic_error(std::string("etcd's restart broke an invariant: ") + what);
}

inline bool is_voting(const PeerState& state) { return state.phase == Phase::kVoting; }
inline bool is_waiting(const PeerState& state) { return state.phase == Phase::kWaiting; }
inline bool has_answered(const PeerState& /*state*/) { return true; }

}  // namespace gracetree::cluster::etcd::restart
