// Members that are cut off from the root, but not from each other, in the simulator.
#include <gtest/gtest.h>

#include "cluster/protocol/scenarios.hpp"

namespace gracetree::sim {
namespace {

/// The parameter is the number of sites.
class ProtocolDetour : public testing::TestWithParam<std::uint32_t> {
 protected:
  static sim::Setup setup() {
    sim::Setup setup{.hosts = 18, .sites = GetParam()};
    setup.config.fanout = 2;
    setup.weather.handshakes = true;
    return setup;
  }

  ProtocolDetour() : world(setup()) {
    world.start();
    world.run_for(3s);
    root = world.root()->address();
  }

  void cut_from_coordinators(const Machine& host) {
    for (Address coordinator = 0; coordinator < 3; ++coordinator) world.cut_link(coordinator, host.address());
  }

  World world;
  Address root = 0;
};

TEST_P(ProtocolDetour, EachChildOfTheRootGoesRoundACutAndMovesBack) {
  unsigned tried = 0;
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index) {
    const Machine& host = world.host(index);
    if (host.host_status().parent != root) continue;
    ++tried;
    world.cut_link(root, host.address());
    EXPECT_TRUE(world.frees_within(2s)) << host.name();
    world.run_for(5s);
    EXPECT_TRUE(world.frees_within(300ms)) << host.name();
    world.heal();
    world.run_for(10s);
    EXPECT_EQ(host.host_status().parent, root);
  }
  EXPECT_GE(tried, 2U);
  EXPECT_EQ(alerts_of(world), std::vector<std::string>{});
  world.drain(5s);
}

TEST_P(ProtocolDetour, AThirdOfTheHostsGoRoundACutFromEveryCoordinator) {
  for (std::uint32_t index = 1; index < world.setup.hosts; index += 3)
    cut_from_coordinators(world.host(index));
  EXPECT_TRUE(world.frees_within(2s));
  world.run_for(5s);
  EXPECT_TRUE(world.frees_within(300ms));
  world.heal();
  world.drain(5s);
}

TEST_P(ProtocolDetour, ARestartedAgentGoesRoundACut) {
  Machine& host = world.host(4);
  world.cut_link(root, host.address());
  host.kill_agent();
  world.run_for(1s);
  host.start_agent();
  EXPECT_TRUE(world.frees_within(2s));
  world.heal();
  world.drain(5s);
}

TEST_P(ProtocolDetour, ARestartedAgentGoesRoundACutFromEveryCoordinator) {
  Machine& host = world.host(4);
  cut_from_coordinators(host);
  cut_from_coordinators(world.host(5));
  host.kill_agent();
  world.run_for(1s);
  host.start_agent();
  EXPECT_TRUE(world.frees_within(2s));
  world.heal();
  world.drain(5s);
}

TEST_P(ProtocolDetour, ARebootedHostJoinsAnewBehindACut) {
  Machine& host = world.host(4);
  cut_from_coordinators(host);
  host.crash();
  world.run_for(2s);
  host.boot(Disk::kKept);
  EXPECT_TRUE(world.frees_within(2s));
  EXPECT_TRUE(world.run_until([&] { return world.all_joined(); }, 5s));
  world.heal();
  world.drain(5s);
}

TEST_P(ProtocolDetour, AFencedHostBehindACutIsStoppedAndReported) {
  Machine& host = world.host(4);
  cut_from_coordinators(host);
  host.pause();
  world.run_for(3s);
  world.oracle.write_off(host.incarnation());
  world.fence(host.incarnation());
  EXPECT_TRUE(world.frees_within(2s));
  host.resume();
  world.run_for(3s);
  EXPECT_EQ(host.state(), HostState::kFenced);
  EXPECT_FALSE(host.host_status().announcing);
  EXPECT_EQ(alerts_of(world), (std::vector<std::string>{"silent-host host4", "breach host4"}));
}

TEST_P(ProtocolDetour, AHostBehindACutGetsBatchesThatNoRelayHasAndMovesBack) {
  Machine& host = world.host(4);
  const std::optional<Address> parent = host.host_status().parent;
  cut_from_coordinators(host);
  host.pause();
  world.run_for(3s);
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index) {
    if (index == 4) continue;
    world.host(index).kill_agent();
    world.host(index).start_agent();
  }
  world.run_for(3s);
  host.resume();
  EXPECT_TRUE(world.frees_within(2s));
  world.alerts.clear();
  world.run_for(15s);
  EXPECT_EQ(alerts_of(world), std::vector<std::string>{});
  world.heal();
  world.run_for(10s);
  EXPECT_EQ(host.host_status().parent, parent);
  world.drain(5s);
}

INSTANTIATE_TEST_SUITE_P(Sites, ProtocolDetour, testing::Values(0, 3));

}  // namespace
}  // namespace gracetree::sim
