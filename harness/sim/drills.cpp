#include <array>

#include "harness/sim/campaigns.hpp"
#include "harness/sim/machine.hpp"

namespace gracetree::sim {
namespace {

constexpr Duration kBound = 2s;

struct Fault {
  std::vector<Machine*> victims;
  std::string alert_kind = "silent-host";  ///< Empty if nobody should be named.
  std::function<void()> repair;
};

Machine& any_host(World& world) {
  return world.host(static_cast<std::uint32_t>(world.events.below(world.setup.hosts)));
}

/// Usually a relay, whose descendants must find another. The first writer is spared, to keep the load going.
Machine& choose_victim(World& world) {
  for (unsigned tries = 0;; ++tries) {
    Machine& host = any_host(world);
    if (&host != &world.host(0) && (tries > 20 || !host.host_status().children.empty())) return host;
  }
}

Fault cut_off(World& world, Cut cut, const Machine* root = nullptr) {
  std::set<Address> side;
  Machine& first = choose_victim(world);
  side.insert(first.address());
  // A relay goes together with its own parent, the hardest case for those below it.
  if (const std::optional<Address> parent = first.host_status().parent;
      parent && *parent > world.host(0).address() && world.events.chance(0.5)) {
    side.insert(*parent);
  }
  while (side.size() < world.setup.hosts * 3 / 100 + 2) {
    if (const Address address = any_host(world).address(); address != world.host(0).address())
      side.insert(address);
  }
  std::vector<Address> machines(side.begin(), side.end());
  if (root != nullptr) machines.push_back(root->address());
  world.partition(machines, cut);
  Fault fault{.repair = [&world] { world.heal(); }};
  for (const Address address : side) fault.victims.push_back(&world.machine(address));
  return fault;
}

Fault hit_host(World& world, Drill drill) {
  if (drill == Drill::kPartition) return cut_off(world, Cut::kBothWays);
  if (drill == Drill::kPartitionWithRoot) return cut_off(world, Cut::kBothWays, world.root());
  if (drill == Drill::kMute) return cut_off(world, Cut::kOutbound);
  if (drill == Drill::kDeafen) return cut_off(world, Cut::kInbound);
  Machine& host = choose_victim(world);
  switch (drill) {
    case Drill::kPauseHost:
      host.pause();
      return {.victims = {&host}, .repair = [&host] { host.resume(); }};
    case Drill::kKillAgent:
      host.kill_agent();
      return {.victims = {&host}, .repair = [&host] { host.start_agent(); }};
    case Drill::kRebootHost:
      host.crash();
      return {.victims = {&host}, .repair = [&host] { host.boot(Disk::kKept); }};
    case Drill::kDestroyHost:
      host.crash();
      return {.victims = {&host}, .repair = [&host] { host.boot(Disk::kEmpty); }};
    case Drill::kCutAbove: {
      for (std::optional<Address> above = host.host_status().parent; above >= world.host(0).address();
           above = world.machine(*above).host_status().parent) {
        world.cut_link(host.address(), *above);
      }
      // Soon after the start it may not have moved to its proper parent yet.
      const Ledger& ledger = host.ledger();
      for (const Member* above : ledger.ancestors(*ledger.find(host.incarnation()), world.setup.config))
        world.cut_link(host.address(), above->identity.address);
      for (Address other = 0; other < world.host(0).address(); ++other) world.cut_link(host.address(), other);
      return {{}, "", [&world] { world.heal(); }};
    }
    case Drill::kStallReader:
      host.stall_reader(true);
      return {{&host}, "stall", [&host] { host.stall_reader(false); }};
    default:
      host.leave();
      return {{&host}, "", [&host] {
                expect(host.state() == HostState::kLeft, "a host could not leave");
                host.rejoin();
              }};
  }
}

Fault hit_root(World& world, Drill drill) {
  Machine* root = world.root();
  expect(root != nullptr, "a healthy cluster has no root");
  if (drill == Drill::kPauseRoot) {
    root->pause();
    return {{}, "", [root] { root->resume(); }};
  }
  if (drill == Drill::kIsolateRoot) {
    world.partition({root->address()}, static_cast<Cut>(world.events.below(3)));
    return {{}, "", [&world] { world.heal(); }};
  }
  root->crash();
  return {{}, "", [root, drill] { root->boot(drill == Drill::kWipeRoot ? Disk::kEmpty : Disk::kKept); }};
}

Duration time_to_flow(World& world, const char* complaint) {
  const Time start = world.now();
  expect(world.frees_within(kBound), complaint);
  return world.now() - start;
}

void check_bystanders(World& world, const Fault& fault) {
  const Position head = world.oracle.head().position;
  world.run_for(500ms);
  expect(world.oracle.head().position > head, "updates stopped during a host's fault");
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index) {
    Machine& host = world.host(index);
    if (std::find(fault.victims.begin(), fault.victims.end(), &host) != fault.victims.end()) continue;
    expect(host.replica().point.position >= head, "a healthy host stopped getting updates");
  }
}

}  // namespace

std::string_view name_of(Drill drill) {
  static constexpr std::array<std::string_view, static_cast<std::size_t>(Drill::kCount)> kNames{
      "pause-host", "kill-agent",   "reboot-host", "destroy-host", "partition", "partition-with-root",
      "mute",       "deafen",       "cut-above",   "stall-reader", "leave",     "kill-root",
      "pause-root", "isolate-root", "wipe-root"};
  return kNames.at(static_cast<std::size_t>(drill));
}

DrillTimes run_drill(World& world, Drill drill) {
  world.run_for(world.events.between(0s, 1s));
  world.alerts.clear();
  DrillTimes times;
  const Time start = world.now();
  const Fault fault = drill >= Drill::kKillRoot ? hit_root(world, drill) : hit_host(world, drill);
  if (fault.alert_kind.empty()) {
    // Let a commit that was already under way land, so that it is not taken for recovery.
    world.run_for(100ms);
    expect(world.frees_within(kBound - 100ms), "late: frees did not flow within 2 s of a takeover or leave");
    times.flowing = world.now() - start;
  }
  world.run_for(start + kBound - world.now());
  check_bystanders(world, fault);
  world.run_for(world.events.between(0s, 2s));

  fault.repair();
  times.flowing =
      std::max(times.flowing, time_to_flow(world, "late: frees did not flow within 2 s of the repair"));
  expect(world.run_until([&] { return world.all_joined(); }, 30s), "stuck: a host did not come back");
  world.run_for(kBound);

  std::set<std::string> unnamed;
  if (!fault.alert_kind.empty()) {
    for (const Machine* victim : fault.victims) unnamed.insert(victim->name());
  }
  for (const auto& [at, alert] : world.alerts) {
    expect(alert.kind == fault.alert_kind && unnamed.erase(alert.host) == 1,
           "a healthy host was named, or one twice");
    times.named = at - start;
  }
  expect(unnamed.empty() && times.named <= kBound, "late: a victim was not named within 2 s");
  return times;
}

void run_double_drill(World& world, Drill of_host, Drill of_root) {
  const Time fault_at = world.now() + 2s;
  const Time repair_at = fault_at + world.events.between(0s, 5s);
  const Time root_lost_at = world.now() + world.events.between(0s, repair_at + 500ms - world.now());
  const Epoch epoch = world.root()->cluster_status().epoch;
  Fault of_the_root;
  world.events.at(root_lost_at, [&] { of_the_root = hit_root(world, of_root); });
  std::optional<Time> takeover_at;
  const auto run_to = [&](Time end) {
    while (world.now() < end) {
      world.run_for(std::min<Duration>(10ms, end - world.now()));
      const Machine* root = world.root();
      if (!takeover_at && root != nullptr && root->cluster_status().epoch > epoch) takeover_at = world.now();
    }
  };
  run_to(fault_at);
  const Fault fault = hit_host(world, of_host);
  run_to(repair_at);
  const Time due = std::max(fault_at, takeover_at.value_or(repair_at)) + kBound;
  for (const Machine* victim : fault.victims) {
    const auto names_it = [&](const TimedAlert& each) {
      return each.alert.host == victim->name() && each.at <= due;
    };
    expect(due > repair_at || std::ranges::any_of(world.alerts, names_it),
           "late: a victim was not named within 2 s of a takeover");
  }
  fault.repair();
  // As in run_drill, a commit that was under way is let land.
  run_to(std::max(repair_at, root_lost_at) + 100ms);
  expect(world.frees_within(kBound - 100ms), "late: frees did not flow within 2 s of two faults");
  of_the_root.repair();
}

}  // namespace gracetree::sim
