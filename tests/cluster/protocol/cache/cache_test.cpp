// Hosts that start from their caches, in the simulator.
#include <gmock/gmock.h>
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

void return_with_last_copy(bool is_trimmed, bool is_damaged) {
  sim::Setup setup = is_trimmed ? with_small_log() : small();
  setup.cache_stretch = 1000;
  World world(setup);
  world.start();
  world.run_for(2s);
  Machine& host = world.host(6);
  host.crash();
  host.fork_cache();
  if (is_damaged) host.damage_cache();
  const LogPoint cached = host.cache().point;
  world.fence(host.incarnation());
  world.run_for(is_trimmed ? 20s : 1s);
  ASSERT_EQ(world.host(0).ledger().trimmed().batches > cached.batches, is_trimmed);
  host.boot(Disk::kKept);
  world.run_for(10s);
  EXPECT_THAT(alerts_of(world), testing::Contains(testing::StartsWith("log-lost")));
  EXPECT_EQ(host.state(), HostState::kCatchingUp);
  EXPECT_EQ(host.cache().point, cached);
  EXPECT_EQ(host.replica().point, is_damaged ? LogPoint{} : cached);
}

TEST(ProtocolCaches, ALastCopyDoesNotGiveWayToALogThatWasTrimmedPastIt) {
  return_with_last_copy(/*is_trimmed=*/true, /*is_damaged=*/false);
}

TEST(ProtocolCaches, ALastCopyDoesNotGiveWayIfItsReplayFails) {
  for (const bool is_trimmed : {false, true}) return_with_last_copy(is_trimmed, /*is_damaged=*/true);
}

}  // namespace
}  // namespace gracetree::sim
