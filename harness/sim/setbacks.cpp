#include "harness/sim/setbacks.hpp"

#include <array>

#include "harness/sim/machine.hpp"

namespace gracetree::sim {
namespace {

constexpr Duration kStep = 1ms;
constexpr Duration kRestartTime = 200ms;
constexpr Duration kBetweenRestarts = 400ms;
constexpr std::size_t kMostRestarts = 12;

std::vector<const Member*> ancestors_of(World& world, const Member& member) {
  return world.host(0).ledger().ancestors(member, world.setup.config);
}

/// A member at the bottom of the tree, such that no writer is it, its parent, its top relay or its first
/// backup.
const Member& choose_leaf(World& world) {
  const Ledger& ledger = world.host(0).ledger();
  const auto writes = [&](const Member* member) { return world.machine(member->identity.address).writes(); };
  const Member* chosen = nullptr;
  for (const Member& member : ledger.members()) {
    const std::vector<const Member*> above = ancestors_of(world, member);
    const std::vector<const Member*> backups = ledger.backups(member, world.setup.config);
    if (backups.empty() || writes(&member) || writes(above.front()) || writes(above.back()) ||
        writes(backups.front()))
      continue;
    if (chosen == nullptr || above.size() > ancestors_of(world, *chosen).size() || world.events.chance(0.1))
      chosen = &member;
  }
  expect(chosen != nullptr, "the tree has no relay that does not write");
  return *chosen;
}

/// Hosts that join together get neighbouring seats, so a rack may well hold the whole top of the tree.
std::vector<Machine*> choose_rack(World& world, const Member& leaf) {
  const Ledger& ledger = world.host(0).ledger();
  std::vector<Machine*> rack;
  const auto add = [&](const Member* member) {
    Machine* host = &world.machine(member->identity.address);
    if (!host->writes() && std::ranges::count(rack, host) == 0) rack.push_back(host);
  };
  std::ranges::for_each(ancestors_of(world, leaf), add);
  std::ranges::for_each(ledger.backups(leaf, world.setup.config), add);
  for (const Member& member : ledger.members()) {
    if (rack.size() < world.setup.hosts / 5) add(&member);
  }
  return rack;
}

std::vector<Machine*> choose_victims(World& world, Setback setback) {
  if (setback == Setback::kNone || setback == Setback::kRestartInTurn) return {};
  const auto machine = [&](const Member* member) { return &world.machine(member->identity.address); };
  const Member& leaf = choose_leaf(world);
  const std::vector<const Member*> above = ancestors_of(world, leaf);
  if (setback == Setback::kPauseLeaf) return {machine(&leaf)};
  if (setback == Setback::kPowerOffRack) return choose_rack(world, leaf);
  if (setback == Setback::kPauseTwoLeaves) {
    const auto& members = world.host(0).ledger().members();
    const auto other = std::find_if(members.rbegin(), members.rend(), [&](const Member& each) {
      return &each != &leaf && !machine(&each)->writes();
    });
    return {machine(&leaf), machine(&*other)};
  }
  if (setback == Setback::kPauseTopRelay) return {machine(above.back())};
  if (setback != Setback::kPauseRelayAndBackup) return {machine(above.front())};
  return {machine(above.front()), machine(world.host(0).ledger().backups(leaf, world.setup.config).front())};
}

void strike(World& world, Setback setback, Machine& victim, Duration span) {
  const auto repair = [&](std::function<void()> action) { world.events.after(span, std::move(action)); };
  switch (setback) {
    case Setback::kPowerOffRelay:
    case Setback::kPowerOffRack:
      victim.crash();
      return repair([&victim] { victim.boot(Disk::kKept); });
    case Setback::kCutOffRelay:
      world.partition({victim.address()}, Cut::kBothWays);
      return repair([&world] { world.heal(); });
    case Setback::kKillRelay:
      victim.kill_agent();
      return repair([&victim] { victim.start_agent(); });
    case Setback::kStallRelaysReader:
      victim.stall_reader(true);
      return repair([&victim] { victim.stall_reader(false); });
    default:
      victim.pause();
      return repair([&victim] { victim.resume(); });
  }
}

/// Restarts agents from the top of the tree down, each a victim until the next. Returns how long that takes.
Duration restart_in_turn(World& world, std::vector<Machine*>& victims) {
  Duration at{};
  for (const Member& member : world.host(0).ledger().members()) {
    Machine& host = world.machine(member.identity.address);
    if (host.writes() || at >= kMostRestarts * kBetweenRestarts) continue;
    world.events.after(at, [&host, &victims] {
      victims = {&host};
      host.stop_agent();
    });
    world.events.after(at + kRestartTime, [&host] { host.start_agent(); });
    at += kBetweenRestarts;
  }
  return at;
}

std::uint64_t count_frames(World& world) {
  std::uint64_t frames = 0;
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index) frames += world.host(index).frames;
  return frames;
}

}  // namespace

std::string_view name_of(Setback setback) {
  static constexpr std::array<std::string_view, static_cast<std::size_t>(Setback::kCount)> kNames{
      "none",           "pause-leaf",     "pause-relay",         "pause-top-relay",        "power-off-relay",
      "cut-off-relay",  "kill-relay",     "stall-relays-reader", "pause-relay-and-backup", "pause-two-leaves",
      "power-off-rack", "restart-in-turn"};
  return kNames.at(static_cast<std::size_t>(setback));
}

Duration longest_healthy_wait(Setback setback) {
  if (setback == Setback::kPowerOffRack) return 150ms;
  return setback == Setback::kRestartInTurn ? 50ms : 100ms;
}

SetbackTimes run_setback(World& world, Setback setback, Duration span) {
  world.run_for(world.events.between(0ms, 100ms));
  return run_setback(world, setback, span, choose_victims(world, setback));
}

SetbackTimes run_setback(World& world, Setback setback, Duration span, std::vector<Machine*> victims) {
  WaitMeter readers;
  WaitMeter healthy;
  world.on_accepted = [&](Position position, Time due) {
    for (WaitMeter* meter : {&readers, &healthy}) meter->enter(position, due);
  };
  world.events.after(20ms, [&] {
    for (Machine* victim : victims) strike(world, setback, *victim, span);
  });
  if (setback == Setback::kRestartInTurn) span = restart_in_turn(world, victims);
  const auto is_spared = [&](Address address) {
    return std::ranges::count(victims, &world.machine(address)) == 0;
  };

  // The time after the repair counts too, since the victims' return must not disturb the others either.
  const Duration watched = span + 1s;
  const std::uint64_t frames = count_frames(world);
  Duration wronged{};
  for (const Time end = world.now() + watched; world.now() < end; world.run_for(kStep)) {
    Position applied = world.oracle.head().position;
    Position waited = applied;
    for (std::uint32_t index = 0; index < world.setup.hosts; ++index) {
      const Machine& host = world.host(index);
      if (!is_spared(host.address())) continue;
      applied = std::min(applied, host.replica().point.position);
      if (host.writes()) waited = std::min(waited, host.healthy_wait_ends_at());
    }
    readers.reach(applied, world.now());
    healthy.reach(waited, world.now());
    const std::vector<Address> left_out = world.host(0).left_out();
    const auto innocent = std::ranges::find_if(left_out, is_spared);
    if (innocent == left_out.end()) continue;
    world.trace(world.machine(*innocent).name(), "is left out, though it has no fault");
    wronged += kStep;
  }
  world.on_accepted = nullptr;
  const std::chrono::duration<double> seconds = watched;
  return {readers.finish(world.now()), healthy.finish(world.now()), wronged / seconds,
          static_cast<double>(count_frames(world) - frames) / world.setup.hosts / seconds.count()};
}

void run_setbacks(World& world, std::ostream& out) {
  world.start();
  world.run_for(2s);
  for (std::uint8_t index = 0; index < static_cast<std::uint8_t>(Setback::kCount); ++index) {
    const auto setback = static_cast<Setback>(index);
    world.trace("setback", name_of(setback));
    const SetbackTimes times = run_setback(world, setback, 2s);
    out << name_of(setback) << ": readers_ms " << times.readers << " healthy_ms " << times.healthy
        << " wronged " << times.wronged << " frames_per_second " << times.frames_per_second << std::endl;
    expect(times.readers.longest < 100ms, "late: a healthy host waited for a faulty one");
    expect(times.healthy.longest < longest_healthy_wait(setback),
           "late: the healthy wait was held up by a faulty host");
    expect(setback != Setback::kNone || times.wronged == 0, "a calm wait left out a host");
    expect(world.run_until([&] { return world.all_joined(); }, 30s), "stuck: a host did not come back");
    expect(world.frees_within(10s), "stuck: frees never flowed again");
    world.run_for(2s);
  }
  world.drain(30s);
}

}  // namespace gracetree::sim
