// How the root moves without a timeout, and where the store's leader goes, in the simulator.
#include <gmock/gmock.h>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/scenarios.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ProtocolHandOver : public testing::Test {
 protected:
  static sim::Setup with(std::uint32_t coordinators) {
    sim::Setup setup = small();
    setup.config.coordinators = coordinators;
    return setup;
  }

  explicit ProtocolHandOver(std::uint32_t coordinators = 3) : world(with(coordinators)) {
    world.start();
    world.run_for(3s);
  }

  Machine& root() { return *world.root(); }
  Epoch epoch() { return root().cluster_status().epoch; }
  Machine& after_root(Address steps) {
    return world.machine((root().address() + steps) % world.setup.config.coordinators.founders());
  }

  /// Runs for `span`, and returns the longest time in which nothing more was freed.
  Duration longest_gap(Duration span) {
    Duration longest{};
    Time freed_at = world.now();
    for (const Time end = world.now() + span; world.now() < end;) {
      const Position before = world.oracle.freed_through();
      world.run_for(1ms);
      longest = std::max(longest, world.now() - freed_at);
      if (world.oracle.freed_through() > before) freed_at = world.now();
    }
    return longest;
  }

  void restart_each_in_turn() {
    for (const Address each : world.setup.config.coordinators.all()) {
      world.machine(each).restart_cleanly(500ms);
      EXPECT_LT(longest_gap(2s), 100ms) << each;
      EXPECT_EQ(world.store().leader(), root().address());
    }
    EXPECT_THAT(alerts_of(world), IsEmpty());
  }

  void kill_each_root() {
    for (int round = 0; round < 6; ++round) {
      Machine& killed = root();
      killed.kill_agent();
      EXPECT_LT(longest_gap(1s), 100ms);
      EXPECT_EQ(world.store().leader(), root().address());
      killed.start_agent();
      world.run_for(1s);
    }
    EXPECT_THAT(alerts_of(world), IsEmpty());
  }

  World world;
};

class ProtocolHandOverOfFive : public ProtocolHandOver {
 protected:
  ProtocolHandOverOfFive() : ProtocolHandOver(5) {}
};

TEST_F(ProtocolHandOver, CleanRestartsNeedNoTimeout) { restart_each_in_turn(); }
TEST_F(ProtocolHandOverOfFive, CleanRestartsNeedNoTimeout) { restart_each_in_turn(); }
TEST_F(ProtocolHandOver, AKilledRootNeedsNoTimeout) { kill_each_root(); }
TEST_F(ProtocolHandOverOfFive, AKilledRootNeedsNoTimeout) { kill_each_root(); }

TEST_F(ProtocolHandOverOfFive, AStandbyThatIsKilledWithTheRootGetsNoTurn) {
  for (const Address steps : {1, 2, 1, 4}) {
    const std::array killed{&after_root(steps), &root()};
    for (Machine* each : killed) each->kill_agent();
    EXPECT_LT(longest_gap(1s), 100ms) << steps;
    EXPECT_EQ(world.store().leader(), root().address());
    for (Machine* each : killed) each->start_agent();
    world.run_for(2s);
  }
}

TEST_F(ProtocolHandOver, ARootWhoseMemberOfTheStoreStopsNeedsNoTimeout) {
  for (int round = 0; round < 4; ++round) {
    const Address stopped = root().address();
    world.store().set_stopped(stopped, true);
    EXPECT_LT(longest_gap(1s), 100ms);
    EXPECT_NE(root().address(), stopped);
    EXPECT_EQ(world.store().leader(), root().address());
    world.store().set_stopped(stopped, false);
    world.run_for(1s);
  }
}

TEST_F(ProtocolHandOver, ARootWhoseRequestsOnlyFailForAMomentStays) {
  const Epoch before = epoch();
  world.store().mute = {root().address()};
  world.run_for(300ms);
  world.store().mute.clear();
  world.run_for(1s);
  ASSERT_NE(world.root(), nullptr);
  EXPECT_EQ(epoch(), before);
}

TEST_F(ProtocolHandOver, TheNamedStandbySucceedsAndLeadsTheStore) {
  for (const Address steps : {1, 2, 2, 1}) {
    const Address successor = after_root(steps).address();
    const Epoch before = epoch();
    root().hand_over(successor);
    EXPECT_LT(longest_gap(1s), 100ms);
    EXPECT_EQ(root().address(), successor);
    EXPECT_EQ(epoch(), before.next());
    EXPECT_EQ(world.store().leader(), successor);
  }
}

TEST_F(ProtocolHandOver, AStandbyWhoseStoreDoesNotServeIsPassedOver) {
  const Address unready = after_root(2).address();
  const Address ready = after_root(1).address();
  const Epoch before = epoch();
  world.store().mute = {unready};
  world.run_for(200ms);
  root().hand_over(unready);
  world.run_for(1s);
  EXPECT_EQ(epoch(), before);
  root().restart_cleanly(10s);
  EXPECT_LT(longest_gap(1s), 100ms);
  EXPECT_EQ(root().address(), ready);
}

TEST_F(ProtocolHandOver, ARootWithNoSuccessorStopsAtOnce) {
  Machine& stopped = root();
  world.store().mute = {after_root(1).address(), after_root(2).address()};
  world.run_for(200ms);
  stopped.restart_cleanly(10s);
  world.run_for(5ms);
  EXPECT_FALSE(stopped.running());
}

TEST_F(ProtocolHandOver, TheNextStandbyStepsInForASuccessorThatHasPaused) {
  Machine& successor = after_root(1);
  const Address other = after_root(2).address();
  successor.pause();
  root().hand_over(successor.address());
  EXPECT_LT(longest_gap(2s), 300ms);
  EXPECT_EQ(root().address(), other);
}

TEST_F(ProtocolHandOver, TheLateWordsOfARootThatHasResignedDoNotPutOffItsSuccessor) {
  Machine& successor = after_root(1);
  const Address resigned = root().address();
  const Frame late = to_frame(Lead{epoch(), Lead::Kind::kSure});
  root().hand_over(successor.address());
  for (int step = 0; step < 100; ++step)
    world.events.after(step * 1ms, [&] { successor.receive(resigned, late); });
  EXPECT_LT(longest_gap(1s), 100ms);
}

TEST_F(ProtocolHandOver, TheLateWriteOfARootThatHasResignedDoesNotPutOffItsSuccessor) {
  // One of these lands between the successor's read of the head and its claim.
  for (Duration delay = 4ms; delay < 16ms; delay += 500us) {
    const Address resigned = root().address();
    root().hand_over(std::nullopt);
    world.run_for(delay);
    const std::string stored = *world.store().content().at(kHeadKey);
    auto head = decode_stored<Head>(stored);
    ++head.writes;
    if (head.owner == resigned && world.root() == nullptr) {
      world.store().request(resigned,
                            {.if_head = stored, .puts = {{kHeadKey, share(with_checksum(encode(head)))}}},
                            [](const StoreReply&) {});
    }
    ASSERT_LT(longest_gap(1s), 100ms) << delay.count();
  }
}

TEST_F(ProtocolHandOver, TheSecondStandbyStandsIfTheFirstLosesTheStoresElection) {
  const Address second = after_root(2).address();
  world.store().lost_elections = 1;
  root().kill_agent();
  EXPECT_LT(longest_gap(2s), 250ms);
  EXPECT_EQ(world.store().leader(), second);
}

TEST_F(ProtocolHandOver, OneBrokenConnectionToEachStandbyDoesNotUnseatTheRoot) {
  const Epoch before = epoch();
  for (int round = 0; round < 10; ++round) {
    for (const Address steps : {1, 2}) after_root(steps).unreachable(root().address());
    world.run_for(230ms);
  }
  EXPECT_EQ(epoch(), before);
}

TEST_F(ProtocolHandOver, AStandbyThatAloneIsRefusedDoesNotUnseatTheRoot) {
  const Epoch before = epoch();
  const Address first = root().address();
  Machine& refused = after_root(1);
  for (int step = 0; step < 300; ++step) {
    refused.unreachable(first);
    world.run_for(10ms);
  }
  EXPECT_EQ(epoch(), before);
}

TEST_F(ProtocolHandOver, ARootWhoseDiskAloneIsSlowMovesAndIsReported) {
  for (const Duration flush : {100ms, 400ms, 900ms}) {
    Machine& slow = root();
    world.alerts.clear();
    world.store().slow_disk(slow.address(), flush);
    world.run_for(1200ms);
    EXPECT_LT(longest_gap(5s), 100ms);
    EXPECT_NE(world.root(), &slow);
    EXPECT_THAT(alerts_of(world), ElementsAre("slow-disk " + slow.name()));
    world.store().slow_disk(slow.address(), 0ms);
  }
}

TEST_F(ProtocolHandOver, ARootHandsOverThoughItsSlowDiskKeepsTheStoreFromAnsweringIt) {
  const Address slow = root().address();
  const Address chosen = after_root(2).address();  // After a timeout the other standby would come first.
  world.store().slow_disk(slow, 900ms);
  world.store().mute = {slow};
  world.run_for(3s);
  EXPECT_EQ(root().address(), chosen);
}

TEST_F(ProtocolHandOver, ALeaderOfTheStoreWhoseDiskIsSlowIsReplacedAndReported) {
  const Epoch before = epoch();
  world.run_for(30s);
  world.store().move_leader();
  world.store().heeds_summons = true;
  Machine& slow = world.machine(world.store().leader());
  world.store().slow_disk(slow.address(), 150ms);
  world.store().allowance = 600ms;
  world.run_for(1500ms);
  EXPECT_LT(longest_gap(5s), 100ms);
  EXPECT_EQ(epoch(), before);
  EXPECT_THAT(alerts_of(world), ElementsAre("slow-disk " + slow.name()));
}

TEST_F(ProtocolHandOver, TheRootStaysUnlessAMajorityOfDisksIsFarQuicker) {
  const Epoch before = epoch();
  for (const Address steps : {0, 1, 2}) {
    world.store().slow_disk(after_root(steps).address(), 200ms - 50ms * steps);
    world.run_for(steps == 0 ? 100ms : 10s);
  }
  EXPECT_EQ(epoch(), before);
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

TEST_F(ProtocolHandOver, ASlowStandbyIsTheLastChoice) {
  const Address quick = after_root(1).address();
  world.store().slow_disk(after_root(2).address(), 200ms);
  world.run_for(2s);
  root().hand_over(std::nullopt);
  EXPECT_LT(longest_gap(1s), 100ms);
  EXPECT_EQ(root().address(), quick);
}

TEST_F(ProtocolHandOver, TheRootSummonsTheStoresLeaderLessAndLessOften) {
  const std::uint64_t before = world.store().summonses();
  world.store().move_leader();
  world.run_for(30s);
  EXPECT_EQ(world.store().summonses() - before, 4U);
  world.store().heeds_summons = true;
  EXPECT_LT(longest_gap(25s), 100ms);
  EXPECT_EQ(world.store().leader(), root().address());
}

}  // namespace
}  // namespace gracetree::sim
