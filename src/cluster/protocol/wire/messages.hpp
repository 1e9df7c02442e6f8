// Everything that hosts and coordinators say to each other. See docs/internals/cluster-protocol.md.
#pragma once

#include "cluster/protocol/log/batch.hpp"
#include "cluster/protocol/member_set.hpp"

namespace gracetree::protocol {

/// Chosen by a child each time it loses its parent, so that late messages of an old link are ignored.
using Link = Number<struct LinkTag>;

/// Hops to the root, or kUnrooted.
using Depth = std::uint8_t;
inline constexpr Depth kUnrooted = 255;

inline constexpr std::size_t kMaxFindings = 4096;
inline constexpr std::size_t kMaxClaimsAhead = 8;

/// "Each member in `cover` has applied the log through `passed` and seen a local grace period since, or
/// cannot read until it has." Once true it stays true, so a late, repeated or re-routed claim does no harm.
struct Claim {
  Position passed;
  MemberSet cover;
  MemberBit slowest = 0;
  Time made_at;  ///< When the machine that holds it saw `passed` rise. It breaks ties for `slowest`, and is
                 ///< not sent.

  void merge(const Claim& other);
  friend bool operator==(const Claim& a, const Claim& b) {
    return a.passed == b.passed && a.cover == b.cover;
  }
  static void fields(auto& self, auto& visit) { visit(self.passed, self.cover, self.slowest); }
};

/// How the replicas of a subtree keep up. It decides only the pace.
struct Progress {
  std::optional<std::uint64_t> applied;  ///< The offset that every member has reached that is not stuck.
  std::uint64_t applying_us = 0;  ///< The longest that one lately took from receiving a batch to applying it,
  std::uint64_t grace_us = 0;     ///< and from then to passing it.
  std::optional<std::uint64_t> pace;  ///< As `applied`, without the members that LagMeter leaves out.
  MemberBit pacesetter = 0;           ///< The member whose replica or link accounts for most of that lag.
  std::uint32_t strained = 0;         ///< Members whose replicas have lately been busy most of the time.
  std::optional<std::uint64_t> lead;  ///< The most that any member has applied.
  std::uint64_t way_us = 0;           ///< The longest round trip to a member, as far as distance makes it so.

  void merge(const Progress& other);
  [[nodiscard]] Duration way() const { return Duration(std::min<std::uint64_t>(way_us, 2'000'000)); }
  static void fields(auto& self, auto& visit) {
    visit(self.applied, self.applying_us, self.grace_us, self.pace, self.pacesetter, self.strained, self.lead,
          self.way_us);
  }
};

/// Who lags in a subtree. See LagMeter.
struct Lag {
  std::optional<Claim> healthy;  ///< The subtree's claim without the members that are behind, if it has any.
  MemberSet late;                ///< Members that take over a second to receive a batch, or then to pass it.
  MemberSet lagging;             ///< Named members that have not kept up lately.
  MemberSet trailing;            ///< Members that take over 0.3 s to receive a batch, or then to apply it.
  MemberSet losing;  ///< Members that are behind, and lose ground with a full link or busy replica.

  static void fields(auto& self, auto& visit) {
    visit(self.healthy, self.late, self.lagging, self.trailing, self.losing);
  }
};

/// At `time`, the log had nothing after `head`.
struct Current {
  std::uint64_t time = 0;  ///< In microseconds, on the receiver's clock.
  Position head;

  static void fields(auto& self, auto& visit) { visit(self.time, self.head); }
};

struct Finding {
  Incarnation incarnation;
  Notice notice;

  friend bool operator==(const Finding&, const Finding&) = default;
  static void fields(auto& self, auto& visit) { visit(self.incarnation, self.notice); }
};

// Upwards.

struct Attach {
  std::uint64_t cluster_id = 0;
  Link link;
  std::string name;
  Incarnation incarnation;
  LogPoint have;
  bool wants_ledger = false;
  bool insist = false;  ///< Being redirected did not help.
  std::string application;
  /// `have` is only the end of a cache. If that is of another log, it does not show that the store lost
  /// anything.
  bool cached = false;
  bool admitted = false;   ///< This incarnation has applied its own join, so it may have readers.
  bool hears_you = false;  ///< The machine that it asks has lately answered it.
  bool leaving = false;    ///< It admits no reader, and wants only to hear that it has left.
  std::string site;
  Lineage lineage;  ///< Of the log that this host's disk has joined, if any.
  History history;  ///< That of `have`, if it knows.
  /// If not 0, this host asks the root through a proxy: see proxies.hpp.
  Address asker = 0;
  /// As in ProgressAck. If it is set, batches follow the Welcome without waiting for the first report.
  std::uint64_t window_end = 0;

  [[nodiscard]] bool may_follow(Lineage log) const { return lineage == Lineage{} || lineage == log; }
  static void fields(auto& self, auto& visit) {
    visit(self.cluster_id, self.link, self.name, self.incarnation, self.have, self.wants_ledger, self.insist,
          self.application, self.cached, self.admitted, self.hears_you, self.leaving, self.site, self.lineage,
          self.history, self.asker, self.window_end);
  }
};

/// Also the child's heartbeat. The first one starts the flow of batches.
struct ProgressAck {
  Link link;
  std::uint64_t batches = 0;     ///< How many it has received,
  std::uint64_t offset = 0;      ///< and where they end.
  std::uint64_t window_end = 0;  ///< It takes batches that start before this offset.
  bool resend = false;           ///< The next batch was lost.
  Claim claim;
  Readiness readiness;
  StoredFiles stored_files;  ///< A checkpointer's.
  Progress progress;
  Lag lag;
  std::uint64_t sent_at = 0;  ///< In microseconds, on the child's clock.
  std::vector<Claim> ahead;   ///< Higher claims of fewer members, highest first: see straggler_report.hpp.
  MemberSet mute;             ///< As Children::mute().

  [[nodiscard]] const Claim& healthy_claim() const { return lag.healthy ? *lag.healthy : claim; }
  /// The claim of the members that are on time.
  [[nodiscard]] const Claim& front() const { return ahead.empty() ? healthy_claim() : ahead.front(); }
  static void fields(auto& self, auto& visit) {
    visit(self.link, self.batches, self.offset, self.window_end, self.resend, self.claim, self.readiness,
          self.stored_files, self.progress, self.lag, self.sent_at, self.ahead, self.mute);
  }
};

/// The current notices of a subtree.
struct Findings {
  std::vector<Finding> findings;
  bool partial = false;  ///< There are too many, so each message has other ones.

  friend bool operator==(const Findings&, const Findings&) = default;
  static void fields(auto& self, auto& visit) { visit(self.findings, self.partial); }
  void after_decode() const { require(findings.size() <= kMaxFindings, "too many findings"); }
};

/// Asks the root whether it has a session's records through `sent`. It follows them on their route.
struct Probe {
  Incarnation origin;
  Session session;
  Sequence sent;
  std::uint64_t number = 0;

  static void fields(auto& self, auto& visit) { visit(self.origin, self.session, self.sent, self.number); }
};

/// Relays merge these and keep no copy; the origin repeats each until it shows in the log.
struct Requests {
  std::vector<Run> runs;
  std::vector<Control> controls;
  std::vector<Probe> probes;
  bool direct = false;  ///< From a host that takes itself for a direct writer.

  static void fields(auto& self, auto& visit) { visit(self.runs, self.controls, self.probes, self.direct); }
};

struct Detach {
  Link link;

  static void fields(auto& self, auto& visit) { visit(self.link); }
};

/// This session's agent is about to stop. Relays pass that on to the root: see straggler_watch.hpp.
struct Farewell {
  Incarnation incarnation;
  Session session;

  static void fields(auto& self, auto& visit) { visit(self.incarnation, self.session); }
};

/// Asks a relay for HeadNews each time that its count of batches, plus `phase`, reaches a multiple of
/// `every`. If that is 0, the relay answers once, at once, and then stops. See backups.hpp.
struct HeadRequest {
  std::uint32_t every = 0;
  std::uint32_t phase = 0;

  static void fields(auto& self, auto& visit) { visit(self.every, self.phase); }
};

struct HeadNews {
  LogPoint head;
  /// Nobody asked for it. The sender's child has fallen silent, and this member was somewhere below that
  /// child.
  bool beckons = false;

  static void fields(auto& self, auto& visit) { visit(self.head, self.beckons); }
};

/// The root asks how far the sites are apart: see survey.hpp. A host answers with an Echo, and passes this
/// on.
struct Sounding {
  Address root = 0;
  std::vector<Address> onward;

  static void fields(auto& self, auto& visit) { visit(self.root, self.onward); }
  void after_decode() const {
    require(onward.size() <= Routes::kMostSites, "a sounding goes to too many hosts");
  }
};

struct Echo {
  Address peer = 0;                 ///< Who sent the Sounding,
  std::uint64_t round_trip_us = 0;  ///< and how far away that is.

  static void fields(auto& self, auto& visit) { visit(self.peer, self.round_trip_us); }
};

/// The root's office is vacant: see vacancy_watch.hpp.
struct Vacancy {
  /// Set by the root itself, as it resigns. Otherwise a standby has found that the root's process has gone.
  std::optional<Address> successor;
  std::uint64_t flush_us = 0;  ///< Of the root's disk, if it resigns because that is slow.
  bool store_stopped = false;  ///< It resigns because its own member of the store has stopped.

  static void fields(auto& self, auto& visit) { visit(self.successor, self.flush_us, self.store_stopped); }
};

/// FlushTimes on the wire.
struct Flushes {
  std::uint64_t least_us = 0;
  std::uint64_t most_us = 0;

  static void fields(auto& self, auto& visit) { visit(self.least_us, self.most_us); }
};

/// From the root to each standby, and back.
struct Lead {
  enum class Kind : std::uint8_t {
    kSure,
    kUnsure,  ///< No standby has answered lately. It does not put off a takeover.
    kAnswer,
    kLast = kAnswer,
  };

  Epoch epoch;
  Kind kind = Kind::kSure;
  std::vector<Incarnation>
      seekers;               ///< In an answer: hosts that reach the standby, and keep asking it for a root.
  bool can_succeed = false;  ///< In an answer: the standby would take over if the root asked it to.
  std::optional<Flushes> flushes;  ///< In an answer: of the standby's disk, if that is being measured.
  std::optional<Vacancy> vacancy;  ///< This goes to standbys as a kAnswer, which those of 0.7.0 ignore.

  static void fields(auto& self, auto& visit) {
    visit(self.epoch, self.kind, self.seekers, self.can_succeed, self.flushes, self.vacancy);
  }
};

struct RecallQuestion {
  std::uint64_t nonce = 0;
  std::uint64_t asked_at = 0;  ///< On the asker's clock.

  static void fields(auto& self, auto& visit) { visit(self.nonce, self.asked_at); }
};

struct RecallAnswer {
  RecallQuestion to;
  std::map<Incarnation, std::uint64_t> ages_ms;
  RecallQuestion made;  ///< The answerer's own nonce and clock.

  static void fields(auto& self, auto& visit) { visit(self.to, self.ages_ms, self.made); }
};

/// The root asks a standby when it last knew each member to be alive. The standby answers, and asks in turn.
struct Recall {
  std::optional<RecallQuestion> question;
  std::optional<RecallAnswer> answer;

  static void fields(auto& self, auto& visit) { visit(self.question, self.answer); }
};

// Downwards, as is a batch.

struct Welcome {
  Link link;
  Depth depth = 0;
  Position head;
  std::optional<Blob> ledger;
  Address proxy = 0;  ///< If not 0, the link is a Tunnel through this host.

  static void fields(auto& self, auto& visit) {
    visit(self.link, self.depth, self.head, self.ledger, self.proxy);
  }
};

enum class Reason : std::uint8_t {
  kBusy,
  kNotRoot,         ///< If it knows of no root either, `start` is its checkpoint.
  kRedirect,        ///< Ask `redirect`.
  kNotCached,       ///< A relay no longer has the batches that the child needs.
  kNeedCheckpoint,  ///< The log now starts after `start`.
  kLogBehind,       ///< The log ends before what the child has applied.
  kLogDiffers,      ///< With a `start`, the child is no member, and its departure may have been forgotten.
  kOtherCluster,
  kLeft,
  kFenced,
  kOtherApplication,  ///< The log is for `application`.
  kNameTaken,         ///< A member with this name still answers.
  kOtherLineage,      ///< The child has joined another log, so this one was begun on empty disks.
  kLast = kOtherLineage,
};

struct Refuse {
  Link link;
  Reason reason = Reason::kBusy;
  Position have;  ///< From the Attach: what is said about a log that has grown since no longer holds.
  Address redirect = 0;
  LogPoint start;
  /// Other members with the child's name, so that it can release them without waiting to catch up.
  std::vector<Identity> namesakes;
  std::optional<CheckpointFile> checkpoint;  ///< With kNeedCheckpoint: the newest logged one.
  std::string application;
  /// With kNeedCheckpoint: the child is a member, and the log was trimmed past it while it was behind. Or
  /// `have` is the end of a cache that the log is known to extend.
  bool overtaken = false;
  /// From a coordinator: the least time between a guest's requests to any of them.
  std::uint64_t rest_us = 0;
  /// With kFenced: the log does not hold the breach yet, so the next root might not know of it.
  bool uncommitted = false;
  Address asker = 0;  ///< From the Attach.

  static void fields(auto& self, auto& visit) {
    visit(self.link, self.reason, self.have, self.redirect, self.start, self.namesakes, self.checkpoint,
          self.application, self.overtaken, self.rest_us, self.uncommitted, self.asker);
  }
};

struct Heartbeat {
  Link link;
  Depth depth = 0;
  std::uint64_t sent = 0;  ///< Batches that the child should have.
  Position head;
  std::optional<Current> current;
  bool log_lost = false;  ///< The root logs no record: see loss_watch.hpp.
  bool rerouted =
      false;  ///< A relay above has been left behind, perhaps with requests that it was to pass on.

  static void fields(auto& self, auto& visit) {
    visit(self.link, self.depth, self.sent, self.head, self.current, self.log_lost, self.rerouted);
  }
};

struct Dismiss {
  Link link;

  static void fields(auto& self, auto& visit) { visit(self.link); }
};

/// From the root to a member that no claim covers: there is a root, so do not wait for your parent to find
/// it, nor for an earlier root to step down.
struct Invite {
  Epoch epoch;
  /// Only beside release 0.7.0. If there are any, it says instead to go round these relays, which lag.
  std::vector<Address> avoid;

  static void fields(auto& self, auto& visit) { visit(self.epoch, self.avoid); }
};

/// The answer to a Probe.
struct Probed {
  std::uint64_t number = 0;
  std::optional<Sequence> lacks_after;

  static void fields(auto& self, auto& visit) { visit(self.number, self.lacks_after); }
};

/// From the root straight to a host that writes.
struct Grant {
  Epoch epoch;
  Incarnation origin;
  Session session;
  Sequence committed;  ///< That session's records through this are in the log.
  LogPoint complete;   ///< Every member has passed this. The hash keeps it from applying to another log.
  std::uint64_t credit = 0;  ///< As in a batch.
  bool direct = false;       ///< Whether to send records straight to the root.
  std::optional<Probed> probed;
  std::optional<LogPoint> healthy;  ///< As BatchBody::healthy_through,
  Position standings_at;            ///< for a host whose ledger has the standings of this position.
  std::optional<Punctual> punctual;

  static void fields(auto& self, auto& visit) {
    visit(self.epoch, self.origin, self.session, self.committed, self.complete, self.credit, self.direct,
          self.probed, self.healthy, self.standings_at, self.punctual);
  }
};

/// A frame between the root and a child that it cannot reach. A proxy passes it to the other of the two.
struct Tunnel {
  Address root = 0;
  Address child = 0;
  Blob frame;

  static void fields(auto& self, auto& visit) { visit(self.root, self.child, self.frame); }
};

/// The order is part of the format. A Coordinator takes those before Welcome, and Recall, Tunnel,
/// Farewell and Echo.
using Message =
    std::variant<Attach, ProgressAck, Findings, Requests, Detach, Lead, Welcome, Refuse, Heartbeat, Dismiss,
                 BatchBody, Invite, Grant, Recall, Tunnel, Farewell, HeadRequest, HeadNews, Sounding, Echo>;

Frame to_frame(const Message& message);
/// Throws Malformed.
Message from_frame(std::string_view frame);
/// The same, but its runs keep the frame in place of a copy of their records.
Message from_frame(const Frame& frame);
/// Whether a later release has added this kind of message. A member ignores those.
bool is_of_unknown_kind(std::string_view frame);

std::shared_ptr<const Batch> encode_batch(BatchBody body);
/// Throws Malformed.
std::shared_ptr<const Batch> open_batch(const Frame& frame);

}  // namespace gracetree::protocol
