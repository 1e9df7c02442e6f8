// One grace period across many hosts. See docs/reference/cluster-api.md.
//
// Each member runs one Agent over its own replica of the application's data. Writers submit records through a
// Client. Every replica applies them in log order, and frees what they replaced only once no reader on any
// host can hold it.
//
//   Agent agent(config, config.index_of("host0"), domain, replica);   // `replica` is the application's
//   agent.run();                                                      // until another thread calls stop()
//
// Limits: 16,384 members, of which at most five are coordinators, and records of 8 MiB.
// Costs: every host holds a replica, and a coordinator holds as much of one as its verdicts need. Unless
// `reclaim` is `host`, a host that is silent holds up the frees of all, until it comes back or is fenced.
#pragma once

#include <concepts>
#include <functional>
#include <iosfwd>
#include <map>
#include <memory>
#include <span>
#include <stop_token>

#include "gracetree/cluster_client.hpp"
#include "gracetree/cluster_config.hpp"
#include "gracetree/cluster_loader.hpp"
#include "gracetree/cluster_types.hpp"

namespace gracetree {
class Domain;
}

namespace gracetree::cluster {

/// A time by the root's wall clock.
using LogTime = std::chrono::sys_time<std::chrono::milliseconds>;

/// A change too large for a record, which a Loader has submitted as a file.
struct StagedFile {
  LoadId load{};
  /// The size of its contents.
  std::uint64_t bytes = 0;
  /// What the Loader gave with it.
  std::string_view header;
  /// The contents are what Replica::snapshot_part wrote just before the part's last other load that took
  /// effect.
  bool is_rollback = false;
  /// For stage(): whether the switch has become this replica's next record. The load can then no longer be
  /// refused, and release() is not called until stage() returns. Empty means no.
  std::function<bool()> is_next{};
  Part part = 0;
  /// When the root logged the load, which is before any member builds it.
  LogTime time{};
  /// The same as Record::feature_level of the switch.
  FeatureLevel feature_level = kNewestFeatureLevel;
  /// Any thread may call this during stage(), once the contents are of no use. A read that waits for them
  /// then fails soon, which does not abort the load. It may be empty.
  std::function<void()> forgo{};
};

enum class Readiness : std::uint8_t { kReady, kShortOfRoom };

struct Record {
  Position position{};
  /// For the switch to a staged file, its header.
  std::string_view update;
  /// An earlier call with this record threw, or its agent died in it, and may have done any part of it.
  bool interrupted = false;
  /// Set if this record is the switch to a file, for which Replica::stage has returned kReady in this
  /// process.
  const StagedFile* staged = nullptr;
  /// The record was logged by release 0.3.0 or earlier, whose writers were told no verdict.
  bool legacy = false;
  /// Set for a legacy record if no host has joined since release 0.4.0, so that the log does not name its
  /// application. If such a record makes no sense, throw: the log is probably another program's, and this
  /// host must not join and claim it.
  bool unnamed_log = false;
  /// The record comes from this host's cache, whose history the cluster has yet to confirm, and no processor
  /// is reading. If that history was lost, the log may not reach `position` for a long time.
  bool unconfirmed = false;
  /// The root's wall clock when it logged the record. It may go back. Zero if release 0.5.0 or an earlier one
  /// logged the record, as is `origin`.
  LogTime time{};
  /// The host that the record was submitted through.
  MemberIndex origin = 0;
  /// How far frees could run when the record was logged. It is the same on every member, so a verdict may
  /// depend on it.
  Position reclaimed{};
  /// The cluster's level at this place in the log. It is the same on every member, and never falls. Below the
  /// newest level, other members may run an earlier release, whose verdicts and snapshots this one must
  /// match.
  FeatureLevel feature_level = kNewestFeatureLevel;

  /// Use this as Disposal::gate for the blocks that the record unlinks. No processor can be reading while an
  /// unconfirmed record is applied, so its gate is the lowest, which any release() opens.
  [[nodiscard]] Position gate() const { return unconfirmed ? Position{1} : position; }
};

/// A record that the root's own replica wants logged. The fields are as in Submission.
struct Proposal {
  std::string update;
  std::uint32_t retired_bytes = 0;
  std::uint16_t steps = 0;
};

/// Makes proposals for a replica while that replica is busy with the switch to a loaded file. It runs on a
/// thread of its own, beside Replica::snapshot_part and Replica::prepare_switch.
class Lookout {
 public:
  virtual ~Lookout() = default;

  /// Shows a record that waits behind the switch, and so has no verdict yet. They come in log order.
  virtual void foresee(const Record& record) = 0;
  /// As Replica::propose.
  virtual std::optional<Proposal> propose(LogTime now) = 0;
};

/// For data of which a host holds only some parts, while a coordinator holds all. A host gains a part from a
/// checkpoint, beside its other work.
class PartialReplica {
 public:
  struct Gain {
    Position position{};  ///< Of the checkpoint.
    /// Runs the work on the replica's thread, between batches and not before that position, and waits for it.
    /// Throws what the work threw, or Error once `stop` is requested.
    std::function<void(const std::function<void()>& work)> on_replicas_thread;
    /// Call this inside such work, before readers get the part. The part must have had no load since the
    /// checkpoint.
    std::function<void(Part)> note_gained;
    std::stop_token stop;
  };

  virtual ~PartialReplica() = default;

  /// Whether hosts may need only parts of a snapshot. Their streams can then seek, and fetch only what is
  /// read. This call and the next run beside the others, and must be quick.
  [[nodiscard]] virtual bool is_divided() const = 0;
  [[nodiscard]] virtual bool holds_all() const = 0;
  /// Called after each batch. If parts are lacking, starts to keep their records and returns true.
  virtual bool begin_gaining() = 0;
  /// Called after begin_gaining(), on a thread of its own, with a snapshot from that moment or later. It may
  /// throw.
  virtual void gain(std::istream& snapshot, const Gain& gain) = 0;
  /// Called after gain(), or instead of it. It drops whatever is unfinished.
  virtual void end_gaining() = 0;
};

/// The application's copy of the data, kept in the member's domain so that it outlives the agent.
///
/// One thread makes every call but stage(), proposal_due() and tallies(). If a call throws, the agent reports
/// "replica-failed" and makes the call again later. Until it succeeds the host applies nothing more, and
/// holds frees unless it leaves.
class Replica {
 public:
  virtual ~Replica() = default;

  /// Names the program whose records these are. A member never applies or restores the data of a cluster that
  /// has another name. Empty matches only empty.
  [[nodiscard]] virtual std::string_view application() const { return {}; }
  /// Whether the domain holds any of this program's data. The log is applied to an empty replica, so a domain
  /// that has data before its first agent is refused.
  [[nodiscard]] virtual bool has_data() const { return false; }

  /// Makes the change deterministically, and retires the blocks that it unlinks with `record.gate()` as their
  /// gate. An update that makes no sense must be ignored, since every replica will meet it. Override either
  /// this or decide().
  virtual void apply(const Record& /*record*/) {
    throw Error("the replica overrides neither apply nor decide");
  }
  /// As apply(), for records with conditions. The verdict goes back to the writer. It must follow from the
  /// log alone, and be the same when the record is interrupted. So a shortage of this member's own is
  /// thrown, never returned.
  virtual Verdict decide(const Record& record) {
    apply(record);
    return {};
  }
  /// Frees the blocks whose gates are at most `through`, as Domain::open_gate() does. A position may be
  /// repeated.
  virtual void release(Position through) = 0;
  /// Writes the state after the last applied record. Called on coordinators only.
  virtual void snapshot(std::ostream& out) = 0;
  /// Lets a checkpoint be written while records are applied. Returns a function that writes what snapshot()
  /// would write now, or none to have snapshot() called. Another thread calls the function at most once, and
  /// drops it before the next freeze(), switch or restore.
  virtual std::function<void(std::ostream&)> freeze() { return {}; }
  /// Replaces the whole state, even a half-restored one, with a snapshot. No processor is reading.
  virtual void restore(std::istream& in) = 0;

  /// Whether release() frees only what no reader on another host can hold. That allows Reclaim::kHost, under
  /// which release() may pass what is in force, and advance_to() may be called.
  [[nodiscard]] virtual bool has_private_blocks() const { return false; }
  /// As restore(), but processors are reading. Builds the snapshot, which is of `position`, beside the live
  /// state, switches to it, and retires the old state with `position` as its gate. If it throws, readers keep
  /// what they had. It may be repeated, with the same position or a later one.
  virtual void advance_to(std::istream& /*in*/, Position /*position*/) {
    throw Error("the replica cannot be replaced under its readers");
  }

  /// These are called before and after each run of apply calls. Go busy and prefetch in the first, and go
  /// idle in the second.
  virtual void begin_batch(std::span<const Record> /*records*/) {}
  virtual void end_batch() {}

  /// Builds whatever makes the switch to this file quick, where no reader sees it. It runs on a thread of its
  /// own, beside the other calls, and should return soon once `stop` is requested.
  ///
  /// One file is staged at a time: its switch or discard() comes before the next file's stage(). The call is
  /// repeated by a new agent, and after a switch that threw. So drop what an earlier call left, unless the
  /// switch to this load has begun. Contents that make no sense are kReady, and are rejected at the switch.
  /// Throwing aborts the load as kShortOfRoom does, and the loader is told the exception's text.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): stop tokens go by value.
  virtual Readiness stage(const StagedFile& /*file*/, std::istream& /*contents*/, std::stop_token /*stop*/) {
    throw Error("the replica takes no files");
  }
  /// After stage() on a coordinator whose replica is smaller than a host's: the memory that a host needs for
  /// the live and the staged data. A load is refused if a host that does not answer has less.
  [[nodiscard]] virtual std::uint64_t staged_bytes_on_a_host() const { return 0; }
  /// Called when the switch is the next record, for work that would get decide() reported as stuck. It may be
  /// repeated.
  virtual void prepare_switch(const StagedFile& /*file*/) {}
  /// Drops what stage() built, if anything. It follows every stage() that has returned or thrown, unless the
  /// switch took effect.
  virtual void discard(LoadId /*load*/) {}

  /// Writes what a rollback of the part loads. Called on coordinators only, just before the switch of a load.
  virtual void snapshot_part(Part /*part*/, std::ostream& out) { snapshot(out); }
  /// False once the part has been deleted for good, so that its last load can be forgotten.
  [[nodiscard]] virtual bool has_part(Part /*part*/) const { return true; }

  /// When propose() next has work, or LogTime::max(). It runs beside the other calls, and must be quick.
  [[nodiscard]] virtual LogTime proposal_due() const { return LogTime::max(); }
  /// Called on the root from that time on, between batches. The record may be lost, or logged after others
  /// that this replica has not seen. So it must carry its conditions, and be proposed again while it is due.
  /// While the root's replica lags, it is also called on another member, with the root's time.
  virtual std::optional<Proposal> propose(LogTime /*now*/) { return std::nullopt; }
  /// Called on coordinators when the switch is the next record. The result is dropped before decide() gets
  /// that record. With none, proposals wait for the switch.
  virtual std::unique_ptr<Lookout> post_lookout(const StagedFile& /*file*/) { return nullptr; }

  /// Null if every member holds all of the data.
  virtual PartialReplica* partial() { return nullptr; }

  /// This host's figures for Client::add_up, in order of key. It runs beside the other calls.
  [[nodiscard]] virtual std::vector<Tally> tallies(std::uint32_t /*subject*/) const { return {}; }
};

/// A cluster-wide handler. It gets the same ticket again if its host was lost while running it, so whatever
/// it acts on must recognise a ticket that it has seen. If it throws, it is tried again later.
///
/// It is made from a function of (HandlerTicket ticket, std::string_view payload), which may also take
/// `bool maybe_ran`. While that is false, no call with this ticket has begun before, on any host.
class Handler {
 public:
  Handler() = default;
  template <std::invocable<HandlerTicket, std::string_view, bool> Function>
  requires(!std::same_as<Function, Handler>) Handler(Function function) : call_(std::move(function)) {}
  template <std::invocable<HandlerTicket, std::string_view> Function>
  requires(!std::invocable<Function, HandlerTicket, std::string_view, bool>) Handler(Function function)
      : call_([function = std::move(function)](HandlerTicket ticket, std::string_view payload, bool) mutable {
          function(ticket, payload);
        }) {}

  void operator()(HandlerTicket ticket, std::string_view payload, bool maybe_ran = true) const {
    call_(ticket, payload, maybe_ran);
  }

 private:
  std::function<void(HandlerTicket, std::string_view, bool)> call_;
};

/// Each is called on one of the agent's threads, and must be quick.
struct Events {
  std::function<void(Position through)> restored;  ///< The replica now holds a checkpoint.
  std::function<void(Position through)> applied;   ///< Before the local grace period starts.
  std::function<void(Position through)> passed;    ///< After it ends, before the host reports it.
  std::function<void(Position through)> freed;     ///< After Replica::release has returned.
  std::function<void(Incarnation)> joined;         ///< This host's processors may read.
  std::function<void(const Report&)> report;       ///< At the root; "breach" also on the fenced host.
};

struct AgentOptions {
  /// Every host must register the same kinds.
  std::map<HandlerKind, Handler> handlers;
  Events events;
  /// For fault drills: while this returns false, nothing passes to or from that member.
  std::function<bool(MemberIndex)> link_up;
  /// The `gracetree` program. A coordinator runs it beside etcd, so that its disk is known to be whole after
  /// this process is killed. It is empty because a library cannot know where that program is; set it on any
  /// coordinator, as `gracetree agent` does. See journal/keeper.md.
  std::filesystem::path gracetree_program;
};

/// Runs one member. On a coordinator it also starts and tends etcd, as a child that dies with this process.
class Agent {
 public:
  /// Takes the member's folder and port, or throws Error. `domain` and `replica` must outlive the agent.
  Agent(const Config& config, MemberIndex member, Domain& domain, Replica& replica,
        AgentOptions options = {});
  ~Agent();
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;

  /// Serves until stop(). Throws if the member cannot go on. Stopping is not leaving: the host falls silent.
  /// An ordinary thread is given a short time slice, so that it gets a busy core sooner.
  void run();
  /// Thread-safe, as is status(). A root first hands over, so run() may take most of a second to return.
  void stop();
  [[nodiscard]] NodeStatus status() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace gracetree::cluster
