// Values that the cluster protocol's state machines share with their drivers.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "gracetree/feature_level.hpp"

namespace gracetree::protocol {

using cluster::FeatureLevel;
using cluster::kNewestFeatureLevel;

/// A 64-bit number that cannot be mixed up with one of another kind. Zero means "none".
template <class Tag>
struct Number {
  std::uint64_t value = 0;

  [[nodiscard]] constexpr Number next() const { return {value + 1}; }
  [[nodiscard]] constexpr Number previous() const { return {value - 1}; }
  friend constexpr bool operator==(Number, Number) = default;
  friend constexpr auto operator<=>(Number, Number) = default;
  static void fields(auto& self, auto& visit) { visit(self.value); }
};

/// A record's place in the log, from 1. Each batch takes one more, after its records, for its control part.
using Position = Number<struct PositionTag>;
/// Raised by every coordinator that takes over as root.
using Epoch = Number<struct EpochTag>;
/// Names, at random, the stretch of the log that one root wrote. A log that is put back to an older copy
/// repeats positions and epochs, but never a history.
using History = Number<struct HistoryTag>;
/// Tells a log from any other that was begun for the same cluster, as on empty disks. None until a host has
/// joined.
using Lineage = Number<struct LineageTag>;
/// Of every log that was begun before format 4.
inline constexpr Lineage kEarlierLineage{1};
/// One life of a host's readers, chosen at random. It outlives agent restarts, but not a leave or a reboot.
using Incarnation = Number<struct IncarnationTag>;
/// One life of an agent. Later sessions of an incarnation have larger numbers.
using Session = Number<struct SessionTag>;
/// Counts a session's records from 1, without gaps.
using Sequence = Number<struct SequenceTag>;

/// Time on any monotonic clock. Times are never compared between machines.
using Duration = std::chrono::microseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// A machine's permanent id: its place in the first cluster file, where coordinators come first, or one that
/// the log gave it.
using Address = std::uint32_t;
inline constexpr Address kFirstAddedId = 100'000;
/// One encoded message. A relay passes the same bytes to all its children.
using Frame = std::shared_ptr<const std::string>;

inline constexpr std::size_t kMaxFrameBytes = std::size_t{16} << 20;
/// The limit on a record's update and handler payload together.
inline constexpr std::size_t kMaxMembers = 16'384;
inline constexpr std::size_t kMaxRecordBytes = (std::size_t{8} << 20) + 1024;
/// The limit on names, evidence and the texts of a notice.
inline constexpr std::size_t kMaxTextBytes = 512;
inline constexpr std::size_t kMaxHandlerKinds = 64;

/// Identifies a prefix of the log that ends with a whole batch. The default is the empty log.
struct LogPoint {
  std::uint64_t batches = 0;
  Position position;
  std::uint64_t hash = 0;    ///< Covers all those batches.
  std::uint64_t offset = 0;  ///< Their size in bytes.

  friend bool operator==(const LogPoint&, const LogPoint&) = default;
  static void fields(auto& self, auto& visit) { visit(self.batches, self.position, self.hash, self.offset); }
};

/// What a host tells the cluster about itself when it joins.
struct Identity {
  std::string name;
  Address address = 0;
  Incarnation incarnation;
  Session session;
  std::string evidence;  ///< Shown to this host's successors: see HostDriver::proves_gone.
  std::vector<std::uint32_t> handler_kinds;  ///< Cluster-wide handlers that this agent can run.
  bool near_root = false;                    ///< Asks for a seat at the top of the tree: writers and relays.
  std::string location;  ///< The machine's network address when this session began. Empty before format 3.
  std::uint64_t memory_bytes =
      0;                   ///< The size of the file system that holds its domain, or 0 if that is not known.
  std::uint16_t port = 0;  ///< Zero before format 4, which has the next two as well.
  std::string site;
  std::uint64_t heap_bytes = 0;
  std::uint32_t wire_version = 0;  ///< Of the links. The fencing program is run only for the root's own.

  [[nodiscard]] bool is_of_earlier_release() const { return port == 0; }
  static void fields(auto& self, auto& visit) {
    visit(self.name, self.address, self.incarnation, self.session, self.evidence, self.handler_kinds,
          self.near_root);
    if (visit.version() >= 3) visit(self.location, self.memory_bytes);
    if (visit.version() >= 4) visit(self.port, self.site, self.heap_bytes, self.wire_version);
  }
};

/// A finding of a host's own tracker, such as a stalled reader, on its way to the root.
struct Notice {
  std::string kind;      ///< "stall", "nesting", "crash"; or "holder", which only the status shows.
  std::string name;      ///< The processor.
  std::string detail;    ///< For people.
  std::uint64_t id = 0;  ///< Tells apart two findings of one kind about one processor.

  friend bool operator==(const Notice&, const Notice&) = default;
  static void fields(auto& self, auto& visit) { visit(self.kind, self.name, self.detail, self.id); }
};

inline constexpr const char* kHolderKind = "holder";

class Coordinators;

/// Carries frames between state machines. It may lose, repeat, delay and reorder them, but must not alter
/// them or lie about their sender. No call may block, or call back into the state machine.
class Network {
 public:
  virtual ~Network() = default;
  /// `to` may be this machine, on a coordinator. It comes from peers, so it may be unknown.
  /// Connects on demand. Frames for a peer that cannot be reached should be dropped, not saved up.
  virtual void send(const Address& to, Frame frame) = 0;
  /// `peer` fell silent: drop its connection and queue, so that the next send does not wait behind them.
  virtual void reset(const Address& peer) = 0;
  /// How much later than usual `peer` may be heard just now though it lives, as when either machine is known
  /// to be starved of cores. Every timeout for that peer grows by as much.
  [[nodiscard]] virtual Duration allowance(const Address& /*peer*/) const { return {}; }
  /// The quickest round trip that the link to `peer` has shown. Zero if that is short, or not known.
  [[nodiscard]] virtual Duration round_trip(const Address& /*peer*/) const { return {}; }
  /// Whether frames for `peer` have yet to leave only because the link is slow.
  [[nodiscard]] virtual bool is_sending(const Address& /*peer*/) const { return false; }
  /// The coordinators of the newest list that this machine has heard of. Null if they are always the same.
  [[nodiscard]] virtual const Coordinators* coordinators() const { return nullptr; }
};

}  // namespace gracetree::protocol
