// The state machine of a coordinator. One at a time is the root: it orders records, commits them to the
// store, sends them down the tree, and decides what may be freed. The others stand by. It keeps nothing on
// its own disk.
//
// It is driven like a Host: one thread, and poll() after each group of inputs and by the time poll() returns.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string_view>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/log/batch.hpp"
#include "cluster/protocol/log/store.hpp"

namespace gracetree::protocol {

class Ledger;

/// A replica that has applied batches which the store does not hold.
struct LostCopy {
  std::string name;
  Incarnation incarnation;  ///< None for a checkpointer.

  friend bool operator==(const LostCopy&, const LostCopy&) = default;
  static void fields(auto& self, auto& visit) { visit(self.name, self.incarnation); }
};

/// Who says that a machine is off.
enum class FencedBy : std::uint8_t { kOperator, kProgram };

/// Something the root tells the operator, once when it starts to hold.
struct Alert {
  /// A Notice's kind; "silent-host"; "slow-host"; "slow-disk"; "breach" (a fenced
  /// incarnation came back); "duplicate-host"; or "log-lost" (a host has applied batches that the store does
  /// not hold).
  std::string kind;
  std::string host;
  Incarnation incarnation;
  std::string name;  ///< The processor for a Notice, else the host.
  std::string detail;
};

struct MemberStatus {
  Identity identity;
  std::string parent;  ///< The host that it attaches to when all is well; empty for the root.
  Position joined_at;
  Position passed;                     ///< A lower bound.
  std::optional<Duration> silent_for;  ///< Set once it has been named. Only time that this root watched.
  bool holds_grace_period = false;     ///< It is silent, or the slowest of a subtree that is behind.
  bool behind = false, slow = false;   ///< See Standing.
  std::vector<Notice> notices;
  bool cloned = false;  ///< See Cloned.
};

/// Where a record's time goes, from its arrival at the root until it is complete.
struct StageTimes {
  Duration queue{};     ///< Until its batch is made.
  Duration commit{};    ///< In the store.
  Duration wave{};      ///< Down the tree and back, with the next two.
  Duration applying{};  ///< On the slowest host, with the wait behind earlier batches.
  Duration grace{};     ///< The slowest host's local grace period.
};

struct ClusterStatus {
  bool is_root = false;
  std::optional<Address> root;  ///< This coordinator, or the one that it last heard from.
  std::string problem;          ///< Why the log cannot be written, or read for a member that needs it.
  // The rest is filled in only by the root.
  Epoch epoch;
  Duration confirmed_ago{};  ///< Since the latest request was sent whose answer showed that this is the root.
  Position committed, freed_through, healthy_through, trimmed_through;
  Settings settings;
  std::uint64_t sets = 0;     ///< As Ledger::sets().
  std::uint64_t records = 0;  ///< Accepted since the cluster began, empty ones apart.
  std::uint64_t retired_bytes = 0;
  std::uint64_t log_bytes = 0;
  std::size_t pending_handlers = 0;
  std::size_t unowned_handlers = 0;  ///< No member runs their kind.
  std::size_t children = 0;
  std::vector<MemberStatus> members;
  /// The replicas that hold what the store has lost. While there is one, no record is accepted.
  std::vector<LostCopy> lost_copies;
  /// Hosts that the fencing program has switched off, and that have not joined since.
  std::vector<std::string> powered_off;
  Duration oldest_open_for{};  ///< As cluster::Status::held_for.
  /// Of the last second or two. The worst include what is under way.
  StageTimes mean_times, worst_times;
  std::string
      last_host;  ///< The one that most often passed last in that time, or that a wave is long waiting for.
  std::vector<Address> silent_coordinators;
  std::array<std::uint64_t, 40> latency_buckets{};
};

/// On a coordinator's machine: whether a frame is for the Coordinator rather than for its checkpointer Host.
bool is_for_coordinator(std::string_view frame);

/// No call may block or call back into the Coordinator.
class CoordinatorDriver : public Network {
 public:
  /// Answer through Coordinator::store_replied, in any order. Requests overlap, so one that hangs must not
  /// hold up the next. The coordinator retries by itself; a request may be dropped after a few seconds.
  virtual void store(StoreRequest request) = 0;
  /// How much longer than usual a request may take just now though the store works, as when its disks are
  /// known to be slow. It is asked at each poll.
  virtual Duration store_allowance() { return {}; }
  /// It is asked about once a heartbeat.
  virtual StoreState store_state() { return {}; }
  /// Call Coordinator::summons_ended() once this machine's member of the store leads, or will not.
  virtual void summon_store_leader(Summons /*how*/) {}
  /// A checkpoint that this machine can send, if it has one.
  [[nodiscard]] virtual LogPoint checkpoint() const = 0;
  /// The ledger of this machine's checkpointer, if it has one. A takeover that starts from it has little to
  /// replay.
  [[nodiscard]] virtual const Ledger* checkpointer_ledger() const { return nullptr; }
  [[nodiscard]] virtual std::string name_of(Address machine) const = 0;
  /// Names this run of this machine's kernel. See Remove::root_boot.
  [[nodiscard]] virtual std::string own_boot() const { return {}; }
  /// Since 1970. It keeps handlers' tickets unique, and decides nothing else.
  [[nodiscard]] virtual Duration wall_clock() const = 0;
  virtual void alert(const Alert& alert) = 0;
  /// For the operator's log: takeovers, step-downs and their causes.
  virtual void note(std::string_view text) = 0;
};

class Coordinator {
 public:
  /// `nonce` is random, and new for each start.
  static std::unique_ptr<Coordinator> create(const Config& config, Address self, std::uint64_t nonce,
                                             CoordinatorDriver& driver, Time now);
  virtual ~Coordinator() = default;

  /// As Host's.
  virtual bool receive(const Address& from, const Frame& frame, Time now) = 0;
  virtual void arriving(const Address& peer, Time now) = 0;
  virtual void unreachable(const Address& peer, Time now) = 0;
  virtual Time poll(Time now) = 0;

  virtual void store_replied(StoreReply reply, Time now) = 0;
  virtual void summons_ended(Time now) = 0;

  /// Has the root of `epoch` finish its commit and resign in favour of `successor`, or of any standby.
  /// Returns false if this is not that root, or no such standby is ready.
  virtual bool hand_over(Epoch epoch, std::optional<Address> successor, Time now) = 0;
  /// Prepares for a planned stop: it hands over if it is the root, and never claims again.
  virtual void retire(Time now) = 0;
  /// Whether the process may now stop. That is so within about a link timeout of retire().
  [[nodiscard]] virtual bool has_retired() const = 0;

  /// Bars an incarnation for good; call only on proof that its machine is off. Returns false if this is not
  /// the root. The fence is committed once the root's status no longer lists that member: repeat the call
  /// until then.
  virtual bool fence(Incarnation incarnation, FencedBy by) = 0;
  /// Queues a record of the root's own. False if this is not the root, or too many such records wait. One
  /// that was queued is lost if the root changes.
  virtual bool propose(const Record& record) = 0;
  /// As of the last commit. Null if this is not the root.
  [[nodiscard]] virtual const Ledger* ledger() const = 0;
  /// Asks the root to log a control. Repeat the call until ledger() shows it.
  virtual void propose(Control control) = 0;
  /// Whether the log extends this point. Nothing if this is not the root, or the point is older than its
  /// cache.
  [[nodiscard]] virtual std::optional<bool> has_logged(const LogPoint& point) const = 0;
  /// When each member was last known to be alive. Give these to a later Coordinator, if its clock allows.
  [[nodiscard]] virtual std::map<Incarnation, Time> sightings() = 0;
  /// The time must not be later than the truth, or a true reboot may be taken for a clone.
  virtual void note_sighting(Incarnation incarnation, Time time) = 0;
  [[nodiscard]] virtual ClusterStatus status(Time now) const = 0;
};

}  // namespace gracetree::protocol
