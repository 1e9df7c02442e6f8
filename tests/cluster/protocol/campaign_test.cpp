// Seeded fault campaigns. tests/cluster/protocol/soak runs many more seeds.
#include <gtest/gtest.h>

#include "harness/sim/campaigns.hpp"
#include "harness/sim/upgrade.hpp"

namespace gracetree::sim {
namespace {

#ifdef GRACETREE_SANITIZED
constexpr std::uint64_t kSeeds = 2;
#else
constexpr std::uint64_t kSeeds = 25;
#endif

class ProtocolChaos : public testing::TestWithParam<std::uint32_t> {};

TEST_P(ProtocolChaos, KeepsEveryPromiseAndRecovers) {
  const std::uint32_t hosts = GetParam();
  for (std::uint64_t seed = 1000 * hosts; seed < 1000 * hosts + kSeeds; ++seed) {
    World world(cramped_setup(seed, hosts));
    ASSERT_NO_THROW(run_chaos(world, 20s))
        << "gracetree-sim chaos --trace --hosts " << hosts << " --seed " << seed;
    EXPECT_GT(world.oracle.records(), 0U);
  }
}

INSTANTIATE_TEST_SUITE_P(Hosts, ProtocolChaos, testing::Values(1, 2, 4, 7, 16, 34),
                         testing::PrintToStringParamName());

TEST(ProtocolChaosRun, RepeatsExactlyFromItsSeed) {
  const auto final_point = [](std::uint64_t seed) {
    World world(cramped_setup(seed, 6));
    run_chaos(world, 5s);
    return world.oracle.head();
  };
  EXPECT_EQ(final_point(7), final_point(7));
  EXPECT_NE(final_point(7), final_point(8));
}

TEST(ProtocolUpgrade, TheLevelRisesOnlyOnceEveryMemberIsUpgraded) {
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    World world(upgrade_setup(seed, 6));
    ASSERT_NO_THROW(run_upgrade(world, 20s)) << "gracetree-sim upgrade --trace --hosts 6 --seed " << seed;
  }
}

class ProtocolDrill : public testing::TestWithParam<int> {};

TEST_P(ProtocolDrill, NamesOnlyTheVictimsAndRecoversWithinTwoSeconds) {
  for (std::uint64_t seed = 1; seed <= 1 + kSeeds / 8; ++seed) {
    sim::Setup setup{.seed = seed, .hosts = 30};
    setup.config.fanout = 2 + seed % 2;
    setup.config.batch_interval = 20ms;
    setup.weather.loss = seed % 3 == 0 ? 0.01 : 0;
    World world(setup);
    world.start();
    ASSERT_NO_THROW(run_drill(world, static_cast<Drill>(GetParam()))) << "seed " << seed;
    ASSERT_NO_THROW(world.drain(10s)) << "seed " << seed;
  }
}

TEST(ProtocolDoubleDrill, TheBoundsHoldThoughTheRootIsLostDuringAHostsFault) {
  std::uint64_t seed = 0;
  for (std::uint64_t round = 0; round <= kSeeds / 16; ++round) {
    for (const Drill of_host : {Drill::kPauseHost, Drill::kKillAgent, Drill::kRebootHost, Drill::kDestroyHost,
                                Drill::kPartition, Drill::kMute, Drill::kDeafen, Drill::kStallReader}) {
      for (const Drill of_root : {Drill::kKillRoot, Drill::kPauseRoot}) {
        sim::Setup setup{.seed = ++seed, .hosts = 30};
        setup.config.fanout = 2 + round % 2;
        setup.config.batch_interval = 20ms;
        World world(setup);
        world.start();
        EXPECT_NO_THROW(run_double_drill(world, of_host, of_root))
            << name_of(of_host) << " and " << name_of(of_root) << ", seed " << seed;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, ProtocolDrill, testing::Range(0, static_cast<int>(Drill::kCount)),
                         [](const auto& each) {
                           std::string name(name_of(static_cast<Drill>(each.param)));
                           std::replace(name.begin(), name.end(), '-', '_');
                           return name;
                         });

}  // namespace
}  // namespace gracetree::sim
