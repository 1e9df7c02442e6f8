// A whole cluster in one process: the real state machines, over a simulated network, store and readers.
#pragma once

#include "cluster/protocol/coordinator/coordinator.hpp"
#include "harness/sim/geography.hpp"
#include "harness/sim/oracle.hpp"
#include "harness/sim/shared_ledgers.hpp"

namespace gracetree::sim {

class Machine;

class Store;

struct Weather {
  Duration latency = 150us;
  Duration jitter = 200us;
  double loss = 0;
  double duplication = 0;
  double reordering = 0;  ///< Such a frame is held for up to `hold`, and others pass it.
  Duration hold = 30ms;
  Duration between_sites = 10ms;  ///< One way, on top of `latency`.
  /// If set, sites lie at unequal distances of up to this, one way, in place of `between_sites`. See
  /// Geography.
  Duration farthest_site = 0us;
  std::vector<Duration> coordinators_apart;  ///< How far the later ones are from the first, one way.
  /// A link that is new, reset or long unused first takes two round trips, for TCP and TLS.
  bool handshakes = false;
};

struct Setup {
  std::uint64_t seed = 1;
  std::uint32_t hosts = 12;
  std::uint32_t sites = 0;    ///< The hosts are dealt to them in turn. The coordinators are in the first.
  std::uint32_t writers = 3;  ///< The first hosts.
  bool writers_near_root = false;
  std::uint32_t relays = 0;         ///< The first hosts again: they sit at the top, and have no busy readers.
  double records_per_second = 600;  ///< In all.
  Duration writer_period = 5ms;
  std::size_t update_bytes = 40;
  bool client_for_each_record = false;
  double handler_share = 0.05;
  double emergency_share = 0;
  double synchronize_chance = 0.02;  ///< Each period, for each writer; and as much again for expedited ones.
  Config config;
  Weather weather;
  Duration grace_period = 2ms;  ///< A local one takes up to this long.
  Duration commit_time = 2ms;
  Duration restore_time = 300ms;
  std::uint64_t cache_stretch =
      0;                  ///< Hosts cache the log up to each multiple of this many bytes. 0 is never.
  double bad_caches = 0;  ///< The share of boots that find the cache damaged or of another history.
  /// A machine has one core, which each frame sent or received keeps busy for this long.
  Duration frame_cost = 0us;
  Duration kilobyte_cost = 0us;
  /// Applying a record takes this long, on what the frames leave of the core, or half of it.
  std::chrono::nanoseconds record_cost{};
  /// The store does one write at a time, and each adds this to `commit_time`, and so much a kilobyte.
  Duration commit_cost = 0us;
  Duration store_kilobyte_cost = 0us;
  bool store_shares_core = false;  ///< With each coordinator's agent.
  double speed_spread = 1;         ///< A machine's costs are up to this many times those above.
  /// An agent that shares its core with busy readers waits up to this long for it.
  Duration wake_delay = 0us;
  Duration wall_clock = 1'800'000'000s;  ///< At the start.
  bool trace = false;
};

enum class Cut : std::uint8_t { kBothWays, kOutbound, kInbound };

struct TimedAlert {
  Time at;
  Alert alert;
};

class World {
 public:
  explicit World(const Setup& chosen);
  ~World();

  void run_for(Duration span) { events.run_for(span); }
  /// Returns false if `limit` passes first.
  bool run_until(const std::function<bool()>& condition, Duration limit);
  [[nodiscard]] Time now() const { return events.now(); }

  [[nodiscard]] Address size() const { return static_cast<Address>(machines_.size()); }
  Machine& machine(Address address) { return *machines_[address]; }
  Machine& host(std::uint32_t index) { return machine(setup.config.coordinators.founders() + index); }
  [[nodiscard]] std::uint32_t site_of(Address address) const {
    const Address first = setup.config.coordinators.founders();
    return setup.sites == 0 || address < first ? 0 : (address - first) % setup.sites;
  }
  /// One way, on top of the weather's latency and jitter.
  [[nodiscard]] Duration distance(Address from, Address to) const;
  /// What distance adds to a request of the store: the way to its leader and back, and the leader's to a
  /// majority.
  [[nodiscard]] Duration store_trip(Address from, Address leader) const;
  Store& store() { return *store_; }
  /// The running root with the highest epoch, if any.
  Machine* root();
  [[nodiscard]] bool all_joined() const;
  /// Runs until every host has joined and frees flow.
  void start();
  /// Whether a record that is committed from now on is freed within `limit`.
  bool frees_within(Duration limit);
  /// Ends the load and checks that everything accepted is in force, handled and equal on every replica.
  void drain(Duration limit);

  void transmit(Address from, Address to, Frame frame, Time departure);
  void reset_link(Address a, Address b) { connected_at_.at(std::min(a, b)).erase(std::max(a, b)); }
  /// How long until all that is on its way to this machine has arrived.
  [[nodiscard]] Duration queue_to(Address address) const;
  /// Tells `peer`'s connections that its process has gone.
  void close_connections(Address peer);
  void partition(const std::vector<Address>& side, Cut cut);
  void cut_link(Address a, Address b, bool store_too = true);
  void heal();
  [[nodiscard]] bool passes(Address from, Address to, bool for_store = false) const;
  /// As an operator would: repeats the command until the root no longer lists the incarnation.
  void fence(Incarnation incarnation);
  void trace(const std::string& who, std::string_view text) const;

  void trace_state();

  Setup setup;
  Events events;
  Oracle oracle;
  std::optional<SharedLedgers> ledgers;
  bool writing = true;
  /// If set, a frame that it returns is delivered just before each real one.
  std::function<Frame(const Frame&)> forge;
  /// If set, the frames for which it returns true are lost.
  std::function<bool(const Frame&)> drops;
  /// If set, it is told of each record that a writer hears is accepted, and when that was due.
  std::function<void(Position, Time)> on_accepted;
  std::vector<TimedAlert> alerts;
  std::vector<Duration> retire_to_free;
  std::vector<Duration> synchronize_times;
  std::vector<Duration> expedited_times;

 private:
  /// When a frame that is sent at `departure` has a connection to go by.
  Time connect(Address from, Address to, Time departure, Duration one_way);

  Geography geography_;
  std::unique_ptr<Store> store_;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::vector<bool> cut_off_;
  Cut cut_ = Cut::kBothWays;
  std::map<std::pair<Address, Address>, bool> cut_links_;  ///< Whether for the store too.
  std::vector<std::map<Address, Time>> last_arrival_;      ///< By sender; keeps each link in order.
  std::vector<std::map<Address, Time>> connected_at_;      ///< By the lower address.
};

}  // namespace gracetree::sim
