// Hosts that start from their caches, in the simulator.
#include <gtest/gtest.h>

#include "cluster/protocol/scenarios.hpp"

namespace gracetree::sim {
namespace {

/// Returns once every host is a member again.
void lose_power(World& world) {
  for (Address address = 0; address < world.size(); ++address) world.machine(address).crash();
  world.run_for(1s);
  for (Address address = 0; address < world.size(); ++address) world.machine(address).boot(Disk::kKept);
  const auto all_joined = [&] {
    for (std::uint32_t index = 0; index < world.setup.hosts; ++index) {
      if (world.host(index).state() != HostState::kMember) return false;
    }
    return true;
  };
  EXPECT_TRUE(world.run_until(all_joined, 30s));
}

TEST(ProtocolCaches, AfterAPowerLossNoHostFetchesACheckpoint) {
  sim::Setup setup = with_small_log();
  setup.hosts = 40;
  setup.cache_stretch = 1000;
  World world(setup);
  world.start();
  world.run_for(10s);
  lose_power(world);
  for (std::uint32_t index = 0; index < setup.hosts; ++index) {
    EXPECT_EQ(world.host(index).cache_replays, 1U);
    EXPECT_EQ(world.host(index).restores, 0U);
  }
  world.drain(10s);
}

TEST(ProtocolCaches, BadOnesCostOnlyTimeEvenBeforeTheFirstCheckpoint) {
  for (sim::Setup setup : {small(), with_small_log()}) {
    setup.cache_stretch = 1000;
    setup.bad_caches = 1;
    World world(setup);
    world.start();
    world.run_for(5s);
    lose_power(world);
    for (std::uint32_t index = 0; index < setup.hosts; ++index)
      EXPECT_EQ(world.host(index).cache_replays, 0U);
    world.drain(10s);
    EXPECT_EQ(alerts_of(world), std::vector<std::string>{});
  }
}

}  // namespace
}  // namespace gracetree::sim
