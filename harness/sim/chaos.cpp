#include "harness/sim/campaigns.hpp"
#include "harness/sim/machine.hpp"
#include "harness/sim/store.hpp"

namespace gracetree::sim {
namespace {

class Chaos {
 public:
  explicit Chaos(World& world) : world_(world), events_(world.events), busy_(world.size()) {}

  void strike() {
    const Duration span = events_.chance(0.3) ? events_.between(1ms, 300ms) : events_.between(300ms, 4s);
    if (events_.chance(0.3)) start_load(span);
    if (world_.setup.config.private_blocks) vary_reclaiming(span);
    if (!world_.setup.config.coordinators.is_lone() && events_.chance(0.15)) move_root(span);
    if (!world_.setup.weather.coordinators_apart.empty() && events_.chance(0.1)) stop_store_member(span);
    const std::uint64_t kind = events_.below(20);
    if (kind < 14) {
      strike_machine(pick(), kind, span);
    } else if (kind < 17) {
      strike_network(kind == 16, span);
    } else if (kind == 17) {
      world_.store().full = true;
      undo(span, [this] { world_.store().full = false; });
    } else if (kind == 18) {
      Machine& checkpointer =
          world_.machine(static_cast<Address>(events_.below(world_.setup.config.coordinators.founders())));
      checkpointer.disk_full = true;
      undo(span, [&checkpointer] { checkpointer.disk_full = false; });
    } else if (events_.chance(0.3)) {
      for (Address address = 0; address < world_.size(); ++address)
        power_cycle(world_.machine(address), Disk::kKept, span);
    }
  }

  [[nodiscard]] bool over() const { return open_ == 0; }

 private:
  Machine& pick() {
    if (Machine* root = world_.root(); root != nullptr && events_.chance(0.15)) return *root;
    if (events_.chance(0.2))
      return world_.host(static_cast<std::uint32_t>(events_.below(world_.setup.writers)));
    return world_.machine(static_cast<Address>(events_.below(world_.size())));
  }

  /// Switches modes, and makes a host slow or stalls it for long enough to be left behind.
  void vary_reclaiming(Duration span) {
    if (events_.chance(0.25)) pick().set({{"reclaim", events_.chance(0.6) ? 1 : 0}});
    Machine& host = world_.host(static_cast<std::uint32_t>(events_.below(world_.setup.hosts)));
    if (events_.chance(0.1)) {
      host.apply_delay = events_.between(10ms, 100ms);
      undo(2 * span, [&host] { host.apply_delay = {}; });
    } else if (events_.chance(0.1) && !busy_[host.address()]) {
      host.stall_reader(true);
      undo(3 * span, [&host] { host.stall_reader(false); });
    } else if (events_.chance(0.1) && occupy(host, 3 * span, [&host] { host.resume(); })) {
      host.pause();
    }
  }

  void move_root(Duration span) {
    const auto any = [this] {
      return static_cast<Address>(events_.below(world_.setup.config.coordinators.founders()));
    };
    Machine* root = world_.root();
    Machine& chosen = root != nullptr && events_.chance(0.7) ? *root : world_.machine(any());
    const std::uint64_t kind = events_.below(3);
    if (kind == 0) {
      chosen.hand_over(events_.chance(0.5) ? std::optional(any()) : std::nullopt);
    } else if (kind == 1) {
      world_.store().slow_disk(chosen.address(), events_.between(50ms, 400ms));
      undo(span, [this, &chosen] { world_.store().slow_disk(chosen.address(), 0ms); });
    } else if (occupy(chosen, span + 2 * world_.setup.config.link_timeout + 10ms, [] {})) {
      chosen.restart_cleanly(span);
    }
  }

  void stop_store_member(Duration span) {
    const Address member = world_.store().leader();
    world_.store().set_stopped(member, true);
    undo(span, [this, member] { world_.store().set_stopped(member, false); });
  }

  void start_load(Duration span) {
    Machine& origin = world_.host(static_cast<std::uint32_t>(events_.below(world_.setup.hosts)));
    if (origin.state() != HostState::kMember) return;
    origin.loads().begin();
    Loads& other = pick().loads();
    other.build_time = events_.between(1ms, 1s);
    other.fetch_time = events_.between(1ms, 1s);
    if (events_.chance(0.2)) {
      undo(span / 16, [&origin] { origin.loads().signal_loader(Loads::Loader::kDying); });
      undo(span / 8, [&origin] { origin.loads().kill_loader(); });
    }
    if (events_.chance(0.1)) {
      other.short_of_room = true;
      undo(span, [&other] { other.short_of_room = false; });
    }
  }

  void undo(Duration span, std::function<void()> action) {
    ++open_;
    events_.after(span, [this, action = std::move(action)] {
      --open_;
      action();
    });
  }

  /// Returns false if another fault has the machine. Otherwise it is this one's until `action` has run.
  bool occupy(Machine& machine, Duration span, std::function<void()> action) {
    if (busy_[machine.address()]) return false;
    busy_[machine.address()] = true;
    undo(span, [this, &machine, action = std::move(action)] {
      busy_[machine.address()] = false;
      action();
    });
    return true;
  }

  void power_cycle(Machine& machine, Disk disk, Duration span) {
    // Checkpoints are on two disks, so the promise covers the loss of one.
    if (machine.is_coordinator() && disk != Disk::kKept) {
      if (world_.setup.config.coordinators.is_lone() ||
          (unlucky_disk_ && unlucky_disk_ != machine.address())) {
        disk = Disk::kKept;
      } else {
        unlucky_disk_ = machine.address();
      }
    }
    if (occupy(machine, span + events_.between(0ms, 500ms), [&machine, disk] { machine.boot(disk); }))
      machine.crash();
  }

  /// The host's last records may still be on their way when its writer sends them again.
  void restart_under_writer(Machine& machine, Duration span) {
    const Duration unproven_for = events_.between(0s, 4s);
    if (!occupy(machine, 30ms + span, [&machine, unproven_for] { machine.boot_under_writer(unproven_for); }))
      return;
    if (events_.chance(0.5)) machine.send_delay = events_.between(1s, 3s);
    undo(29ms, [&machine] {
      machine.send_delay = {};
      machine.crash();
    });
  }

  void rejoin_when_left(Machine& machine, Duration wait) {
    occupy(machine, wait, [this, &machine] {
      if (machine.state() == HostState::kLeft) {
        machine.rejoin();
      } else {
        rejoin_when_left(machine, 100ms);
      }
    });
  }

  void strike_machine(Machine& machine, std::uint64_t kind, Duration span) {
    if (kind < 3) {
      if (occupy(machine, span, [&machine] { machine.resume(); })) machine.pause();
    } else if (kind == 3 && !machine.is_coordinator()) {
      restart_under_writer(machine, span / 4);
    } else if (kind < 6) {
      if (occupy(machine, span, [&machine] { machine.start_agent(); })) {
        if (kind == 5 && !machine.is_coordinator()) machine.stop_agent();
        machine.kill_agent();
      }
    } else if (kind < 10) {
      power_cycle(machine, static_cast<Disk>(kind % 3), span);
    } else if (machine.is_coordinator() || busy_[machine.address()]) {
      return;
    } else if (kind < 12) {
      machine.stall_reader(true);
      undo(span, [&machine] { machine.stall_reader(false); });
    } else {
      machine.leave();
      rejoin_when_left(machine, span);
    }
  }

  void strike_network(bool single_links, Duration span) {
    const std::uint64_t count = 1 + events_.below(events_.chance(0.5) ? 2 : world_.size() / 2);
    std::vector<Address> side;
    for (std::uint64_t i = 0; i < count; ++i) side.push_back(pick().address());
    if (single_links) {
      for (const Address address : side) world_.cut_link(address, pick().address(), span.count() % 2 == 0);
    } else {
      world_.partition(side, static_cast<Cut>(events_.below(3)));
    }
    undo(span, [this] { world_.heal(); });
  }

  World& world_;
  Events& events_;
  std::vector<bool> busy_;
  unsigned open_ = 0;
  std::optional<Address> unlucky_disk_;
};

}  // namespace

Setup cramped_setup(std::uint64_t seed, std::uint32_t hosts) {
  Events dice(~seed);
  Setup setup{
      .seed = seed, .hosts = hosts, .writers = std::min(hosts, 3U), .writers_near_root = dice.chance(0.5)};
  setup.writer_period = 10ms;
  setup.grace_period = dice.between(100us, 40ms);
  setup.commit_time = dice.between(1ms, 10ms);
  setup.restore_time = dice.between(10ms, 1500ms);
  setup.cache_stretch = seed % 3 == 0 ? 0 : 3000;
  setup.bad_caches = 0.3;
  Config& config = setup.config;
  config.cluster_id = seed;
  config.coordinators = dice.chance(0.1) ? 1 : 3;
  config.fanout = static_cast<std::uint32_t>(2 + dice.below(3) + hosts / 100);
  config.root_fanout = static_cast<std::uint32_t>(seed % 4);
  // One run in five leaves the pace to the root.
  if (const Duration interval = dice.between(0ms, 20ms); interval.count() % 5 != 0)
    config.batch_interval = interval;
  config.max_waves = static_cast<std::uint32_t>(1 + dice.below(4));
  config.batch_bytes = 200 << dice.below(8);
  config.retired_limit = 20'000 << dice.below(8);
  config.handler_limit = 1000 << dice.below(6);
  config.pending_limit = 4000 << dice.below(6);
  config.checkpoint_bytes = 20'000 << dice.below(4);
  config.log_limit = config.checkpoint_bytes * (3 + dice.below(10)) + 300 * std::uint64_t{hosts};
  config.window_bytes = 4000 << dice.below(4);
  config.cache_bytes = config.window_bytes << (1 + dice.below(5));
  config.direct_writers = static_cast<std::uint32_t>(dice.below(4));
  config.burst_work = 5000 << dice.below(8);
  config.private_blocks = dice.chance(0.5);
  config.reclaims_by_host = config.private_blocks && dice.chance(0.6);
  setup.emergency_share = dice.chance(0.3) ? 0.05 : 0;
  return setup;
}

Setup distant_setup(std::uint64_t seed, std::uint32_t hosts) {
  Events dice(seed);
  Setup setup = cramped_setup(seed, hosts);
  setup.config.coordinators = dice.chance(0.25) ? 5 : 3;
  setup.weather.coordinators_apart = {dice.between(4ms, 30ms), dice.between(4ms, 30ms)};
  return setup;
}

void run_chaos(World& world, Duration span) {
  Events& events = world.events;
  const Weather calm = world.setup.weather;
  if (events.chance(0.7)) {
    world.setup.weather.loss = 0.01 * static_cast<double>(events.below(6));
    world.setup.weather.duplication = 0.01 * static_cast<double>(events.below(10));
    world.setup.weather.reordering = 0.01 * static_cast<double>(events.below(10));
    world.setup.weather.hold = events.chance(0.3) ? 3s : 30ms;
  }
  if (events.chance(0.5)) world.store().flakiness = 0.03;
  world.store().lost_elections = 0.2;
  if (!calm.coordinators_apart.empty()) world.store().overtaking = 0.05;

  Chaos chaos(world);
  const Duration gap = events.between(300ms, 4s);
  for (const Time end = world.now() + span; world.now() < end;) {
    world.run_for(events.between(0s, gap));
    chaos.strike();
  }
  world.setup.weather = calm;
  world.store().flakiness = 0;
  expect(world.run_until([&] { return chaos.over(); }, 60s), "stuck: a host could not leave");
  world.drain(60s);
  for (const TimedAlert& each : world.alerts)
    expect(each.alert.kind != "log-lost", "the log was reported lost");
  for (Address address = 0; address < world.size(); ++address) {
    expect(world.machine(address).warnings.empty(), "a host refused a sound log");
  }
}

}  // namespace gracetree::sim
