// The state machine of one host: a replica of the log, a relay in the tree, and an origin of records.
//
// A coordinator's machine runs one too, beside its Coordinator. That one, a checkpointer, never joins or
// relays: it follows the log and writes the checkpoints.
//
// It has no sockets, clocks or threads. The driver feeds it from one thread, and calls poll() after each
// group of inputs and again by the time that poll() returns. That thread also carries the heartbeats, so slow
// work (a long apply, a checkpoint, a handler) belongs on another.
#pragma once

#include <optional>
#include <string_view>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/log/record.hpp"

namespace gracetree::protocol {

enum class HostState : std::uint8_t {
  kCatchingUp,  ///< Not a member yet, or a restarted agent that has not resumed. A new host must not read.
  kMember,      ///< The replica has applied this session's join: readers may read, writers may submit.
  kLeft,        ///< Final. To join again, start a new Host with a new incarnation.
  kFenced,      ///< Final. The cluster took this incarnation for dead: stop its readers.
};

/// Why a record was refused. A refused record is certain never to reach the log.
enum class Refusal : std::uint8_t {
  kNone,
  kNotMember,
  kUnavailable,  ///< No root: this host is cut off, or the coordinators have no quorum or no disk space.
  kRetiredLimit,
  kLogFull,
  kHandlerLimit,
  kBusy,  ///< Too many of this host's records, or expedited requests, are still waiting.
  kTooLarge,
  kForgotten,  ///< The one exception: a resent record that is too old, or that an earlier incarnation may
               ///< have sent.
};

/// A sentence for an error message.
std::string_view describe(Refusal refusal);

struct Admission {
  Refusal refusal = Refusal::kNone;
  Sequence sequence;  ///< Set if the record now waits to be accepted; a resent one keeps its sequence.
  Position position;  ///< Set instead if it is a resent record that is in the log already.
};

/// A cluster-wide handler that is due, and that this host owns.
struct HandlerCall {
  Position ticket;
  std::uint32_t kind = 0;
  std::string payload;
  bool maybe_ran = false;     ///< An earlier owner died with it: the destination may have seen the ticket.
  std::uint64_t history = 0;  ///< See PendingHandler.
};

/// What the cluster's log says about the history that a host has cached.
enum class CacheVerdict : std::uint8_t {
  kConfirmed,  ///< The log extends it.
  kLastCopy,   ///< The log has lost some of it, and the host stands by it.
  kTooOld,     ///< The log now starts after its end.
  kForeign,    ///< The log is not known to extend it.
};

/// What a Host asks of its process. From inside these calls, the driver may use only Host's "completions".
class HostDriver : public Network {
 public:
  /// Batches come once each, in order. Free through `freed_through()`, apply the records, call
  /// Host::applied, wait for a local grace period that starts after that, and call Host::passed (a
  /// checkpointer need not). Both take `point().position`. Records are in force once `freed_through()`
  /// reaches them. A replica that fails within a batch may pass the records before that one, and free through
  /// them.
  virtual void apply(Delivery batch) = 0;

  /// Every member has passed this position, though no batch that the driver has says so yet: free through
  /// it, and call its records in force. Handlers still wait for the log.
  virtual void complete(Position /*through*/) {}
  /// This host has passed the position, and its blocks are private: free through it. It need not be in force.
  virtual void reclaim(Position /*through*/) {}
  /// The replica has applied records that no grace period follows, under an earlier agent or by a restore.
  /// Wait for a local one, and call Host::passed with the replica's position.
  virtual void pass_applied() {}
  /// The furthest that this domain's replica has ever been told to free. It is ahead of the replica after the
  /// replay of a cache has failed, and no reader is admitted until the replica has passed it again.
  [[nodiscard]] virtual Position released() const { return {}; }

  /// Hold resent records back until kMember: only then is the fate of an earlier session's records known.
  virtual void state_changed(HostState state) = 0;
  /// `count` of this session's records, from `first` on, are committed at `position` and those after it.
  /// Calls come in order, without gaps but for withdrawn(), and before the batch is given to apply().
  virtual void accepted(Sequence first, std::uint32_t count, Position position) = 0;

  /// This session's records that accepted() has not named will never be in the log. They may be submitted
  /// again, as resent ones. Their sequences are not used again.
  virtual void withdrawn() = 0;

  /// Run it, then call Host::handler_done.
  virtual void run_handler(const HandlerCall& call) = 0;

  /// `earlier` is another member with this host's name. Return true only on proof that its readers are gone.
  /// It is asked again from time to time, and at once after Host::proven.
  virtual bool proves_gone(const Identity& earlier) = 0;
  /// If that proof is a reboot, how long this kernel has run. Otherwise zero.
  [[nodiscard]] virtual Duration booted_ago(const Identity& /*earlier*/) const { return {}; }
  /// If nothing tells this machine from a clone, the boot of its kernel: see Remove::root_boot.
  [[nodiscard]] virtual std::string root_boot() const { return {}; }
  /// Whether a no from proves_gone() only meant "not yet". Host::proven follows.
  [[nodiscard]] virtual bool proof_pending() const { return false; }

  /// The log no longer reaches back to this replica. Fetch a coordinator's checkpoint at `at_least` or later,
  /// replace the replica with it, and call Host::restored. A checkpointer also keeps the file and reports it
  /// as written. It is never asked while a batch waits to be applied. It is asked of a member only if blocks
  /// have been reclaimed by host: the driver then moves its readers forward, and calls Host::passed after
  /// that.
  virtual void fetch_checkpoint(Position at_least) = 0;
  /// Rebuild the replica from the cache, through HostStart::cached, and call Host::restored. Until
  /// cache_judged() says kConfirmed or kLastCopy, free nothing and report no success. After any other
  /// verdict, fail.
  virtual void replay_cache() {}
  /// At most once, after replay_cache().
  virtual void cache_judged(CacheVerdict /*verdict*/) {}

  /// A host makes and changes its ledger only through these two, so a driver of many hosts may share ledgers.
  virtual std::shared_ptr<Ledger> open_ledger(std::string_view bytes);
  virtual void advance_ledger(std::shared_ptr<Ledger>& ledger, const Batch& batch) { ledger->apply(batch); }

  /// For the operator's log: a malformed frame, or a log that is behind or differs from this replica's.
  virtual void warn(std::string_view text) = 0;
};

struct HostStart {
  Identity identity;  ///< A coordinator's address makes it a checkpointer, which stays kCatchingUp.
  /// The last batch that the replica holds whole: from the surviving domain, from a checkpoint, or none.
  LogPoint applied;
  /// An earlier agent stopped inside a restore, so only a checkpoint can make the replica whole.
  bool half_restored = false;
  /// An earlier session of this incarnation was a member, so readers may be reading.
  bool admitted = false;
  /// For a replica that holds no batch: how far the host's disk could bring it.
  LogPoint cached;
  /// Of the log that this host joined before. It follows no other, and keeps its cache meanwhile.
  Lineage lineage;
  /// A cache that the log does not extend may be the last copy of changes that the log has lost. If set, the
  /// replica is restored from it all the same, and then refuses the log as any other would.
  bool stands_by_cache = false;
  /// Of the batch at which the host starts to follow the log, or of a later one. None if that is not known.
  History history{};
};

struct HostStatus {
  HostState state = HostState::kCatchingUp;
  std::optional<Address> parent;
  bool rooted = false;  ///< The chain of parents reaches a root.
  std::vector<Address> children;
  Position received, applied, passed, freed_through;
  std::uint64_t retired_bytes = 0;
  std::uint64_t pending_bytes = 0;
  bool drained = true;             ///< Its records are all accepted, or the root holds the rest at a cap.
  std::uint64_t cached_bytes = 0;  ///< Log that is kept for children.
  std::size_t members = 0;
  std::string problem;  ///< Why it cannot follow the log, if it cannot.
  bool fatal = false;   ///< That will not change: the log is for another application.
  /// Checkpointers only: its checkpoint is not yet known to reach the start of the log. False for one that
  /// refuses the log, which no wait would cure.
  bool awaits_checkpoint = false;
  bool announcing = false;  ///< It is fenced, and is still trying to tell a root that it was running.
  bool log_lost = false;    ///< The root logs no record: see loss_watch.hpp.
  bool applying = false;    ///< The driver has a batch that it has yet to apply.
  bool strained = false;    ///< That has lately been so most of the time.
};

class Host {
 public:
  /// Throws std::invalid_argument if the configuration or identity breaks a limit.
  static std::unique_ptr<Host> create(const Config& config, const HostStart& start, HostDriver& driver,
                                      Time now);
  virtual ~Host() = default;

  /// Returns false, having changed nothing, if the frame is malformed.
  virtual bool receive(const Address& from, const Frame& frame, Time now) = 0;
  /// Part of a frame has come from `peer`. On a slow link its heartbeats wait behind that frame, so this
  /// stands for them.
  virtual void arriving(const Address& peer, Time now) = 0;
  /// An optional hint that saves a timeout: the connection to `peer` was closed or refused.
  virtual void unreachable(const Address& peer, Time now) = 0;
  /// Does all work that is due, and returns when to call it next.
  virtual Time poll(Time now) = 0;

  /// False while a record would be refused only because too many are waiting.
  [[nodiscard]] virtual bool has_room(Time now) const = 0;
  /// Whether a record of over kLargeRunBytes is on its way to the log, and submit() is open to more.
  [[nodiscard]] virtual bool sends_large_run(Time now) const = 0;
  /// What submit() would answer to a resent record without taking it. Nothing if it is sure to be new.
  [[nodiscard]] virtual std::optional<Admission> recall(const Record& record) const = 0;
  /// Copies the record. Unless refused, it is retried until it is accepted, once and in submission order.
  virtual Admission submit(const Record& record, Time now) = 0;
  /// A cluster-wide grace period, complete when the position at which its sequence is
  /// accepted is in force. Calls may share a sequence.
  virtual Admission synchronize(bool expedited, Time now) = 0;
  /// The local tracker's current findings; replaces the last list. Keep a past event in it for a few seconds.
  virtual void set_notices(std::vector<Notice> notices) = 0;
  /// Before a leave: takes no more records, and starts no more handlers once the last record is accepted.
  virtual void set_draining(bool draining) = 0;
  /// Call only when no local reader can read again. The state becomes kLeft once it is HostStatus::drained,
  /// and earlier incarnations of this host are gone.
  virtual void leave() = 0;
  /// The agent is about to stop, and the host stays a member. Sends its children to other relays, and tells
  /// the root not to hold healthy waits for it. After this the host does nothing more.
  virtual void hand_over(Time now) = 0;
  [[nodiscard]] virtual HostStatus status() const = 0;
  /// Whether batches have long been waiting while this host's own readers stand still.
  [[nodiscard]] virtual bool is_held(Time now) const = 0;
  /// This host has passed the position, as have most, and all that its ledger does not name as behind.
  [[nodiscard]] virtual Position healthy_through() const = 0;
  /// This host has passed the position, as have most, and all but left_out(). It is none unless it is beyond
  /// healthy_through().
  [[nodiscard]] virtual Position punctual_through() const = 0;
  /// The pointers last as long as ledger().
  [[nodiscard]] virtual std::vector<const Member*> left_out() const = 0;
  /// The replica has applied all that was accepted by this time, if there is one.
  [[nodiscard]] virtual std::optional<Time> current_at() const = 0;
  /// Null until a parent has sent one. It may be ahead of the replica, and lasts until the next other call.
  [[nodiscard]] virtual const Ledger* ledger() const = 0;
  /// Sends a control towards the root, once. The caller repeats it until the ledger shows it.
  virtual void request(Control control) = 0;

  /// This machine's part in the staged load; `ready` is 0 or 1. Replaces the last.
  virtual void set_readiness(Readiness readiness) = 0;
  /// Checkpointers only. Replaces the last.
  virtual void set_stored_files(StoredFiles stored_files) = 0;

  // Completions. They only take note; poll() acts on them. Positions may be skipped.
  virtual void applied(Position position) = 0;
  virtual void passed(Position position) = 0;
  virtual void handler_done(Position ticket) = 0;
  /// Whether the driver has been given this handler, and has neither finished nor abandoned it.
  [[nodiscard]] virtual bool awaits_handler(Position ticket) const = 0;
  /// The handler has thrown, and is left to whichever host the log gives it next.
  virtual void handler_abandoned(Position ticket) = 0;
  virtual void proven() = 0;
  virtual void restored(std::optional<LogPoint> point) = 0;  ///< Empty on failure; it is asked for again.
};

}  // namespace gracetree::protocol
