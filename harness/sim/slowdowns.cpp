#include "harness/sim/slowdowns.hpp"

#include <cmath>
#include <ostream>

#include "harness/sim/machine.hpp"
#include "harness/sim/measure.hpp"
#include "harness/sim/overload.hpp"

namespace gracetree::sim {
namespace {

constexpr Duration kStep = 2ms;
constexpr Duration kVictimSlice = 60ms;
/// A victim counts as spared again after this.
constexpr Duration kRecovery = 2s;

/// Pauses and resumes the hosts.
class Thief {
 public:
  Thief(World& world, const Tenants& tenants) : world_(world), tenants_(tenants), hosts_(world.setup.hosts) {}

  void step() {
    const Time now = world_.now();
    const Setup& setup = world_.setup;
    if (tenants_.victim_every > 0s && now >= next_victim_at_) {
      next_victim_at_ = now + tenants_.victim_every;
      hosts_[setup.writers + world_.events.below(setup.hosts - setup.writers)].victim_until =
          now + tenants_.victim_for;
    }
    for (std::uint32_t index = 0; index < setup.hosts; ++index) step(world_.host(index), hosts_[index]);
  }

  void leave() {
    for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
      world_.host(index).apply_slowness = 1;
      if (hosts_[index].paused_until) world_.host(index).resume();
    }
  }

  [[nodiscard]] bool has_spared(std::uint32_t index) const {
    return hosts_[index].victim_until + kRecovery < world_.now();
  }

 private:
  struct Losses {
    Time victim_until = kLongAgo;
    std::optional<Time> paused_until;
  };

  void step(Machine& host, Losses& losses) {
    const Time now = world_.now();
    const bool is_victim = now < losses.victim_until;
    host.apply_slowness = is_victim ? tenants_.threads : 1;
    if (losses.paused_until) {
      if (now < *losses.paused_until) return;
      losses.paused_until.reset();
      return host.resume();
    }
    const double share = is_victim ? 0.4 + 0.1 * (host.address() % 4) : tenants_.usual_share;
    const std::chrono::duration<double> slice = is_victim ? kVictimSlice : tenants_.usual_slice;
    if (share == 0 || !world_.events.chance(share / (1 - share) * (kStep / slice))) return;
    const double slices = -std::log(static_cast<double>(1 + world_.events.below(1000)) / 1000);
    losses.paused_until = now + std::chrono::round<Duration>(slices * slice);
    host.pause();
  }

  World& world_;
  Tenants tenants_;
  std::vector<Losses> hosts_;
  Time next_victim_at_;
};

}  // namespace

Setup shared_fleet(std::uint32_t hosts) {
  Setup setup = loaded_fleet(hosts);
  setup.writers_near_root = true;
  setup.records_per_second = 50'000;
  setup.update_bytes = 14;
  setup.record_cost = 2us;
  setup.config.private_blocks = true;
  setup.config.reclaims_by_host = true;
  return setup;
}

Slowdowns run_slowdowns(World& world, const Tenants& tenants, Duration span) {
  constexpr std::uint64_t kChangesForEachTimed = 16;
  WaitMeter accept;
  WaitMeter spared;
  WaitMeter healthy;
  world.on_accepted = [&](Position position, Time due) {
    if (position.value % kChangesForEachTimed != 0) return;
    for (WaitMeter* meter : {&accept, &spared, &healthy}) meter->enter(position, due);
    accept.reach(position, world.now());
  };
  world.alerts.clear();
  for (std::uint32_t index = 0; index < world.setup.writers; ++index) world.host(index).writer().tally = {};

  Thief thief(world, tenants);
  for (const Time end = world.now() + span; world.now() < end; world.run_for(kStep)) {
    thief.step();
    Position applied = world.oracle.head().position;
    for (std::uint32_t index = 0; index < world.setup.hosts; ++index) {
      if (thief.has_spared(index)) applied = std::min(applied, world.host(index).replica().point.position);
    }
    spared.reach(applied, world.now());
    healthy.reach(world.host(0).ledger().healthy_through(), world.now());
  }
  thief.leave();
  world.on_accepted = nullptr;

  Slowdowns result{.accept = accept.finish(world.now()),
                   .spared = spared.finish(world.now()),
                   .healthy = healthy.finish(world.now()),
                   .alerts = world.alerts.size()};
  for (std::uint32_t index = 0; index < world.setup.writers; ++index) {
    result.accepted += world.host(index).writer().tally.accepted;
    result.refused += world.host(index).writer().tally.refused;
  }
  return result;
}

std::ostream& operator<<(std::ostream& out, const Slowdowns& slowdowns) {
  out << "accepted " << slowdowns.accepted << " refused " << slowdowns.refused;
  out << " accept_ms " << slowdowns.accept << " spared_ms " << slowdowns.spared << " healthy_ms "
      << slowdowns.healthy;
  return out << " alerts " << slowdowns.alerts;
}

}  // namespace gracetree::sim
