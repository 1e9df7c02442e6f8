// How staged loads end, in the simulator.
#include <gmock/gmock.h>

#include "cluster/protocol/scenarios.hpp"

namespace gracetree::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ProtocolLoad : public testing::Test {
 protected:
  ProtocolLoad() { world.start(); }

  Loads& loads(std::uint32_t host) { return world.host(host).loads(); }
  bool ends_within(std::uint32_t host, Duration limit) {
    return world.run_until([&] { return !loads(host).loading(); }, limit);
  }

  World world{small()};
};

TEST_F(ProtocolLoad, HoldsUpNoFreeWhileHostsBuild) {
  for (std::uint32_t host = 0; host < world.setup.hosts; ++host) loads(host).build_time = 1s * (1 + host % 3);
  world.retire_to_free.clear();
  loads(6).begin();
  ASSERT_TRUE(ends_within(6, 4s));
  world.drain(5s);
  EXPECT_THAT(loads(6).endings, ElementsAre("switched"));
  EXPECT_LT(*std::max_element(world.retire_to_free.begin(), world.retire_to_free.end()), 100ms);
}

TEST_F(ProtocolLoad, EndsThoughEveryBatchHasControls) {
  world.setup.handler_share = 1;
  world.setup.records_per_second = 4000;
  world.setup.commit_time = 20ms;
  world.run_for(1s);
  loads(6).begin();
  EXPECT_TRUE(ends_within(6, 1s));
}

TEST_F(ProtocolLoad, IsAbortedIfASilentHostsHeapIsTooSmall) {
  Machine& small_host = world.host(7);
  small_host.kill_agent();
  small_host.heap_bytes = 1ULL << 40;
  small_host.start_agent();
  world.run_for(2s);
  small_host.pause();
  for (Address each = 0; each < 3; ++each)
    world.machine(each).loads().needed_bytes = small_host.heap_bytes + 1;
  loads(3).begin();
  EXPECT_TRUE(ends_within(3, 20s));
  EXPECT_THAT(loads(3).endings, ElementsAre(testing::HasSubstr("too small a heap")));
}

TEST_F(ProtocolLoad, RivalsTakeTurns) {
  for (const std::uint32_t host : {1, 4, 7}) loads(host).begin();
  world.drain(5s);
  EXPECT_EQ(world.oracle.switches(), 3U);
}

TEST_F(ProtocolLoad, WaitsForASecondCoordinatorsFlush) {
  world.machine(1).disk_full = world.machine(2).disk_full = true;
  loads(3).begin();
  EXPECT_FALSE(ends_within(3, 20s));
  world.machine(2).disk_full = false;
  EXPECT_TRUE(ends_within(3, 1s));
  EXPECT_THAT(loads(3).endings, ElementsAre("switched"));
}

TEST_F(ProtocolLoad, IsAbortedIfNoSecondCoordinatorEverFlushes) {
  world.machine(1).disk_full = world.machine(2).disk_full = true;
  loads(3).begin();
  EXPECT_TRUE(ends_within(3, 40s));
  EXPECT_THAT(loads(3).endings, ElementsAre(testing::HasSubstr("flush")));
  EXPECT_EQ(world.oracle.switches(), 0U);
}

TEST_F(ProtocolLoad, IsNotAbortedWhileTheFileIsStillReachingACoordinator) {
  world.machine(1).disk_full = world.machine(2).disk_full = true;
  world.machine(2).loads().arriving = true;
  loads(3).begin();
  EXPECT_FALSE(ends_within(3, 45s));
  world.machine(2).loads().arriving = false;
  EXPECT_FALSE(ends_within(3, 20s));
  EXPECT_TRUE(ends_within(3, 100s));
  EXPECT_THAT(loads(3).endings, ElementsAre(testing::HasSubstr("flush")));
}

TEST_F(ProtocolLoad, WaitsForASecondCoordinatorsBuildAndIsAbortedByItsShortage) {
  world.machine(1).loads().build_time = world.machine(2).loads().build_time = 10s;
  loads(3).begin();
  EXPECT_FALSE(ends_within(3, 5s));
  world.machine(2).loads().short_of_room = true;
  EXPECT_TRUE(ends_within(3, 1s));
  EXPECT_THAT(loads(3).endings, ElementsAre(testing::HasSubstr("short of room")));
  EXPECT_EQ(world.oracle.switches(), 0U);
}

TEST_F(ProtocolLoad, WaitsForTheRootsOwnBuildButNotForEver) {
  world.root()->loads().build_time = 1h;
  loads(3).begin();
  EXPECT_FALSE(ends_within(3, 5s));
  EXPECT_TRUE(ends_within(3, 10s));
  EXPECT_THAT(loads(3).endings, ElementsAre("switched"));
}

TEST_F(ProtocolLoad, IsAbortedIfNoSecondCoordinatorEverBuilds) {
  world.machine(1).loads().build_time = world.machine(2).loads().build_time = 1000s;
  loads(3).begin();
  EXPECT_TRUE(ends_within(3, 60s));
  EXPECT_THAT(loads(3).endings, ElementsAre(testing::HasSubstr("build")));
}

TEST_F(ProtocolLoad, AKilledLoaderBlocksNoOther) {
  loads(5).build_time = 1s;
  loads(3).begin();
  world.run_for(500ms);
  loads(3).kill_loader();
  loads(4).begin();
  EXPECT_TRUE(ends_within(4, 6s));
  EXPECT_EQ(world.oracle.switches(), 1U);
}

TEST_F(ProtocolLoad, ASilentOriginIsWaitedForOnlyWhileTooFewCoordinatorsHaveTheFile) {
  const std::uint32_t leaf = world.setup.hosts - 1;
  world.machine(1).disk_full = world.machine(2).disk_full = true;
  world.machine(2).loads().arriving = true;
  loads(leaf).begin();
  world.run_for(500ms);
  world.host(leaf).pause();
  loads(4).begin();
  EXPECT_FALSE(ends_within(4, 30s));
  world.machine(1).disk_full = false;
  EXPECT_FALSE(ends_within(4, 10s));
  EXPECT_TRUE(ends_within(4, 10s));
  EXPECT_THAT(loads(4).endings, ElementsAre("switched"));
}

TEST_F(ProtocolLoad, ACopyBetweenCoordinatorsExcusesNoSilentOrigin) {
  const std::uint32_t leaf = world.setup.hosts - 1;
  for (const Address standby : {1, 2}) {
    world.machine(standby).disk_full = true;
    world.machine(standby).loads().arriving = true;
  }
  world.machine(1).loads().second_hand = true;
  loads(leaf).begin();
  world.run_for(500ms);
  world.host(leaf).pause();
  const auto has_ended = [&] { return world.host(0).ledger().files().loads_ended() != 0; };
  EXPECT_FALSE(world.run_until(has_ended, 20s)) << "one of the two copies still comes from the host";
  world.machine(2).loads().second_hand = true;
  EXPECT_TRUE(world.run_until(has_ended, 5s));
  EXPECT_EQ(world.oracle.switches(), 0U);
}

// The root keeps the origin's last report for a while, and other hosts go on writing.
TEST_F(ProtocolLoad, IsNotSwitchedToAfterRecordsThatFollowedItsLoadersDeath) {
  const std::uint32_t leaf = world.setup.hosts - 1;
  ASSERT_THAT(world.host(leaf).host_status().children, IsEmpty());
  loads(0).build_time = 500ms;
  loads(leaf).begin();
  world.run_for(400ms);
  loads(leaf).kill_loader();
  world.host(leaf).pause();
  world.run_for(2s);
  world.host(leaf).resume();
  world.drain(5s);
  EXPECT_EQ(world.oracle.switches(), 0U);
}

TEST_F(ProtocolLoad, NeverFollowsARecordThatItsSlowlyDyingLoaderDidNotOutlive) {
  world.setup.weather.latency = 20ms;
  world.run_for(1s);
  unsigned tries = 0;
  for (Duration lives = 300ms; lives < 1200ms; lives += 50ms, ++tries) {
    loads(7).begin();
    world.run_for(lives);
    loads(7).signal_loader(Loads::Loader::kDying);
    ASSERT_TRUE(ends_within(7, 15s));
  }
  EXPECT_GT(world.oracle.switches(), 0U);
  EXPECT_LT(world.oracle.switches(), tries);
}

TEST_F(ProtocolLoad, APausedLoaderHoldsUpNoRecordAndSwitchesWhenItGoesOn) {
  loads(7).begin();
  world.run_for(100ms);
  loads(7).signal_loader(Loads::Loader::kPaused);
  world.retire_to_free.clear();
  EXPECT_FALSE(ends_within(7, 5s));
  EXPECT_LT(*std::max_element(world.retire_to_free.begin(), world.retire_to_free.end()), 100ms);
  loads(7).signal_loader(Loads::Loader::kRunning);
  ASSERT_TRUE(ends_within(7, 500ms));
  EXPECT_THAT(loads(7).endings, ElementsAre("switched"));
}

TEST_F(ProtocolLoad, ALoaderThatStaysPausedBlocksNoOther) {
  loads(7).begin();
  world.run_for(100ms);
  loads(7).signal_loader(Loads::Loader::kPaused);
  loads(4).begin();
  ASSERT_TRUE(ends_within(4, 12s));
  EXPECT_THAT(loads(7).endings, ElementsAre("the loader does not answer"));
  EXPECT_THAT(loads(4).endings, ElementsAre("switched"));
}

TEST_F(ProtocolLoad, SwitchesUnderSteadyWritesThoughItsOriginIsFarAway) {
  world.setup.weather.latency = 100ms;
  world.run_for(3s);
  loads(7).begin();
  ASSERT_TRUE(ends_within(7, 15s));
  EXPECT_THAT(loads(7).endings, ElementsAre("switched"));
}

TEST_F(ProtocolLoad, IsAbortedIfItsOriginStaysBehindTheLog) {
  const std::uint32_t leaf = world.setup.hosts - 1;
  ASSERT_THAT(world.host(leaf).host_status().children, IsEmpty());
  loads(leaf).lags = true;
  loads(leaf).begin();
  ASSERT_TRUE(ends_within(leaf, 60s));
  EXPECT_THAT(loads(leaf).endings, ElementsAre(testing::HasSubstr("too far behind")));
  EXPECT_EQ(world.oracle.switches(), 0U);
  EXPECT_TRUE(world.frees_within(1s));
}

TEST_F(ProtocolLoad, AHostThatIsShortOfRoomAbortsItByName) {
  loads(7).short_of_room = true;
  loads(3).begin();
  ASSERT_TRUE(ends_within(3, 1s));
  EXPECT_THAT(loads(3).endings, ElementsAre("host7 is short of room"));
  EXPECT_EQ(world.oracle.switches(), 0U);
}

TEST_F(ProtocolLoad, ASilentHostIsSwitchedWithoutAndHoldsFreesUntilItHasBuilt) {
  world.host(7).pause();
  loads(3).begin();
  ASSERT_TRUE(ends_within(3, 3s));
  loads(7).build_time = 2s;
  world.host(7).resume();
  EXPECT_FALSE(world.frees_within(1500ms));
  world.drain(5s);
}

TEST_F(ProtocolLoad, OneHostThatNeverGetsReadyIsNotWaitedForLong) {
  loads(7).build_time = 1h;
  loads(3).begin();
  EXPECT_TRUE(ends_within(3, 12s));
}

TEST_F(ProtocolLoad, SlowHostsAreNotWaitedForLongIfHalfOfThoseThatAnswerAreReady) {
  world.host(world.setup.hosts - 1).pause();
  const std::uint32_t answering = world.setup.hosts - 1;
  for (std::uint32_t host = (answering + 1) / 2; host < answering; ++host) loads(host).build_time = 1h;
  loads(0).begin();
  EXPECT_TRUE(ends_within(0, 20s));
}

TEST_F(ProtocolLoad, OutlivesTheRootAndAReturningCoordinatorFetchesTheFile) {
  loads(5).build_time = 1s;
  loads(3).begin();
  world.run_for(500ms);
  Machine& root = *world.root();
  root.crash();
  ASSERT_TRUE(ends_within(3, 3s));
  EXPECT_THAT(loads(3).endings, ElementsAre("switched"));
  root.boot(Disk::kEmpty);
  world.drain(5s);
  EXPECT_EQ(root.loads().flushed().size(), 1U);
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

}  // namespace
}  // namespace gracetree::sim
