// The values that pass between a cluster and its users.
#pragma once

#include <array>
#include <chrono>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gracetree/feature_level.hpp"

namespace gracetree::cluster {

/// A record's place in the log, from 1. Membership and other control records take positions too.
enum class Position : std::uint64_t {};
/// Numbers the domains that a host has had: a reboot gives it a new one. Each reader belongs to one
/// incarnation.
enum class Incarnation : std::uint64_t {};
/// Names a cluster-wide handler. Zero is no handler.
enum class HandlerKind : std::uint32_t {};

/// Identifies the handler call of one record, for ever. A destination stores to_string(ticket) to recognise a
/// repeat.
///
/// Tickets have no order and are not positions, because a log that is restored from an older copy uses its
/// positions again.
class HandlerTicket {
 public:
  HandlerTicket() = default;
  /// For the agent and for tests. `history` is a hash of the log through the record, which covers a random
  /// number from each root. It is zero for a record that release 0.5.0 or an earlier one logged.
  HandlerTicket(Position position, std::uint64_t history) : position_(position), history_(history) {}

  friend bool operator==(const HandlerTicket&, const HandlerTicket&) = default;
  friend std::string to_string(const HandlerTicket& ticket);

 private:
  Position position_{};
  std::uint64_t history_ = 0;
};

/// "POSITION-HISTORY", in decimal and hexadecimal, or "POSITION" if the history is zero.
std::string to_string(const HandlerTicket& ticket);

/// The most that one submission may carry, update and handler payload together.
inline constexpr std::size_t kMaxRecordBytes = 8 << 20;

struct Submission {
  /// Given to Replica::apply on every member.
  std::string_view update;
  /// How many bytes each replica will retire by applying it. Counted against the cap until they are freed.
  std::uint32_t retired_bytes = 0;
  /// Run with `payload` on one live host, once no reader anywhere can hold what the update replaced.
  HandlerKind handler{};
  std::string_view payload;
  /// How many changes the update holds, if each takes a replica about as long as a small record. Flow control
  /// counts them.
  std::uint16_t steps = 0;
  /// Lets the update use the last sixteenth of the cap on retired bytes and of the log, which others may not.
  bool emergency = false;
  /// The level from which every replica knows this kind of update. Until the writer's host has applied that
  /// level, the submission is refused with kNeedsUpgrade.
  FeatureLevel needs = FeatureLevel::k0_7;
};

/// How a replica judged a record. Every replica reaches the same verdict.
struct Verdict {
  /// The cause of a rollback that another load overtook. Applications do not return it.
  static constexpr std::uint32_t kOvertaken = 0xFFFF'FFFF;

  /// Zero if the record took effect. Otherwise the application's number for the condition that failed.
  std::uint32_t cause = 0;
  /// The application's own, such as the revision of its data.
  std::uint64_t value = 0;

  /// Whether every condition held.
  [[nodiscard]] bool took_effect() const { return cause == 0; }
  friend bool operator==(const Verdict&, const Verdict&) = default;
};

enum class Outcome : std::uint8_t {
  kOk,  ///< The record is in the log, and has taken effect on this host's replica.
  // Refusals: the record is not in the log, and never will be.
  kRetiredLimit,  ///< Too many bytes wait to be freed; Client::status says who holds them.
  kStoreFull,     ///< The log is at its limit, and cannot be trimmed yet.
  kNoQuorum,      ///< No root can be reached, or it cannot commit.
  kBusy,          ///< Too many requests are waiting.
  kTooLarge,      ///< Over kMaxRecordBytes.
  kNotMember,     ///< This host has left or has been fenced.
  /// Contact was lost after the record was sent, or its verdict is forgotten. It took effect once or not at
  /// all.
  kUnknown,
  /// The record is in the log, but failed its conditions there. It had no effect, and its handler never runs.
  kRejected,
  // More refusals.
  kNoHandler,     ///< No member runs the handler that the submission names.
  kLogLost,       ///< The cluster has lost records that this Client knew of. The Client is of no more use.
  kNeedsUpgrade,  ///< The cluster's feature level is below Submission::needs.
};

/// A sentence for an operator.
std::string_view describe(Outcome outcome);

/// The one answer to a request. True only for kOk.
struct Receipt {
  Outcome outcome = Outcome::kOk;
  Position position{};  ///< Zero unless the record is known to be in the log.
  Verdict verdict{};    ///< For kOk and kRejected: how the replicas judged the record.

  explicit operator bool() const { return outcome == Outcome::kOk; }
};

/// How far the log has come, as one member knows it. freed <= in_force <= accepted.
struct Progress {
  Position accepted{};  ///< Committed on a majority of the coordinators' disks.
  Position applied{};   ///< Applied to this member's replica.
  Position in_force{};  ///< Its records are applied everywhere, with every earlier reader gone.
  Position freed{};     ///< What these records replaced has been released on this member.
  Position healthy{};   ///< See Client::wait_healthy(). It is at least `in_force`.

  friend bool operator==(const Progress&, const Progress&) = default;
};

struct Report {
  /// The root's own: "silent-host", "slow-host", "slow-disk", "breach" (a fenced incarnation came back),
  /// "log-lost", "duplicate-host". Or a host's: "stall", "nesting", "crash", "handler-failed",
  /// "replica-failed", "replica-stuck", "segment-removed". Or a coordinator's, which goes only to its own
  /// Events: "rollback-lost".
  std::string kind;
  std::string host;
  /// The processor at fault, as registered; for "silent-host" and "breach", the host.
  std::string name;
  std::string detail;
};

/// What ends a leave. Client::join() ends either kind.
enum class LeaveUntil : std::uint8_t { kJoin, kBoot };

struct HostStatus {
  std::string name;
  Incarnation incarnation{};
  bool silent = false;
  std::string parent;    ///< The host above it when all is well; empty directly under the root.
  Position passed{};     ///< It has no reader from before this. A lower bound, shared by a whole subtree.
  std::uint32_t id = 0;  ///< Its MemberId.
  std::string site;
  bool behind = false;  ///< The root has named it as silent, stalled or over 1 s behind.
  bool slow = false;    ///< It has been reported as "slow-host", and has not kept up since.
};

/// A host that has not passed the oldest unfinished position.
struct Holder {
  std::string host;
  bool silent = false;
  std::vector<std::string> processors;  ///< Those that hold the host's own grace period.
};

/// The cluster-wide handlers of one kind that one host has yet to run.
struct HandlerBacklog {
  HandlerKind kind{};
  std::string host;  ///< Empty if no member runs the kind.
  std::uint64_t count = 0;
  Position oldest{}, newest{};  ///< Of their records.
};

/// Sums over the hosts that answered.
struct ProcessorCounts {
  std::uint64_t hosts = 0, busy = 0, idle = 0, offline = 0;
};

struct Traffic {
  std::uint64_t messages_sent = 0, messages_received = 0, bytes_sent = 0, bytes_received = 0;
  std::uint64_t refused_peers = 0;  ///< Connections dropped for a bad certificate, greeting or frame.
};

/// Bucket i counts times from 2^(i-1) up to 2^i nanoseconds.
using LatencyBuckets = std::array<std::uint64_t, 40>;

/// The longest that each of a member's own stages has taken in the last second or two, or is taking now.
struct HostTimes {
  std::chrono::microseconds queue{};  ///< A client's request waits for room, before the agent sends it.
  std::chrono::microseconds apply{};  ///< From a batch's arrival until the replica has applied it.
  std::chrono::microseconds grace{};  ///< From then until this host's earlier readers have gone.
};

/// The same for the root's stages.
struct RootTimes {
  std::chrono::microseconds queue{};   ///< A record waits at the root for a batch.
  std::chrono::microseconds commit{};  ///< The coordinators flush the batch.
  std::chrono::microseconds wave{};    ///< From then until every host has applied and passed it.
  std::chrono::microseconds apply{};   ///< Within the wave: the slowest host's HostTimes::apply,
  std::chrono::microseconds grace{};   ///< and its HostTimes::grace.
};

/// What one member knows without asking another.
struct NodeStatus {
  std::string name;
  /// "catching-up", "joined", "leaving", "left" or "fenced"; for a coordinator "learner", "starting",
  /// "standby", "root". Any agent is "stopping" once it has been told to end, as while a root hands over.
  std::string state;
  std::string detail;  ///< What it is waiting for, if anything.
  Incarnation incarnation{};
  Progress progress;
  Traffic traffic;
  std::uint64_t batches = 0;      ///< Applied by this process.
  std::uint64_t store_bytes = 0;  ///< Coordinators: the size of the log's database.
  int etcd_pid = 0;
  std::uint64_t refused = 0;             ///< Its clients' requests that this process has refused.
  std::int64_t certificate_expires = 0;  ///< In seconds since 1970.
  std::uint64_t failed_handshakes = 0;
  HostTimes times;
  /// Its clients' records, by the time from their arrival at this agent until it released what they replaced.
  LatencyBuckets retire_to_free{};
  /// When its newest checkpoint was written, in seconds since 1970. Zero if it has none.
  std::int64_t checkpoint_written = 0;
  /// The domain's name has been removed, so new readers cannot find this replica.
  bool segment_removed = false;
  /// Coordinators: this disk has flushed the log, and every file that is needed to rebuild the replica and to
  /// roll back the last load. It may be false for a moment after a start or a load.
  bool holds_data = false;
  std::string disk_lacks;  ///< Otherwise what is missing, for people.
  /// Coordinators: how far back the history on this disk goes, in milliseconds since 1970, or zero.
  std::uint64_t history_since_ms = 0;
  std::uint64_t history_bytes = 0;
  std::string history_problem;  ///< Why it is shorter than Config::history_bytes allows, for people.
  /// Coordinators: its etcd reaches no majority, so it could not take over.
  bool lacks_quorum = false;
  /// Coordinators: it votes again only once an absent one returns, or after `gracetree coordinators vouch`.
  bool needs_vouch = false;
  /// Coordinators: once this one has all of the data and is ready to vote, the version of the list of
  /// coordinators for which that holds. Negative until then.
  std::int64_t proven_for = -1;

  /// Whether a coordinator leads, and whether a host's processors may read.
  [[nodiscard]] bool is_root() const { return state == "root"; }
  [[nodiscard]] bool joined() const { return state == "joined"; }
};

/// The most silent hosts that Client::summary names.
inline constexpr std::size_t kHostsInSummary = 64;

struct Status {
  NodeStatus local;
  /// Empty when no root answers, as are the fields below.
  std::optional<NodeStatus> root;
  std::uint64_t epoch = 0;
  std::uint64_t retired_bytes = 0;
  std::vector<HostStatus> hosts;  ///< Every incarnation that has joined and has not left or been fenced.
  std::vector<Holder> holders;
  std::vector<Report> reports;  ///< The most recent, oldest first.
  /// How long the oldest record that is not in force has waited under this root; 0 if there is none.
  std::chrono::microseconds held_for{};
  /// Under this root, records by the time from their commit until they were in force.
  LatencyBuckets latency_buckets{};
  RootTimes times;
  RootTimes mean_times;  ///< Of the same seconds.
  /// The host that most often passed last in that time, or that a wave has been waiting for.
  std::string last_host;
  /// Standby coordinators that have not answered the root lately.
  std::vector<std::string> silent_coordinators;
  /// The hosts and coordinators, by name and incarnation, whose replicas hold changes that the log has lost.
  /// While there is one, writers are refused. It outlasts a change of root, and that member's agent.
  std::vector<HostStatus> log_lost;
  /// By kind, every report that the root's process has made, also those that `reports` no longer has.
  std::map<std::string, std::uint64_t> report_counts;
  /// How many `hosts` there are, and how many of those are silent or behind, even in a summary.
  std::uint64_t host_count = 0, silent_count = 0, behind_count = 0;
  /// Most hosts have passed this position, including every host that is not HostStatus::behind.
  Position healthy_through{};
  /// The cluster's settings, spelled as in the cluster file, and how many times they have been set.
  std::map<std::string, std::string> settings;
  std::uint64_t settings_version = 0;
  FeatureLevel feature_level{};
};

/// Such as "0.8".
std::string to_string(FeatureLevel level);

struct MemberRelease {
  std::string name;
  std::string release;  ///< Such as "0.8.0". Empty if the member does not answer, as is the next.
  std::string level;    ///< The feature level that it has applied.
};

struct UpgradeStatus {
  std::string level;  ///< The cluster's feature level.
  bool finished =
      false;           ///< That is the newest level, and every member has just said that it has applied it.
  std::string advice;  ///< Otherwise what stands in the way, and what to do, for people.
  /// The coordinators, and then each incarnation of a host that has joined and has not left or been fenced.
  std::vector<MemberRelease> members;
};

struct ListedHost {
  std::string name;
  std::string address;
  std::uint16_t port = 0;
  std::string site;
  /// "joined", or as in HostStatus "behind", "slow" or "silent". A host that is no member is "new" if it has
  /// never joined, and "left" if it has left or been fenced.
  std::string state;
  std::string release;  ///< Empty if it is no member, or does not answer.
  /// As Staleness::get() there. Release 0.7.0 does not say.
  std::optional<std::chrono::microseconds> staleness;
  /// The application keeps these, so Client::list_hosts() leaves them empty; see classifier::host_labels().
  std::map<std::string, std::string> labels{};
};

/// One line of `gracetree coordinators list`.
struct CoordinatorInfo {
  std::string name;
  std::string address;
  std::uint16_t port = 0;
  std::string site;
  std::string state;   ///< As in NodeStatus, or "silent".
  bool votes = false;  ///< It counts towards the majority, and has joined etcd unless it is silent.
  std::string detail;  ///< What it waits for, if anything.
};

}  // namespace gracetree::cluster
