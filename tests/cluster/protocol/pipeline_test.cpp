// Several commits in flight among distant coordinators, in the simulator.
#include <gmock/gmock.h>

#include "cluster/protocol/coordinator/distances.hpp"
#include "cluster/protocol/scenarios.hpp"
#include "harness/sim/campaigns.hpp"

namespace gracetree::sim {
namespace {

using testing::IsEmpty;

#ifdef GRACETREE_SANITIZED
constexpr std::uint64_t kSeeds = 2;
#else
constexpr std::uint64_t kSeeds = 40;
#endif

/// The hosts are beside the first coordinator, which starts as the root.
sim::Setup apart(Duration round_trip, std::uint32_t coordinators = 3) {
  sim::Setup setup{.hosts = 4, .writers = 2, .records_per_second = 4000, .writer_period = 1ms};
  setup.config.coordinators = coordinators;
  setup.weather.coordinators_apart = {round_trip / 2};
  return setup;
}

class ProtocolPipeline : public testing::Test {
 protected:
  void start(const sim::Setup& setup) {
    world = std::make_unique<World>(setup);
    world->start();
    world->run_for(5s);
    ASSERT_EQ(world->root()->address(), 0U);
    ASSERT_EQ(world->store().leader(), 0U);
  }

  /// The time within which that share of the next `span`'s records are accepted.
  Duration time_to_accept(double share, Duration span = 2s) {
    std::vector<Duration> waits;
    world->on_accepted = [&](Position, Time due) { waits.push_back(world->now() - due); };
    world->run_for(span);
    world->on_accepted = nullptr;
    std::ranges::sort(waits);
    return waits.at(static_cast<std::size_t>(share * static_cast<double>(waits.size() - 1)));
  }

  std::uint64_t writes_in(Duration span) {
    const std::uint64_t before = world->store().writes();
    world->run_for(span);
    return world->store().writes() - before;
  }

  std::unique_ptr<World> world;
};

TEST_F(ProtocolPipeline, ARecordWaitsForAboutOneRoundTrip) {
  for (const std::uint32_t coordinators : {3, 5}) {
    for (const Duration round_trip : {20ms, 60ms}) {
      start(apart(round_trip, coordinators));
      EXPECT_LT(time_to_accept(0.99), round_trip + 14ms) << coordinators;
      world->drain(5s);
    }
  }
}

TEST_F(ProtocolPipeline, CommitsGoOneAtATimeWhereDisksTakeTheTime) {
  for (const Duration round_trip : {0ms, 10ms}) {
    sim::Setup setup = apart(round_trip);
    setup.commit_time = 60ms;  // The model takes at least three quarters of that.
    start(setup);
    EXPECT_LE(writes_in(1s), 1s / (45ms + round_trip));
  }
}

TEST(ProtocolDistances, OnlyAnswersThatAgreeShowADistance) {
  const auto distance_from = [](const std::vector<Duration>& round_trips) {
    protocol::Distances distances;
    for (const Duration each : round_trips) distances.note(1, each, Time());
    return distances.to_majority(Config(), Time());
  };
  EXPECT_EQ(distance_from({21ms, 90ms, 20ms}), 20ms);
  EXPECT_EQ(distance_from({20ms, 20ms}), 0ms);
  EXPECT_EQ(distance_from({26ms, 7ms, 15ms}), 0ms);
}

TEST_F(ProtocolPipeline, AWriteThatOvertakesAnotherIsRepeatedWithNoTimeout) {
  start(apart(20ms));
  world->store().overtaking = 0.02;
  EXPECT_LT(time_to_accept(1, 5s), 150ms);
  EXPECT_GT(world->store().failed_writes(), 20U);
  world->drain(5s);
}

TEST_F(ProtocolPipeline, RepeatsDoNotOvertakeEachOther) {
  start(apart(20ms));
  world->store().overtaking = 0.3;
  EXPECT_LT(time_to_accept(0.99, 10s), 120ms);
  EXPECT_LT(time_to_accept(0.5, 10s), 38ms);
  world->drain(5s);
}

TEST_F(ProtocolPipeline, HostsComeAndGoMeanwhile) {
  start(apart(60ms));
  for (const std::uint32_t host : {0, 3, 1}) {
    world->host(host).kill_agent();
    world->host(host).start_agent();
    world->run_for(1s);
  }
  world->drain(5s);
}

TEST_F(ProtocolPipeline, ASwitchFollowsTheRecordThatItsLoaderConfirmed) {
  sim::Setup setup = apart(60ms);
  setup.records_per_second = 20;  // So the loader is often level while the next record is in flight.
  start(setup);
  Position last_record;
  world->store().on_commit = [&](const Batch& batch) {
    if (batch.switches_to) {
      EXPECT_GE(world->host(3).replica().point.position, last_record);
    }
    if (!batch.runs.empty()) last_record = batch.point.position;
  };
  for (int round = 0; round < 30; ++round) {
    Loads& loads = world->host(3).loads();
    loads.begin();
    ASSERT_TRUE(world->run_until([&] { return !loads.loading(); }, 10s));
  }
  world->drain(5s);
  world->store().on_commit = nullptr;
  EXPECT_EQ(world->oracle.switches(), 30U);
}

TEST_F(ProtocolPipeline, TheRootStillSummonsTheStoresLeader) {
  start(apart(60ms));
  world->store().move_leader();
  world->store().heeds_summons = true;
  EXPECT_TRUE(world->run_until([&] { return world->store().leader() == 0; }, 3s));
}

// It can still write, and only its own restraint lets a claim through.
TEST_F(ProtocolPipeline, ARootThatNoStandbyHearsIsReplaced) {
  start(apart(20ms));
  world->cut_link(0, 1, false);
  world->cut_link(0, 2, false);
  EXPECT_TRUE(world->run_until([&] { return world->store().deposed_at(0).has_value(); }, 1200ms));
}

TEST_F(ProtocolPipeline, AHandOverWaitsForEveryCommitInFlight) {
  start(apart(60ms));
  world->root()->hand_over(1);
  EXPECT_LT(time_to_accept(1), 600ms);
  EXPECT_EQ(world->root()->address(), 1U);
  world->drain(5s);
  EXPECT_THAT(alerts_of(*world), IsEmpty());
}

class ProtocolPipelineChaos : public testing::TestWithParam<std::uint32_t> {};

TEST_P(ProtocolPipelineChaos, KeepsEveryPromiseAndRecovers) {
  const std::uint32_t hosts = GetParam();
  for (std::uint64_t seed = 1000 * hosts; seed < 1000 * hosts + kSeeds; ++seed) {
    World world(distant_setup(seed, hosts));
    ASSERT_NO_THROW(run_chaos(world, 20s))
        << "gracetree-sim chaos --distant --trace --hosts " << hosts << " --seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Hosts, ProtocolPipelineChaos, testing::Values(1, 3, 7),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace gracetree::sim
