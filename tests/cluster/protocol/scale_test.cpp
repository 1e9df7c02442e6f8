// The protocol at 1,000 simulated one-core machines.
#include <gtest/gtest.h>

#include "harness/sim/age.hpp"
#include "harness/sim/campaigns.hpp"
#include "harness/sim/fleet_day.hpp"
#include "harness/sim/machine.hpp"
#include "harness/sim/measure.hpp"

namespace gracetree::sim {
namespace {

Setup fleet(std::uint32_t hosts) {
  Setup setup{.hosts = hosts,
              .writers = 8,
              .records_per_second = 200,
              .writer_period = 40ms,
              .synchronize_chance = 0};
  setup.config.batch_interval = setup.config.max_batch_delay = 80ms;
  setup.frame_cost = 60us;
  return setup;
}

double busiest_frames_per_batch(std::uint32_t hosts) {
  Setup setup = fleet(hosts);
  setup.writers = hosts;
  setup.records_per_second = 5000;
  setup.handler_share = 0;
  setup.config.batch_interval = setup.config.max_batch_delay = setup.config.submit_interval = 20ms;
  World world(setup);
  return measure(world, 400ms).busiest_frames_per_batch;
}

TEST(ProtocolScale, TheBusiestMachinesMessagesDependOnFanoutAlone) {
  EXPECT_LT(busiest_frames_per_batch(997), 1.25 * busiest_frames_per_batch(110));
}

// The model's times are exact. One round of retries alone would take 0.3 s more.
void expect_quick_return(std::uint32_t hosts, std::uint64_t seed) {
  sim::Setup setup = modelled_fleet(hosts);
  setup.seed = seed;
  setup.config.fanout = 8;
  setup.config.early_checkpoint_bytes = 1'000'000;
  setup.restore_time = 20ms;
  World world(setup);
  world.start();
  const Blackout blackout = black_out(world);
  EXPECT_LT(blackout.freeing, 350ms);
  EXPECT_LT(blackout.most_bytes_sent, 5 * blackout.log_bytes);
  world.drain(10s);
  EXPECT_TRUE(world.alerts.empty());
}

class ProtocolBlackout : public testing::TestWithParam<std::uint32_t> {};

TEST_P(ProtocolBlackout, HostsCatchUpTogetherAndNoMachineSendsManyCopies) {
  expect_quick_return(GetParam(), 1);
}

// With this seed two coordinators take over within 3 ms, and the first has adopted a guest by then.
TEST(ProtocolBlackoutWithTwoRoots, AGuestThatHasALedgerLosesNoRound) { expect_quick_return(17, 66); }

INSTANTIATE_TEST_SUITE_P(Hosts, ProtocolBlackout, testing::Values(17, 110),
                         testing::PrintToStringParamName());

class ProtocolScaleDrill : public testing::TestWithParam<int> {};

TEST_P(ProtocolScaleDrill, HoldsAtAThousandMachines) {
  World world(fleet(997));
  world.start();
  EXPECT_TRUE(world.alerts.empty()) << "a host was named during the rush of joins";
  ASSERT_NO_THROW(run_drill(world, static_cast<Drill>(GetParam())));
  ASSERT_NO_THROW(world.drain(10s));
}

INSTANTIATE_TEST_SUITE_P(Faults, ProtocolScaleDrill,
                         testing::Values(int(Drill::kKillRoot), int(Drill::kDestroyHost),
                                         int(Drill::kPartition)));

TEST(ProtocolScale, FiveThousandHostsThatStartTogetherAllJoin) {
  sim::Setup setup = fleet(5000);
  setup.sites = 3;
  World world(setup);
  ASSERT_NO_THROW(world.start());
  EXPECT_TRUE(world.alerts.empty());
}

TEST(ProtocolScale, ATreeThatWidensAsHostsJoinNamesNobody) {
  World world({.hosts = 170, .config = {.fanout = 4, .fanout_grows = true}});
  world.start();
  world.run_for(5s);
  EXPECT_TRUE(world.alerts.empty());
  EXPECT_EQ(world.root()->cluster_status().children, 6U + 3U) << "with the three checkpointers";
}

TEST(ProtocolScale, AFleetInThirtySitesKeepsItsHealthyHostsWithinASecondThroughADaysFaults) {
  World world(distant_fleet(400));
  FleetDay day;
  ASSERT_NO_THROW(day = run_fleet_day(world, 4s));
  EXPECT_NO_THROW(check(day)) << day;
}

TEST(ProtocolAge, ACrowdOfClientsAndManyRestartsLeaveNoMark) {
  World world(ageing_setup(6));
  Ageing ageing;
  ASSERT_NO_THROW(ageing = run_ageing(world, 100'000));
  EXPECT_GT(ageing.restarts, 200U);
}

TEST(ProtocolScale, SurvivesChaosAtAThousandMachines) {
  sim::Setup setup = cramped_setup(1, 997);
  setup.config.batch_interval = setup.config.max_batch_delay = 80ms;
  World world(setup);
  world.start();
  ASSERT_NO_THROW(run_chaos(world, 6s));
}

}  // namespace
}  // namespace gracetree::sim
