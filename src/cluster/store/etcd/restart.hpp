// Decides when and how one coordinator's etcd member starts and stops. It does no I/O and reads no clock:
// the supervisor, or a simulator, looks as query() says, calls decide(), and carries out the action.
//
// Invariant: an acknowledged write is on two disks of three coordinators, and on three of five. It stays in
// the log if any one disk of three, or any two of five, are lost or old.
//
// A disk may be older than what its member once acknowledged, and nothing on it says so. So a member votes
// again from its old folder only with one of four proofs that the folder is whole:
//  - This agent has held the folder open ever since the member last ran, and has seen no other writer.
//  - This machine's memory has a mark of how the member left the folder (mark.hpp), and the folder no seal.
//  - The folder bears a seal, and the seal's witness vouches for it. A witness vouches for a token for one
//    reading of the disk only, and forgets it before it waits. So no copy of the disk can use the seal again.
//    A witness that has its tokens from its own mark vouches only for a folder that is marked too, and so
//    does any witness once the seal has expired. A seal shows that this member has not run since, but not
//    that the coordinator has not joined as another. So without a mark the disk votes, and is not whole until
//    it serves.
//  - The operator vouches for it, also for one reading of the disk only. A backup of a sealed disk is old
//    from then on, so the word takes effect only once the witness has answered or the seal has expired.
// Without a proof:
//  - If the others have a quorum, it leaves their cluster, joins as a learner with an empty folder, and is
//    promoted once it has caught up. The old folder is kept until the new one serves, and for good if it may
//    hold writes that the quorum lacks. A disk never joins a log that was begun afresh in its absence.
//  - If all are stopped, the one whose log is the most advanced restarts as a cluster of one, in a new
//    generation, and the others join it as above. Recording a generation gives up any proof. Logs that have
//    forked are not compared by their ends: see ancestry.hpp.
//    Empty disks begin a log only if each may: see config/founding.hpp.
//  - On the operator's word, a majority of whole disks restarts in the same way. It shares a disk with every
//    write and every quorum. A voter of an earlier generation may be left out, and go on alone. So nobody
//    joins a quorum that is too small to serve unless it knows that it has agreed to no later restart: from a
//    whole disk, or from all the others' answers.
//  - Otherwise it waits.
// A member serves only among VoterList::least_voters() or more. Members leave by way of Doomed, so that so
// many remain. An absent coordinator that has no member is given a vacant seat: a voter that never runs.
#pragma once

#include <algorithm>
#include <functional>
#include <random>
#include <set>
#include <string>

#include "cluster/store/etcd/types.hpp"

namespace gracetree::cluster::etcd {

using Time = std::chrono::steady_clock::time_point;

/// What to look at before the next decision.
struct Query {
  std::chrono::milliseconds delay{};
  std::optional<Coordinator> etcd;  ///< Whose etcd to probe.
  std::chrono::milliseconds timeout{};
};

struct Probe {
  enum class Result : std::uint8_t {
    kUnknown,  ///< Not made, or it failed on this side, as for want of descriptors. That proves nothing.
    kSilent,
    kNoQuorum,
    kQuorum,  ///< A linearizable read succeeded.
  };
  Result result = Result::kUnknown;
  std::optional<Members> members;  ///< Listed after that read.
  bool bloated = false;            ///< Its database is large, and mostly unused.
  Doomed doomed;                   ///< What that read gave.
  bool leads = false;
};

struct Observation {
  Time now;
  /// By a clock that one peer's slow disk does not slow, though it may slow that of `now`.
  Time quorum_now;
  std::int64_t wall_ms = 0;  ///< As in Ancestor.
  bool running = false;      ///< This coordinator's etcd process exists.
  bool stale_trust = false;  ///< That process was started with other authorities than today's.
  /// How long its threads have waited for a core since it was last seen without a quorum.
  std::chrono::nanoseconds starved_for{};
  std::uint64_t received_bytes = 0;  ///< Of the database that a leader is sending to this learner.
  Probe probe;
  bool asked = false;  ///< Whether `peers` were asked.
  Peers peers;
};

struct Action {
  enum class Kind : std::uint8_t {
    kNothing,
    kInspect,       ///< Stop etcd, check that it could start, hold the best folder, and remove its seal.
    kRecord,        ///< Flush `generation`, `end`, `ancestry` and `displaced`, as `via` proposes.
    kAbandon,       ///< Leave the held folder to the operator, and forget the recorded generation.
    kGiveUp,        ///< Have kTidy do that to the held folder. Until then it counts as a copy.
    kStartAlone,    ///< From the held folder, or a new one if there is none, in `generation`.
    kRemove,        ///< `member`, through the etcd of `via`.
    kDoom,          ///< Replace `doomed_before` by `doomed`, through `via`.
    kKeepSeat,      ///< Add a vacant seat for the coordinator `absent`, through `via`.
    kAddLearner,    ///< This coordinator, through `via`.
    kPromote,       ///< `member`, through `via`.
    kStartLearner,  ///< In a new folder, among `members`.
    kResume,        ///< Stop etcd, and start it from the held folder if that is still whole.
    kShrink,        ///< Stop etcd, and shrink the held folder's database where no snapshot can reach it.
    kTidy,          ///< Delete the folders of earlier members.
  };
  Kind kind = Kind::kNothing;
  Coordinator via = 0;
  MemberId member{};
  Generation generation{};
  LogEnd end;
  Members members;
  Ancestry ancestry;   ///< For kRecord, and for the folder of kStartAlone or kStartLearner.
  Ancestry displaced;  ///< For kRecord.
  Doomed doomed_before;
  Doomed doomed;
  Coordinator absent = 0;
  bool leaves = false;  ///< For kRemove and kDoom: first flush that the held folder has left.
};

struct ActionResult {
  enum class Status : std::uint8_t {
    kDone,
    kRefused,  ///< It had no effect. For kResume: the folder is not whole.
    kFailed,   ///< It may have had its effect, or may yet.
  };
  Status status = Status::kDone;
  std::string error;
  DiskSummary disk;          ///< Of kInspect.
  Members members;           ///< Of kAddLearner.
  std::uint8_t release = 0;  ///< Of kInspect, as in PeerState.
};

/// What becomes of the operator's word that a disk was not rolled back.
enum class Vouching : std::uint8_t {
  kTaken,
  kNotNeeded,  ///< The member votes, or is joining a quorum.
  kNotYet,     ///< It has yet to read its disk.
  kNoCopy,     ///< No folder of the disk has voted.
  kOutdated,   ///< Only release 0.7.0 says it: the disk has since agreed to a restart of all coordinators.
};

class RestartMachine {
 public:
  /// `seed` must differ in each life of the agent.
  RestartMachine(Coordinator self, const VoterList& list, std::uint64_t seed);

  /// To be called before query(). A member that the list lacks runs no etcd.
  void follow(const VoterList& list);

  [[nodiscard]] Query query() const;
  /// How long to wait for each peer's answer after that probe; zero if the peers need not be asked.
  [[nodiscard]] std::chrono::milliseconds ask_timeout(const Probe& probe, Time now) const;
  [[nodiscard]] Question question_for(Coordinator peer) const;
  Action decide(const Observation& seen);
  /// Follows each action but kNothing.
  void finish(const Action& action, const ActionResult& result, Time now);

  /// May be called between any two other calls.
  PeerState answer(const Question& question, WitnessTime clock);
  /// Likewise.
  Vouching take_operators_word();
  /// How long a word that was taken may yet wait for a seal to expire, as of the last decision.
  [[nodiscard]] std::chrono::milliseconds word_delay() const;
  /// Whether a call to etcd that hears nothing should be given up, since its quorum needs a stopped member.
  [[nodiscard]] bool is_stranded(const Peers& peers) const;
  [[nodiscard]] bool has_other_voters() const { return !voters_.empty(); }
  /// Whether the held folder may be marked once etcd has ended.
  [[nodiscard]] bool may_mark() const {
    return state_.phase == Phase::kVoting && has_served_ && state_.whole;
  }
  /// The tokens that go into that mark.
  [[nodiscard]] std::map<Coordinator, Token> witnessed() const;
  /// The seals that the held folder may be given once etcd has ended for good, best first. Only one may be
  /// used.
  [[nodiscard]] std::vector<Seal> seals() const;

  [[nodiscard]] const PeerState& state() const { return state_; }
  /// What it acknowledges is on enough disks.
  [[nodiscard]] bool serving() const { return serving_; }
  /// It has a quorum, and no coordinator that the list has removed is still a member of etcd.
  [[nodiscard]] bool is_settled() const { return serving_ && state_.quorum && has_listed_members_; }
  /// There is no quorum, a coordinator is absent, and only the operator's word could let this disk count.
  [[nodiscard]] bool needs_word() const { return needs_word_ && !holds_word(); }
  [[nodiscard]] const VoterList& list() const { return list_; }
  /// What it is doing or waiting for; empty when all is well.
  [[nodiscard]] const std::string& detail() const { return detail_; }
  /// Going round from this one.
  [[nodiscard]] const std::vector<Coordinator>& others() const { return others_; }

 private:
  enum class Stage : std::uint8_t {
    kInspect,
    kPresentSeal,
    kWait,
    kMakeRoom,
    kLaunch,
    kLearn,
    kVote,
    kResume
  };

  /// What this coordinator keeps as another's witness.
  struct Witnessed {
    std::uint64_t reading = 0;
    Token token{};
    bool vouches = false;
  };

  /// A seal of this disk whose witness may still honour it.
  struct LiveSeal {
    Coordinator witness = 0;
    Time expired_by;
    std::chrono::milliseconds left{};
    bool holds_word = false;  ///< The operator has vouched meanwhile.
  };

  /// What this member has seen of a learner, and as a lone voter has tried about it.
  struct Sponsorship {
    std::optional<MemberId> learner;
    std::optional<Coordinator> coordinator;
    bool maybe_promoted = false;
    bool maybe_removed = false;
    Time first_seen;  ///< By `quorum_now`.
    Time seen_joining;
  };

  // restart_waiting.cpp
  Action wait(const Observation& seen);
  void outlast_seal(const Observation& seen);
  [[nodiscard]] bool holds_word() const { return live_seal_ && live_seal_->holds_word; }
  Action resume_with_proof(std::string_view proof);
  void note_generations(const Peers& peers);
  [[nodiscard]] Generation newest_generation(const Peers& peers) const;
  bool may_join(const Probe& probe);
  Action hold_back(const Observation& seen);
  Action begin_to_join(const Observation& seen);
  void choose_via(const Observation& seen);
  Action agree_on_cold_restart(const Observation& seen);
  Action propose_cold_restart(const std::vector<PeerState>& disks, Ancestry passed, const Observation& seen);
  Action record(Coordinator proposer, const Ancestry& ancestry);
  [[nodiscard]] bool is_vouched_for(const Peers& peers) const;
  [[nodiscard]] bool is_outdated() const;

  // restart_joining.cpp
  Action make_room(const Observation& seen);
  Action leave(const ListedMember& former, const Observation& seen);
  Action await_learner(const ListedMember& learner, const Observation& seen);
  Action retire(const Observation& seen);
  Action launch(const Observation& seen);
  Action learn(const Observation& seen);
  Action gather_voters(const Observation& seen);
  Action sponsor(const ListedMember& learner, const Observation& seen);
  bool must_go(const ListedMember& learner, const Observation& seen);
  Action keep_a_seat(Coordinator via, const Observation& seen);
  Action doom(std::optional<MemberId> member, Coordinator via, const Probe& probe);
  [[nodiscard]] const ListedMember* find_doomed(const Probe& probe) const;
  [[nodiscard]] const ListedMember* find_removed(const Members& members) const;
  void note_voters(const Members& members, const Doomed& doomed);
  void put_off_joining(Time now);

  // restart.cpp
  [[nodiscard]] PeerState full_state() const;
  void take_disk(const ActionResult& result, Time now);
  Action vote(const Observation& seen);
  Action vote_without_quorum(const Observation& seen);
  bool stops_for_word(const Observation& seen);
  Action restart_if_wanted(const Observation& seen);
  Action resume(std::string why);
  Action stop(std::string why);
  void fail(std::string why);
  void start_waiting();
  void start_voting(Time may_be_mute_from);
  void enter(Stage stage, Phase phase);
  [[nodiscard]] bool is_any_joining(const Peers& peers, std::optional<Coordinator> except = {}) const;
  [[nodiscard]] bool may_be_mute(Time now) const;
  /// How many of the other coordinators have answered, and so that `holds`.
  [[nodiscard]] std::size_t count(const Peers& peers, const auto& holds) const {
    return static_cast<std::size_t>(std::ranges::count_if(
        others_, [&](Coordinator peer) { return peers[peer] && std::invoke(holds, *peers[peer]); }));
  }

  Coordinator self_;
  VoterList list_;
  std::vector<Coordinator> others_;
  std::mt19937_64 random_;
  std::uint64_t reading_;
  Stage stage_ = Stage::kInspect;
  PeerState state_;
  Ancestry ancestry_;  // As in PeerState.
  bool serving_ = false;
  std::string detail_;
  std::chrono::milliseconds delay_{};
  std::chrono::milliseconds failure_delay_{};
  std::map<Coordinator, Witnessed> witnessed_;
  std::map<Coordinator, Witnessed> inherited_;  // From the mark. A reading of zero has yet to be presented.
  std::set<Coordinator> voters_;                // The others that vote, as far as this member knows.
  std::size_t standing_ = 0;                    // The listed voters that are not doomed, as last seen.
  bool has_listed_members_ = false;
  bool needs_word_ = false;
  // This coordinator has agreed to no later restart, whatever has become of its disk. Empty until it knows.
  std::optional<Generation> agreed_through_;
  std::optional<Generation> newest_heard_;  // In the last round in which every other coordinator answered.
  std::set<std::uint64_t> own_proposals_;   // Their names.

  // While it waits.
  DiskSummary disk_;
  std::optional<LiveSeal> live_seal_;
  bool resumes_on_word_ = true;        // False once it has stopped in spite of a word.
  std::vector<std::uint64_t> spells_;  // Of the waiting peers, in the last round.
  std::optional<Coordinator> via_;     // The peer that claims a quorum.
  Ancestry ancestry_via_;              // Of that quorum.
  bool is_held_back_ = false;          // That quorum does not serve, and this member may not help it to.
  int joiners_before_ = 0;             // Coordinators with lower ids that may want to join too.
  bool others_are_newer_ = false;      // Each peer that votes has a later release of etcd.
  std::chrono::milliseconds join_delay_{};
  Time join_after_;
  Time gives_way_until_;  // To a peer that is joining, after this member has lost its place as the learner.

  // While it joins.
  bool waited_for_learner_ = false;
  Members joined_;
  MemberId id_{};
  std::uint64_t received_bytes_ = 0;
  Time advanced_at_;         // When it joined, or more of the database came.
  int joins_timed_out_ = 0;  // Since it last served.
  Time quorum_seen_;
  std::optional<Time> lacks_seat_since_;

  // While it votes.
  std::map<Coordinator, std::pair<Token, WitnessTime>> tokens_;
  Coordinator last_heard_ = 0;
  Sponsorship sponsorship_;
  int turns_ended_ = 0;      // Of learners that made way for another coordinator, since it last served.
  int silent_learners_ = 0;  // That it has removed since then.
  std::optional<Time> mute_from_;
  std::optional<Time> stuck_since_;
  std::optional<Time> answered_at_;
  std::optional<Time> no_quorum_since_;
  std::map<Coordinator, std::optional<Time>> away_since_;  // The peer has not been heard to vote.
  std::map<Coordinator, std::optional<Time>> out_since_;   // Nor to have a quorum.
  std::optional<Time> word_heard_since_;  // While a majority is whole, and yet has no quorum.
  bool has_counted_ = false;              // It has seen enough voters, and nobody has doomed one since.
  Time looked_at_;
  Time shrink_after_;
  int failed_runs_ = 0;  // Since it last served.
  bool has_served_ = false;
  bool could_serve_ = false;  // In the last round without a quorum.
  bool tidied_ = false;
};

}  // namespace gracetree::cluster::etcd
