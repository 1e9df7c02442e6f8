// Coordinators that are known to be starved of cores, in the simulator.
#include <gtest/gtest.h>

#include "cluster/protocol/scenarios.hpp"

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

}  // namespace
}  // namespace gracetree::sim
