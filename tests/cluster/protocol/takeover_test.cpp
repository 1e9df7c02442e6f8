// When the root is replaced, and when it keeps its place, in the simulator.
#include <gmock/gmock.h>

#include "cluster/protocol/scenarios.hpp"

namespace gracetree::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(ProtocolScenario, AStandbyThatCannotHearTheRootLeavesItAlone) {
  World world(small());
  world.start();
  Machine* root = world.root();
  const Epoch epoch = root->cluster_status().epoch;
  Address standby = (root->address() + 1) % 3;
  if (standby == world.store().leader()) standby = (standby + 1) % 3;
  // Its store still reaches the others, as when only the agents' port is blocked.
  for (Address other = 0; other < world.size(); ++other) world.cut_link(standby, other, /*store_too=*/false);
  world.writing = false;
  world.run_for(20s);
  EXPECT_EQ(world.root()->cluster_status().epoch, epoch);
}

TEST(ProtocolScenario, HostsThatDoubtAPausedRootStayWithIt) {
  World world(small());
  world.start();
  world.run_for(1s);
  Machine& root = *world.root();
  if (world.store().leader() == root.address()) world.store().move_leader();
  const auto parents = [&] {
    std::vector<std::optional<Address>> all(world.size());
    for (Address each = 0; each < world.size(); ++each) all[each] = world.machine(each).host_status().parent;
    return all;
  };
  const auto before = parents();
  const Epoch epoch = root.cluster_status().epoch;
  for (int pause = 0; pause < 5; ++pause) {
    root.pause();
    world.run_for(330ms);
    EXPECT_EQ(parents(), before);
    root.resume();
    world.run_for(1s);
  }
  EXPECT_EQ(world.root()->cluster_status().epoch, epoch);
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

TEST(ProtocolScenario, ARootThatOnlyTheStoreCanHearIsReplaced) {
  World world(small());
  world.start();
  const Address root = world.root()->address();
  for (Address other = 0; other < world.size(); ++other) world.cut_link(root, other, /*store_too=*/false);
  world.run_for(100ms);
  EXPECT_TRUE(world.frees_within(1900ms));
  const Epoch epoch = world.root()->cluster_status().epoch;
  world.run_for(10s);
  EXPECT_EQ(world.root()->cluster_status().epoch, epoch);
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

TEST(ProtocolScenario, ARootThatOnlyTheStandbysReachGivesWayAndNamesNobody) {
  World world(small());
  world.start();
  const Address root = world.root()->address();
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index)
    world.cut_link(root, world.host(index).address());
  world.run_for(100ms);
  EXPECT_TRUE(world.frees_within(4s));
  const Epoch epoch = world.root()->cluster_status().epoch;
  world.run_for(20s);
  EXPECT_EQ(world.root()->cluster_status().epoch, epoch);
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

TEST(ProtocolScenario, HostsThatHearNoCoordinatorDoNotUnseatTheRoot) {
  World world(small());
  world.start();
  const Epoch epoch = world.root()->cluster_status().epoch;
  world.drops = [](const Frame& frame) { return !is_for_coordinator(*frame); };
  world.run_for(2s);
  EXPECT_EQ(alerts_of(world).size(), world.setup.hosts);
  world.run_for(20s);
  EXPECT_EQ(world.root()->cluster_status().epoch, epoch);
}

/// A host falls silent, each coordinator is restarted in turn, and then a machine with that host's disk asks.
/// Returns whether frees flow again.
bool is_taken_for_a_reboot(Duration booted_after_the_silence) {
  World world(small());
  world.start();
  world.run_for(5s);
  Machine& host = world.host(world.setup.hosts - 1);
  // Its peers' words wait for it, and must not pass for fresh.
  Machine& standby = world.machine((world.root()->address() + 1) % 3);
  standby.pause();
  world.run_for(3s);
  host.crash();
  host.booted_at = world.now() + booted_after_the_silence;
  world.run_for(5s);
  standby.resume();
  for (Address each = 0; each < 3; ++each) {
    world.run_for(3s);
    world.machine(each).kill_agent();
    world.run_for(3s);
    world.machine(each).start_agent();
  }
  world.run_for(3s);
  host.boot(Disk::kKept);
  return world.frees_within(5s);
}

TEST(ProtocolScenario, ACloneIsKnownToCoordinatorsThatNeverHeardTheOriginal) {
  EXPECT_FALSE(is_taken_for_a_reboot(-3s));
}

TEST(ProtocolScenario, ATrueRebootCountsThoughItsLastWordsReachedAStandbyLate) {
  EXPECT_TRUE(is_taken_for_a_reboot(1ms));
}

void cut_root_off_with(std::uint32_t index) {
  Setup setup = small();
  setup.config.root_fanout = setup.hosts;
  World world(setup);
  world.start();
  world.run_for(1s);
  const Address root = world.root()->address();
  const Address companion = world.host(index).address();
  for (Address other = 0; other < world.size(); ++other) {
    if (other == root || other == companion) continue;
    for (const Address inside : {root, companion}) world.cut_link(inside, other, /*store_too=*/false);
  }
  world.run_for(100ms);
  const Position before = world.host(0).replica().point.position;
  EXPECT_TRUE(world.run_until([&] { return world.host(0).replica().point.position > before; }, 1900ms));
  const Epoch epoch = world.root()->cluster_status().epoch;
  world.run_for(10s);
  EXPECT_EQ(world.root()->cluster_status().epoch, epoch);
  EXPECT_THAT(alerts_of(world), ElementsAre("silent-host " + world.host(index).name()));
}

TEST(ProtocolScenario, ARootCutOffWithOneHostGivesWayThoughItCanCommit) { cut_root_off_with(7); }

TEST(ProtocolScenario, ARootCutOffWithAWriterGivesWayThoughItKeepsCommitting) { cut_root_off_with(1); }

TEST(ProtocolScenario, HostsLeaveARootThatStillReachesThemOnceItIsReplaced) {
  World world(small());
  world.start();
  const Address old_root = world.root()->address();
  if (world.store().leader() == old_root) world.store().move_leader();
  world.run_for(2s);
  for (const Address other : world.setup.config.coordinators.all()) {
    if (other != old_root) world.cut_link(old_root, other);
  }
  world.run_for(100ms);
  EXPECT_TRUE(world.frees_within(1s));
  world.run_for(3s);
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

TEST(ProtocolScenario, ARelayLostAtAnyMomentOfATakeoverIsNamedAloneAndInTime) {
  for (Duration delay = 0ms; delay <= 1200ms; delay += 50ms) {
    World world(small());
    world.start();
    world.run_for(2s);
    std::uint32_t index = 0;
    while (world.host(index).host_status().parent != world.root()->address() ||
           world.host(index).host_status().children.empty()) {
      ++index;
    }
    Machine& relay = world.host(index);
    world.root()->pause();
    world.run_for(delay);
    relay.pause();
    world.run_for(1800ms);
    EXPECT_THAT(alerts_of(world), ElementsAre("silent-host " + relay.name())) << delay.count();
  }
}

TEST(ProtocolScenario, ARootKeepsItsPlaceThroughPausesShorterThanTheTimeout) {
  World world(small());
  world.start();
  Machine* root = world.root();
  const Epoch epoch = root->cluster_status().epoch;
  if (world.store().leader() == root->address()) world.store().move_leader();
  for (int round = 0; round < 20; ++round) {
    root->pause();
    world.run_for(400ms);
    root->resume();
    world.run_for(world.events.between(1s, 2s));
  }
  EXPECT_EQ(world.root()->cluster_status().epoch, epoch);
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

Setup steadily_written() {
  Setup setup = small();
  setup.writers = 1;
  setup.records_per_second = 30'000;
  setup.writer_period = 1ms;
  setup.handler_share = setup.synchronize_chance = 0;
  return setup;
}

// The writer's slowest answer so far comes while its next records are on their way to the root.
TEST(ProtocolTakeover, RefusesNothingThoughASlowAnswerCameJustBeforeTheRootFellSilent) {
  World world(steadily_written());
  world.start();
  world.run_for(1s);
  Machine& host = world.host(0);
  host.apply_delay = 30ms;
  world.run_for(10ms);
  host.apply_delay = 0ms;
  world.run_for(4ms);
  world.root()->pause();
  world.run_for(1s);
  EXPECT_GT(host.writer().tally.slowest_answer, 400ms);
  EXPECT_EQ(refusals(world, Refusal::kBusy), 0U);
}

/// Pauses the last host for 150 ms, and tells whether a healthy wait left it out meanwhile.
bool leaves_out_a_brief_absence(World& world) {
  Machine& host = world.host(world.setup.hosts - 1);
  host.pause();
  const bool left_out = world.run_until([&] { return !world.host(0).left_out().empty(); }, 150ms);
  host.resume();
  return left_out;
}

void pause_root_until_replaced(World& world) {
  const Epoch epoch = world.root()->cluster_status().epoch;
  world.root()->pause();
  const auto is_replaced = [&] { return world.root() && world.root()->cluster_status().epoch > epoch; };
  ASSERT_TRUE(world.run_until(is_replaced, 2s));
}

TEST(ProtocolTakeover, GivesTheHostsLongerWhileTheyWorkOffTheBacklog) {
  World world(steadily_written());
  world.start();
  world.run_for(1s);
  pause_root_until_replaced(world);
  world.run_for(100ms);
  EXPECT_FALSE(leaves_out_a_brief_absence(world));
  world.run_for(500ms);
  EXPECT_TRUE(leaves_out_a_brief_absence(world));
}

TEST(ProtocolTakeover, GivesNoLongerToAHostThatFellSilentWithTheRoot) {
  World world(steadily_written());
  world.start();
  world.run_for(1s);
  // Its parent still reports it to the new root.
  world.events.after(450ms, [&] { world.host(world.setup.hosts - 1).pause(); });
  pause_root_until_replaced(world);
  EXPECT_TRUE(world.run_until([&] { return !world.host(0).left_out().empty(); }, 150ms));
}

}  // namespace
}  // namespace gracetree::sim
