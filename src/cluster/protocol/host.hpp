// The state machine of one host: a replica of the log, a relay in the tree, and an origin of records.
//
// It has no sockets, clocks or threads. The driver feeds it from one thread, and calls poll() after each
// group of inputs and again by the time that poll() returns. That thread also carries the heartbeats, so slow
// work (a long apply, a checkpoint, a handler) belongs on another.
#pragma once

#include <optional>
#include <string_view>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/record.hpp"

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
};

/// A sentence for an error message.
std::string_view describe(Refusal refusal);

struct Admission {
  Refusal refusal = Refusal::kNone;
  Sequence sequence;  ///< Set unless refused.
};

/// A cluster-wide handler that is due, and that this host owns.
struct HandlerCall {
  Ticket ticket;
  std::uint32_t kind = 0;
  std::string payload;
  bool maybe_ran = false;  ///< An earlier owner died with it: the destination may have seen the ticket.
};

/// A checkpoint file on a host's disk; see checkpoint.hpp.
struct CheckpointInfo {
  LogPoint point;
  std::uint64_t size = 0;

  friend bool operator==(const CheckpointInfo&, const CheckpointInfo&) = default;
  static void fields(auto& self, auto& visit) { visit(self.point, self.size); }
};

/// A piece of this host's checkpoint file that a peer wants.
struct ChunkRead {
  Address peer;
  CheckpointInfo checkpoint;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
};

/// What a Host asks of its process. From inside these calls, the driver may use only Host's "completions".
class HostDriver : public Network {
 public:
  /// Batches come once each, in order. Free through `freed_through()`, apply the records, call
  /// Host::applied, wait for a local grace period that starts after that, and call Host::passed.
  virtual void apply(Delivery batch) = 0;

  /// On kMember, `accepted` is exactly how many records of this incarnation's earlier sessions are in the
  /// log. The rest never will be, so they can be submitted again. The next record gets `accepted.next()`.
  virtual void state_changed(HostState state, Sequence accepted) = 0;
  /// This host's records through `through` are committed, the newest of them at `position`.
  virtual void accepted(Sequence through, Position position) = 0;
  /// Every host has applied them and passed a grace period since. This also completes a synchronize.
  virtual void in_force(Sequence through) = 0;

  /// Run it, then call Host::handler_done.
  virtual void run_handler(const HandlerCall& call) = 0;

  /// `earlier` is another member with this host's name. Return true only on proof that its readers are gone.
  virtual bool proves_gone(const Identity& earlier) = 0;

  /// Write the replica to a checkpoint file, at or after the last batch reported as applied. Sync it, let it
  /// replace the previous one, and call Host::checkpoint_written. There is one such request at a time.
  virtual void write_checkpoint() = 0;
  /// Call Host::chunk_read with these bytes, or do nothing if that file is gone.
  virtual void read_chunk(const ChunkRead& read) = 0;
  /// The next piece of a peer's checkpoint file. They come in order; offset 0 starts a new file.
  virtual void store_chunk(std::uint64_t offset, std::string_view bytes) = 0;
  /// That file is whole. Replace the replica with it, sync it and keep it as this host's checkpoint, and call
  /// Host::restored. This happens only before the host first reads, and with no batch waiting to be applied.
  virtual void restore(const CheckpointInfo& checkpoint) = 0;

  /// For the operator's log: a malformed frame, or a log that is behind or differs from this replica's.
  virtual void warn(std::string_view text) = 0;
};

struct HostStart {
  Identity identity;
  /// The last batch that the replica holds whole: from the surviving domain, from a checkpoint, or none.
  LogPoint applied;
  std::optional<CheckpointInfo> checkpoint;  ///< The one on this host's disk.
};

struct HostStatus {
  HostState state = HostState::kCatchingUp;
  std::optional<Address> parent;
  bool rooted = false;  ///< The chain of parents reaches a root.
  std::vector<Address> children;
  Position received, applied, passed, freed_through;
  std::uint64_t retired_bytes = 0;
  std::uint64_t pending_bytes = 0;
  std::size_t members = 0;
  std::string problem;  ///< Why it cannot follow the log, if it cannot.
};

class Host {
 public:
  /// Throws std::invalid_argument if the configuration or identity breaks a limit.
  static std::unique_ptr<Host> create(Config config, HostStart start, HostDriver& driver, Time now);
  virtual ~Host() = default;

  /// Returns false, having changed nothing, if the frame is malformed.
  virtual bool receive(const Address& from, const Frame& frame, Time now) = 0;
  /// An optional hint that saves a timeout: the connection to `peer` was closed or refused.
  virtual void unreachable(const Address& peer, Time now) = 0;
  /// Does all work that is due, and returns when to call it next.
  virtual Time poll(Time now) = 0;

  /// Copies the record. Unless refused, it is retried until it is accepted, once and in submission order.
  virtual Admission submit(const Record& record, Time now) = 0;
  /// A cluster-wide grace period, complete when its sequence is in force. Calls may share a sequence.
  virtual Admission synchronize(bool expedited, Time now) = 0;
  /// The local tracker's current findings; replaces the last list. Keep a past event in it for a few seconds.
  virtual void set_notices(std::vector<Notice> notices) = 0;
  /// Call only when no local reader can read again. The state becomes kLeft after pending records are
  /// accepted.
  virtual void leave() = 0;
  [[nodiscard]] virtual HostStatus status() const = 0;

  // Completions. They only take note; poll() acts on them. Positions may be skipped.
  virtual void applied(Position position) = 0;
  virtual void passed(Position position) = 0;
  virtual void handler_done(Ticket ticket) = 0;
  virtual void checkpoint_written(std::optional<CheckpointInfo> checkpoint) = 0;  ///< Empty on failure.
  virtual void chunk_read(const ChunkRead& read, std::string_view bytes) = 0;
  virtual void restored(bool succeeded) = 0;  ///< After a failure the replica's content is not used again.
};

}  // namespace gracetree::protocol
