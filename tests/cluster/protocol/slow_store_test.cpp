// A store whose slowness the coordinators can explain, in the simulator.
#include <gtest/gtest.h>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/scenarios.hpp"

namespace gracetree::sim {
namespace {

class ProtocolSlowStore : public testing::TestWithParam<int> {
 protected:
  static Head head_of(World& world) { return decode_stored<Head>(*world.store().content().at(kHeadKey)); }

  static Duration commit() { return GetParam() * 1ms; }
  static void slow_down(World& world) {
    world.setup.commit_time = commit();
    world.store().allowance = world.setup.config.coordinators.is_lone() ? 0s : 3 * commit();
  }
  static void recover(World& world) {
    world.setup.commit_time = 2ms;
    world.drain(20s + 2 * commit());
  }
};

TEST_P(ProtocolSlowStore, KeepsItsRoot) {
  for (const std::uint32_t coordinators : {1, 3}) {
    sim::Setup setup = small();
    setup.config.coordinators = coordinators;
    World world(setup);
    world.start();
    const Head before = head_of(world);
    slow_down(world);
    world.run_for(12 * commit());
    EXPECT_EQ(head_of(world).epoch, before.epoch);
    EXPECT_GE(head_of(world).point.batches, before.point.batches + 8);
    recover(world);
  }
}

TEST_P(ProtocolSlowStore, NamesADeadHostInTime) {
  for (const std::uint32_t coordinators : {1, 3}) {
    sim::Setup setup = small();
    setup.config.coordinators = coordinators;
    World world(setup);
    world.start();
    slow_down(world);
    world.host(4).crash();
    world.run_for(2s);
    EXPECT_EQ(alerts_of(world), std::vector<std::string>{"silent-host host4"}) << coordinators;
    world.run_for(4 * commit());
    EXPECT_EQ(world.alerts.size(), 1U);
  }
}

TEST_P(ProtocolSlowStore, ReplacesADeadRootOnce) {
  World world(small());
  world.start();
  const Epoch before = head_of(world).epoch;
  Machine& dead = *world.root();
  slow_down(world);
  dead.crash();
  world.run_for(5s + 12 * commit());
  EXPECT_NE(world.root(), nullptr);
  EXPECT_EQ(head_of(world).epoch, before.next());
  dead.boot(Disk::kKept);
  recover(world);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ProtocolSlowStore, testing::Values(1000, 3000, 8000));

}  // namespace
}  // namespace gracetree::sim
