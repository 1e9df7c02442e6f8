// Load past capacity, under a model that charges for frames, bytes, commits and applying. The model's times
// are exact, so these are not timed tests.
#include "harness/sim/overload.hpp"

#include <gmock/gmock.h>

#include "cluster/protocol/wire/messages.hpp"
#include "harness/sim/machine.hpp"
#include "harness/sim/store.hpp"

namespace gracetree::sim {
namespace {

/// Each record stands for ten, to keep the simulation quick.
Setup coarse_fleet(std::uint32_t hosts = 24) {
  Setup setup = loaded_fleet(hosts);
  setup.update_bytes *= 10;
  setup.record_cost *= 10;
  return setup;
}

/// The top two levels of the widest tree that a fleet of any size gets by default.
Setup widest_fleet(std::uint32_t sites) {
  TreeShape widest;
  for (std::size_t hosts = 1; hosts <= kMaxMembers; ++hosts) {
    const TreeShape shape = shape_for(hosts, sites == 0 ? "" : "far");
    widest = {std::max(widest.top, shape.top), std::max(widest.fanout, shape.fanout)};
  }
  Setup setup = coarse_fleet(std::max(sites, 1U) * widest.top * (1 + widest.fanout));
  setup.sites = sites;
  setup.config = {.fanout = widest.fanout, .root_fanout = sites == 0 ? widest.top : 0};
  return setup;
}

Setup slow_disk(Duration commit_time) {
  Setup setup = loaded_fleet(3);
  setup.update_bytes = 4096;
  setup.commit_time = commit_time;
  setup.store_kilobyte_cost = 10us;
  setup.kilobyte_cost = 1us;
  return setup;
}

constexpr double kUsualRate = 5000;
constexpr double kFloodRate = 300'000;

class ProtocolOverload : public testing::Test {
 protected:
  /// Floods a healthy cluster, checks every target of overload, and returns the flood's figures.
  static Step flood(World& world, double usual_rate = kUsualRate, std::size_t slow_hosts = 0) {
    run_step(world, usual_rate, 2s);
    const Step before = run_step(world, usual_rate, 2s);
    const Step onset = run_step(world, kFloodRate, 3s);
    const Step flooded = run_step(world, kFloodRate, 3s);
    const Step easing = run_step(world, usual_rate, 2s);
    const Step after = run_step(world, usual_rate, 2s);
    EXPECT_EQ(onset.alerts, slow_hosts) << onset;
    for (const Step& step : {before, flooded, easing, after}) EXPECT_EQ(step.alerts, 0U) << step;
    for (const Step& step : {before, onset, flooded, easing, after}) {
      EXPECT_EQ(step.epoch, 1U) << step;
      EXPECT_LT(step.slowest_answer, 1s) << step;
      EXPECT_LT(step.root_bytes_per_byte, 1.3) << "records were sent again: " << step;
    }
    EXPECT_GT(flooded.refused, 0U);
    EXPECT_GT(flooded.least_share, 0.8) << flooded;
    EXPECT_GT(flooded.accepted_per_second, 0.8 * onset.accepted_per_second) << flooded;
    EXPECT_EQ(before.refused + after.refused, 0U);
    EXPECT_LT(after.p99, 2 * before.p99) << after;
    world.drain(10s);
    return flooded;
  }
};

struct Tree {
  const char* name;
  Setup (*make)();

  friend std::ostream& operator<<(std::ostream& out, const Tree& tree) { return out << tree.name; }
};

/// What depends on how many children the root and the relays have.
class ProtocolOverloadedTree : public ProtocolOverload, public testing::WithParamInterface<Tree> {};

INSTANTIATE_TEST_SUITE_P(Shapes, ProtocolOverloadedTree,
                         testing::Values(Tree{"Small", [] { return coarse_fleet(); }},
                                         Tree{"Widest", [] { return widest_fleet(0); }},
                                         Tree{"WidestInThreeSites", [] { return widest_fleet(3); }},
                                         Tree{"WidestInFiveSites", [] { return widest_fleet(5); }}),
                         testing::PrintToStringParamName());

TEST_F(ProtocolOverload, AFloodIsServedAtTheBestRateAndEndsWithTheLoad) {
  World world(coarse_fleet());
  world.start();
  double best = 0;
  for (const double rate : {40'000, 50'000, 60'000, 80'000, 100'000})
    best = std::max(best, run_step(world, rate, 2s).accepted_per_second);
  EXPECT_GT(flood(world).accepted_per_second, 0.8 * best);
}

TEST_P(ProtocolOverloadedTree, StarvedCoordinatorsSetTheRate) {
  sim::Setup setup = GetParam().make();
  setup.store_shares_core = true;
  setup.store_kilobyte_cost = 300us;
  World world(setup);
  world.start();
  EXPECT_GT(flood(world, 1000).accepted_per_second, 4000);
}

// A starved root reads each writer's records in lumps, so one batch says little about the writers' shares.
// With these seeds, a credit that followed such a batch made verdicts late.
TEST_F(ProtocolOverload, ABatchThatOneWriterFillsDoesNotRaiseTheCreditOfAll) {
  for (const std::uint64_t seed : {17, 23, 38}) {
    sim::Setup setup = widest_fleet(3);
    setup.seed = seed;
    setup.store_shares_core = true;
    setup.store_kilobyte_cost = 300us;
    World world(setup);
    world.start();
    run_step(world, 1000, 4s);
    const Step step = run_step(world, kFloodRate, 6s);
    EXPECT_LT(step.slowest_answer, 1s) << step;
    EXPECT_GT(step.accepted_per_second, 4000) << step;
  }
}

TEST_P(ProtocolOverloadedTree, OneSlowHostSetsTheRate) {
  World world(GetParam().make());
  world.start();
  Machine& slow = world.host(20);
  slow.slowness = 1;
  slow.apply_slowness = 40;
  const double rate = flood(world, kUsualRate, 1).accepted_per_second;
  EXPECT_GT(rate, 8000) << "it applies 10,000 a second";
  EXPECT_LT(rate, 11'000);
}

TEST_F(ProtocolOverload, SlowCheckpointersSetTheRateBeforeTheLogFills) {
  sim::Setup setup = coarse_fleet();
  setup.config.log_limit = 24 << 20;
  setup.config.checkpoint_bytes = 4 << 20;
  World world(setup);
  world.start();
  for (Address checkpointer = 0; checkpointer < 3; ++checkpointer)
    world.machine(checkpointer).apply_slowness = 20;
  run_step(world, kFloodRate / 4, 4s);
  for (int second = 0; second < 5; ++second)
    EXPECT_GT(run_step(world, kFloodRate / 4, 1s).accepted_per_second, 8000);
  EXPECT_EQ(world.host(0).writer().refused(Refusal::kLogFull), 0U);
}

TEST_F(ProtocolOverload, CheckpointersThatReplayAfterARestartHoldNoWriterBack) {
  sim::Setup setup = loaded_fleet(3);
  setup.update_bytes = 4096;
  setup.kilobyte_cost = 1us;
  setup.store_kilobyte_cost = 5us;
  setup.commit_time = 24ms;
  setup.config.log_limit = 256 << 20;
  setup.config.early_checkpoint_bytes = setup.config.checkpoint_bytes;
  World world(setup);
  world.start();
  run_step(world, 3000, 6s);
  for (Address address = 0; address < 3; ++address) world.machine(address).crash();
  for (Address address = 0; address < 3; ++address) world.machine(address).boot(Disk::kKept);
  run_step(world, 3000, 2s);
  EXPECT_EQ(run_step(world, 3000, 3s).refused, 0U);
}

TEST_P(ProtocolOverloadedTree, LargeRecordsAreBoundByBytes) {
  sim::Setup setup = GetParam().make();
  setup.update_bytes = 4096;
  World world(setup);
  world.start();
  EXPECT_GT(flood(world, 300).accepted_per_second, 2000);
}

TEST_F(ProtocolOverload, ADiskThatIsSlowToFlushRefusesNothingThatItCanCarry) {
  World world(slow_disk(30ms));
  world.start();
  EXPECT_EQ(run_step(world, 3000, 2s).refused, 0U);
  for (int stall = 0; stall < 10; ++stall) {
    const Duration usual = std::exchange(world.setup.commit_cost, 150ms);
    EXPECT_EQ(run_step(world, 3000, 100ms).refused, 0U);
    world.setup.commit_cost = usual;
    EXPECT_EQ(run_step(world, 3000, 700ms).refused, 0U);
  }
}

TEST_F(ProtocolOverload, OneSlowCommitRefusesNothingOfASteadyLoad) {
  World world(slow_disk(30ms));
  world.start();
  EXPECT_EQ(run_step(world, 3000, 2s).refused, 0U);
  for (const Duration stall : {300ms, 600ms, 900ms}) {
    const Duration usual = std::exchange(world.setup.commit_cost, stall);
    EXPECT_EQ(run_step(world, 3000, 100ms).refused, 0U);
    world.setup.commit_cost = usual;
    const Step step = run_step(world, 3000, 4s);
    EXPECT_EQ(step.refused, 0U) << step;
  }
}

TEST_F(ProtocolOverload, WhatALongStallKeepsFromBeingSentIsRefusedWithinASecond) {
  World world(slow_disk(30ms));
  world.start();
  run_step(world, 3000, 2s);
  const Duration usual = std::exchange(world.setup.commit_cost, 1500ms);
  run_step(world, 3000, 100ms);
  world.setup.commit_cost = usual;
  const Step stalled = run_step(world, 3000, 1300ms);
  EXPECT_GT(stalled.refused, 0U);
  EXPECT_LT(stalled.slowest_answer, 1s) << stalled;
  run_step(world, 3000, 2s);
  EXPECT_EQ(run_step(world, 3000, 2s).refused, 0U);
}

TEST_F(ProtocolOverload, AStoreThatSuddenlyTakesLongRefusesNothingThatItCanCarry) {
  for (const Duration commit_time : {60ms, 100ms, 120ms}) {
    World world(slow_disk(2ms));
    world.start();
    EXPECT_EQ(run_step(world, 3000, 2s).refused, 0U);
    world.setup.commit_cost = commit_time;
    const Step step = run_step(world, 3000, 6s);
    EXPECT_EQ(step.refused, 0U) << step;
    EXPECT_LT(step.slowest_answer, 1s) << step;
  }
}

TEST_F(ProtocolOverload, AStoreThatSlowsUnderAFloodKeepsItsLargeBatches) {
  World world(slow_disk(2ms));
  world.start();
  run_step(world, 40'000, 2s);
  for (; world.setup.commit_cost < 150ms; world.setup.commit_cost += 15ms) run_step(world, 40'000, 500ms);
  for (int second = 0; second < 4; ++second) {
    const Step step = run_step(world, 40'000, 1s);
    EXPECT_GT(step.accepted_per_second, 400) << step;
  }
}

// Here the root's many children, or their large sets of members, make reports a large part of what it
// receives. So only requests are counted.
TEST_F(ProtocolOverload, FiveSitesAndAThousandHostsSendNoRecordTwice) {
  for (const sim::Setup& setup : {widest_fleet(5), coarse_fleet(997)}) {
    World world(setup);
    world.start();
    run_step(world, kUsualRate, 1s);
    std::uint64_t requested = 0;
    world.drops = [&](const Frame& frame) {
      if (is_for_coordinator(*frame) && std::holds_alternative<Requests>(from_frame(frame)))
        requested += frame->size();
      return false;
    };
    const std::uint64_t before = world.oracle.head().offset;
    const Step step = run_step(world, kFloodRate, 3s);
    EXPECT_LT(requested, (world.oracle.head().offset - before) * 13 / 10);
    EXPECT_LT(step.slowest_answer, 1s) << step;
    EXPECT_GT(step.refused, 0U);
    EXPECT_EQ(step.epoch, 1U);
    EXPECT_EQ(step.alerts, 0U);
  }
}

TEST_F(ProtocolOverload, AStoreThatTakesLongOverEveryCommitGetsLargeBatches) {
  World world(slow_disk(100ms));
  world.start();
  run_step(world, 3000, 3s);
  const Step steady = run_step(world, 3000, 4s);
  EXPECT_EQ(steady.refused, 0U) << steady;
  const Step flooded = run_step(world, 20'000, 4s);
  EXPECT_GT(flooded.refused, 0U);
  EXPECT_LT(flooded.slowest_answer, 1s) << flooded;
}

TEST_F(ProtocolOverload, ANewRootWithASlowStoreRefusesNothing) {
  World world(slow_disk(50ms));
  world.start();
  run_step(world, 1000, 4s);
  Machine& root = *world.root();
  if (world.store().leader() == root.address()) world.store().move_leader();
  root.crash();
  const Step step = run_step(world, 1000, 3s);
  EXPECT_EQ(step.refused, 0U) << step;
  EXPECT_LT(step.slowest_answer, 1s) << step;
}

TEST_F(ProtocolOverload, AStoreThatSuddenlySlowsIsNotTakenForAFullOne) {
  World world(slow_disk(2ms));
  world.start();
  run_step(world, 1000, 4s);
  world.setup.commit_time = 100ms;
  const Step step = run_step(world, 1000, 4s);
  EXPECT_EQ(step.refused, 0U) << step;
}

TEST_P(ProtocolOverloadedTree, WritersThatGoThroughTheTreeAreServedToo) {
  sim::Setup setup = GetParam().make();
  setup.writers = setup.hosts;
  setup.config.direct_writers = 0;
  World world(setup);
  world.start();
  run_step(world, kFloodRate, 2s);
  const Step flooded = run_step(world, kFloodRate, 3s);
  EXPECT_GT(flooded.accepted_per_second, 40'000) << flooded;
  EXPECT_GT(flooded.least_share, 0.5) << flooded;
  EXPECT_LT(flooded.slowest_answer, 1s) << flooded;
  EXPECT_LT(flooded.root_bytes_per_byte, 1.3) << flooded;
}

TEST_P(ProtocolOverloadedTree, ANewRootTakesOverAFlood) {
  World world(GetParam().make());
  world.start();
  run_step(world, kFloodRate, 2s);
  const Step before = run_step(world, kFloodRate, 2s);
  world.root()->crash();
  run_step(world, kFloodRate, 2s);
  const Step after = run_step(world, kFloodRate, 3s);
  EXPECT_GT(after.accepted_per_second, 0.8 * before.accepted_per_second) << after;
  EXPECT_EQ(after.epoch, 2U);
  EXPECT_EQ(after.alerts, 0U);
}

// The root's machine also leads the store, whose election takes most of the second.
TEST_F(ProtocolOverload, FreesFlowWithinASecondOfTheRootsDeath) {
  for (const double rate : {kUsualRate, 20 * kUsualRate}) {
    Duration worst{};
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      sim::Setup setup = coarse_fleet();
      setup.seed = seed;
      World world(setup);
      world.start();
      run_step(world, rate, 1s);
      Machine& root = *world.root();
      while (world.store().leader() != root.address()) world.store().move_leader();
      const Time start = world.now();
      seed % 2 == 0 ? root.crash() : root.kill_agent();
      world.run_for(100ms);
      EXPECT_TRUE(world.frees_within(2s));
      worst = std::max(worst, world.now() - start);
    }
    EXPECT_LE(worst, 1s) << rate << " a second; worst " << worst.count() << " us";
  }
}

// The root's silence takes 550 ms of it.
TEST_F(ProtocolOverload, DistantHostsAreReadyForTheNextRoot) {
  constexpr int kRuns = 5;
  Duration slowest_waits{};
  for (std::uint64_t seed = 1; seed <= kRuns; ++seed) {
    sim::Setup setup = loaded_fleet(42);
    setup.seed = seed;
    setup.sites = 3;
    setup.weather.handshakes = true;
    setup.kilobyte_cost = 15us;
    setup.record_cost = 1200ns;
    World world(setup);
    world.start();
    run_step(world, 50'000, 1s);
    Machine& root = *world.root();
    if (world.store().leader() == root.address()) world.store().move_leader();
    // The links from when the hosts joined would be long gone.
    for (std::uint32_t index = 0; index < setup.hosts; ++index) {
      for (const Address step : {1, 2})
        world.reset_link(world.host(index).address(), (root.address() + step) % 3);
    }
    root.crash();
    const Step step = run_step(world, 50'000, 1500ms);
    EXPECT_EQ(step.refused + step.alerts, 0U) << step;
    EXPECT_GT(step.accepted_per_second, 45'000) << step;
    slowest_waits += std::ranges::max(world.retire_to_free);
  }
  EXPECT_LT(slowest_waits / kRuns, 800ms);
}

TEST_F(ProtocolOverload, AHostThatReturnsFarBehindDoesNotStopTheWriters) {
  World world(coarse_fleet());
  world.start();
  run_step(world, kUsualRate, 1s);
  world.host(23).pause();
  EXPECT_EQ(run_step(world, kUsualRate, 30s).refused, 0U);
  world.host(23).resume();
  EXPECT_EQ(run_step(world, kUsualRate, 3s).refused, 0U);
  world.drain(5s);
}

TEST_F(ProtocolOverload, AFloodOfExpeditedRequestsAtMostDoublesTheWait) {
  sim::Setup setup = coarse_fleet();
  setup.writer_period = 200us;
  World world(setup);
  world.start();
  run_step(world, kUsualRate, 2s);
  const Step before = run_step(world, kUsualRate, 2s);
  world.setup.synchronize_chance = 1;
  EXPECT_LT(run_step(world, kUsualRate, 2s).p99, 2 * before.p99);
  EXPECT_GT(world.expedited_times.size(), 50'000U);
}

TEST_F(ProtocolOverload, TheStatusShowsWhichStageIsSlow) {
  World world(coarse_fleet());
  world.start();
  run_step(world, kUsualRate, 3s);
  const Duration usual = world.root()->cluster_status().mean_times.applying;
  world.host(17).apply_slowness = 40;
  run_step(world, kUsualRate, 3s);
  const ClusterStatus slow_host = world.root()->cluster_status();
  EXPECT_EQ(slow_host.last_host, "host17");
  EXPECT_GT(slow_host.mean_times.applying, 3 * usual);
  EXPECT_LT(slow_host.worst_times.commit, 20ms);

  world.setup.commit_cost = 400ms;
  const Step step = run_step(world, 100, 12s);
  EXPECT_GT(world.root()->cluster_status().mean_times.commit, 400ms);
  EXPECT_EQ(step.epoch, 1U);
}

}  // namespace
}  // namespace gracetree::sim
