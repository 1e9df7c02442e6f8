#include "harness/sim/age.hpp"

#include <ostream>

#include "harness/sim/machine.hpp"
#include "harness/sim/measure.hpp"
#include "harness/sim/store.hpp"

namespace gracetree::sim {
namespace {

constexpr int kTakeovers = 12;

Condition examine(World& world) {
  Condition condition;
  world.run_for(3s);
  world.retire_to_free.clear();
  for (int sample = 0; sample < 200; ++sample) {
    world.run_for(100ms);
    condition.ledger_bytes =
        std::max<std::uint64_t>(condition.ledger_bytes, encode(world.host(0).ledger()).size());
    condition.store_bytes = std::max(condition.store_bytes, world.store().bytes());
  }
  std::vector<Duration>& samples = world.retire_to_free;
  std::sort(samples.begin(), samples.end());
  condition.p99 = samples.at(samples.size() * 99 / 100);
  for (int takeover = 0; takeover < kTakeovers; ++takeover) {
    Machine& root = *world.root();
    // The model draws the length of the store's election at random, and it would hide the takeover's own.
    if (world.store().leader() == root.address()) world.store().move_leader();
    const Time start = world.now();
    root.kill_agent();
    root.start_agent();
    expect(world.frees_within(5s), "stuck: a takeover did not end");
    condition.takeover += (world.now() - start) / kTakeovers;
    world.run_for(2s);
  }
  return condition;
}

void restart_one(World& world) {
  Machine& machine = world.machine(static_cast<Address>(world.events.below(world.size())));
  if (machine.is_coordinator() || machine.writes()) {
    machine.kill_agent();
    machine.start_agent();
  } else {
    machine.crash();
    machine.boot(Disk::kKept);
  }
}

}  // namespace

Setup ageing_setup(std::uint32_t hosts) {
  Setup setup{.hosts = hosts, .writers = 2, .records_per_second = 2000, .handler_share = 0.01};
  setup.client_for_each_record = true;
  setup.restore_time = 20ms;
  setup.frame_cost = 20us;
  setup.kilobyte_cost = setup.store_kilobyte_cost = 10us;
  setup.config.fanout = 3;
  setup.config.batch_interval = 10ms;
  setup.config.early_checkpoint_bytes = setup.config.checkpoint_bytes = 400'000;
  setup.config.cache_bytes = setup.config.window_bytes = 400'000;
  return setup;
}

Ageing run_ageing(World& world, std::uint64_t clients) {
  world.start();
  // The table of clients has a fixed size, which a busy cluster reaches within seconds.
  expect(world.run_until([&] { return world.oracle.records() > 2 * ClientTable::kMaxSpans; }, 100s),
         "stuck: records were not accepted");
  Ageing ageing{.young = examine(world)};
  for (const std::uint64_t end = world.oracle.records() + clients; world.oracle.records() < end;
       ++ageing.restarts) {
    restart_one(world);
    world.run_for(world.events.between(0ms, 300ms));
  }
  world.drain(30s);
  ageing.old = examine(world);
  ageing.clients = world.oracle.records();
  const auto& [young, old, all_clients, restarts] = ageing;
  expect(5 * old.p99 <= 6 * young.p99, "aged: frees take longer");
  expect(5 * old.takeover <= 6 * young.takeover, "aged: a takeover takes longer");
  expect(5 * old.ledger_bytes <= 6 * young.ledger_bytes, "aged: the ledger has grown");
  expect(5 * old.store_bytes <= 6 * young.store_bytes, "aged: the store has grown");
  return ageing;
}

std::ostream& operator<<(std::ostream& out, const Ageing& ageing) {
  const auto& [young, old, clients, restarts] = ageing;
  return out << "clients " << clients << " restarts " << restarts << " p99_ms " << milliseconds(young.p99)
             << " to " << milliseconds(old.p99) << " takeover_ms " << milliseconds(young.takeover) << " to "
             << milliseconds(old.takeover) << " ledger_bytes " << young.ledger_bytes << " to "
             << old.ledger_bytes << " store_bytes " << young.store_bytes << " to " << old.store_bytes;
}

}  // namespace gracetree::sim
