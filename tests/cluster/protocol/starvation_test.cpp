// Members that are short of cores, in the simulator.
#include <gtest/gtest.h>

#include "cluster/protocol/scenarios.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::sim {
namespace {

TEST(ProtocolStarvation, ARootThatRunsOnceASecondKeepsItsSeatAndItsChildren) {
  World world(small());
  world.start();
  Machine& root = *world.root();
  const Epoch epoch = root.cluster_status().epoch;
  root.starvation = 3s;
  for (int turn = 0; turn < 20; ++turn) {
    root.pause();
    world.run_for(1s);
    EXPECT_TRUE(world.host(0).host_status().rooted);
    root.resume();
    EXPECT_TRUE(world.frees_within(200ms));
  }
  EXPECT_EQ(root.cluster_status().epoch, epoch);
  EXPECT_EQ(alerts_of(world), std::vector<std::string>{});
  world.drain(5s);
}

TEST(ProtocolStarvation, AStarvedRootThatDiesIsReplacedThatMuchLater) {
  World world(small());
  world.start();
  Machine& root = *world.root();
  root.starvation = 3s;
  root.crash();
  world.run_for(100ms);
  EXPECT_TRUE(world.frees_within(root.starvation + 2s));
}

/// Three relays, each with nine leaves.
Setup two_levels(Duration batch_interval) {
  Setup setup{.hosts = 30, .writers = 1, .records_per_second = 2000, .writer_period = batch_interval};
  setup.config = {.fanout = 9, .root_fanout = 3};
  setup.config.batch_interval = batch_interval;
  setup.commit_time = setup.grace_period = 500us;
  return setup;
}

Machine& a_relay(World& world) {
  for (std::uint32_t index = 1;; ++index) {
    if (!world.host(index).host_status().children.empty()) return world.host(index);
  }
}

/// How many messages of one kind are sent during the next `span`.
template <typename Kind>
std::size_t count_sent(World& world, Duration span) {
  std::size_t count = 0;
  world.drops = [&count](const Frame& frame) {
    count += std::holds_alternative<Kind>(from_frame(frame)) ? 1 : 0;
    return false;
  };
  world.run_for(span);
  world.drops = nullptr;
  return count;
}

TEST(ProtocolStarvation, HostsThatAreBusyThemselvesGiveTheirParentLonger) {
  World world(two_levels(4ms));
  world.start();
  world.run_for(1s);
  const auto moves_in_a_hiccup = [&world, &relay = a_relay(world)] {
    relay.pause();
    const std::size_t moves = count_sent<Attach>(world, 45ms);
    relay.resume();
    return moves;
  };
  for (const Duration delay : {40ms, 0ms}) {
    for (std::uint32_t index = 0; index < world.setup.hosts; ++index) world.host(index).apply_delay = delay;
    world.run_for(20ms);
  }
  EXPECT_EQ(moves_in_a_hiccup(), 0U);
  world.run_for(300ms);
  EXPECT_GT(moves_in_a_hiccup(), 0U);
}

// Each request costs the relay a handshake.
TEST(ProtocolStarvation, ARestartedRelayIsNotAskedForNewsByAllItsMembersAtOnce) {
  World world(two_levels(8ms));
  world.start();
  world.run_for(1s);
  Machine& relay = a_relay(world);
  relay.stop_agent();
  world.run_for(150ms);
  relay.start_agent();
  world.run_for(100ms);
  std::size_t all = 0;
  std::size_t most = 0;
  for (int step = 0; step < 50; ++step) {
    const std::size_t requests = count_sent<HeadRequest>(world, 10ms);
    all += requests;
    most = std::max(most, requests);
  }
  EXPECT_LT(5 * most, all);
}

}  // namespace
}  // namespace gracetree::sim
