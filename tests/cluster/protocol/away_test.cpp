// Hosts that are dead, cut off, stalled or slow, under both values of `reclaim`.
#include <gmock/gmock.h>

#include "cluster/protocol/scenarios.hpp"
#include "harness/sim/slowdowns.hpp"

namespace gracetree::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

Setup with_small_caps(bool by_host) {
  Setup setup = with_small_log();
  setup.hosts = 9;
  setup.handler_share = 0;
  setup.config.retired_limit = 600'000;
  setup.config.private_blocks = true;
  setup.config.reclaims_by_host = by_host;
  return setup;
}

/// 50,000 replacements a second.
Setup at_full_rate(bool by_host) {
  Setup setup{.hosts = 12,
              .writers = 1,
              .writers_near_root = true,
              .records_per_second = 50'000,
              .update_bytes = 14,
              .handler_share = 0};
  setup.config.fanout = 3;
  setup.config.private_blocks = true;
  setup.config.reclaims_by_host = by_host;
  return setup;
}

std::vector<std::string> named(World& world, bool MemberStatus::*as) {
  std::vector<std::string> names;
  for (const MemberStatus& member : world.root()->cluster_status().members) {
    if (member.*as) names.push_back(member.identity.name);
  }
  return names;
}

Machine& a_relay_that_does_not_write(World& world) {
  for (const Member& member : world.host(0).ledger().members()) {
    for (const Member* above : world.host(0).ledger().ancestors(member, world.setup.config)) {
      if (!world.machine(above->identity.address).writes()) return world.machine(above->identity.address);
    }
  }
  throw Violation("the tree has no such relay");
}

/// The longest that the first host's healthy position lags the log in this time.
Duration longest_healthy_wait(World& world, Duration span) {
  Duration longest{};
  for (const Time end = world.now() + span; world.now() < end; world.run_for(10ms)) {
    const Time since = world.now();
    const Position last = world.oracle.last_record();
    world.run_until([&] { return world.host(0).ledger().healthy_through() >= last; }, span);
    longest = std::max(longest, world.now() - since);
  }
  return longest;
}

TEST(ProtocolAway, WritersGoOnPastThreeBadHostsWhichThenCatchUpFromCheckpoints) {
  World world(with_small_caps(true));
  world.start();
  world.host(3).kill_agent();
  world.partition({world.host(1).address()}, Cut::kInbound);
  world.host(5).stall_reader(true);
  const Position last = world.oracle.head().position;
  EXPECT_LT(longest_healthy_wait(world, 4s), 2s);
  EXPECT_LT(longest_healthy_wait(world, 20s), 100ms);
  EXPECT_EQ(world.host(0).writer().tally.refused, 0U);
  EXPECT_THAT(named(world, &MemberStatus::behind), UnorderedElementsAre("host1", "host3", "host5"));
  EXPECT_LE(world.oracle.freed_through(), last);
  EXPECT_GT(world.root()->cluster_status().trimmed_through, world.host(5).replica().point.position);

  world.host(3).start_agent();
  world.heal();
  world.host(5).stall_reader(false);
  EXPECT_TRUE(world.frees_within(3s));
  world.run_for(3s);
  EXPECT_THAT(named(world, &MemberStatus::behind), IsEmpty());
  for (const std::uint32_t index : {1, 3, 5}) EXPECT_GE(world.host(index).restores, 1U) << index;
  world.drain(10s);
}

TEST(ProtocolAway, TheModeIsSwitchedWhileWritersAreRefusedAndOutlastsItsRoot) {
  World world(with_small_caps(false));
  world.start();
  world.host(4).pause();
  const auto is_refusing = [&] {
    const std::uint64_t before = world.host(0).writer().tally.refused;
    world.run_for(8s);
    return world.host(0).writer().tally.refused > before;
  };
  for (const std::uint64_t by_host : {1, 0}) {
    EXPECT_EQ(is_refusing(), by_host == 1);
    world.machine(1).set({{"reclaim", by_host}});
    world.run_for(50ms);
    Machine& root = *world.root();
    root.kill_agent();
    world.run_for(3s);
    root.start_agent();
  }
  EXPECT_TRUE(is_refusing());
  world.host(4).resume();
  world.drain(20s);
}

TEST(ProtocolAway, NoPositionIsHealthyWithoutMostHostsThoughWritersGoOn) {
  World world(with_small_caps(true));
  world.start();
  for (std::uint32_t index = 4; index < 9; ++index) world.host(index).kill_agent();
  const Position last = world.oracle.head().position;
  world.run_for(15s);
  EXPECT_EQ(world.host(0).writer().tally.refused, 0U);
  EXPECT_LE(world.host(0).ledger().healthy_through(), last);
}

TEST(ProtocolAway, WhileMostHostsHaveStalledReadersOnlyTheirOwnWritersAreRefused) {
  World world(with_small_caps(true));
  world.start();
  for (std::uint32_t index = 1; index < 9; ++index) world.host(index).stall_reader(true);
  world.run_for(15s);
  EXPECT_EQ(world.host(0).writer().tally.refused, 0U);
  EXPECT_GT(world.host(1).writer().refused(Refusal::kRetiredLimit), 0U);
}

TEST(ProtocolAway, ASiteThatWasCutOffComesBackThroughItsOwnRelays) {
  sim::Setup setup = with_small_caps(true);
  setup.hosts = 90;
  setup.writers = 1;
  setup.sites = 3;
  setup.config.fanout = 4;
  setup.config.cache_bytes = 200'000;
  World world(setup);
  world.start();
  world.run_for(3s);
  std::vector<Address> site;
  for (std::uint32_t index = 0; index < setup.hosts; ++index) {
    if (world.site_of(world.host(index).address()) == world.site_of(world.host(1).address()))
      site.push_back(world.host(index).address());
  }
  const std::size_t children = world.root()->cluster_status().children;
  world.partition(site, Cut::kBothWays);
  EXPECT_LT(longest_healthy_wait(world, 10s), 2s);
  EXPECT_EQ(named(world, &MemberStatus::behind).size(), 30U);
  world.heal();
  EXPECT_LT(longest_healthy_wait(world, 6s), 100ms);
  EXPECT_THAT(named(world, &MemberStatus::behind), IsEmpty());
  EXPECT_EQ(world.root()->cluster_status().children, children);
  EXPECT_EQ(world.host(0).writer().tally.refused, 0U);
}

TEST(ProtocolAway, TheHostsUnderARelayWithACrawlingLinkGoRoundIt) {
  World world(at_full_rate(true));
  world.start();
  Machine& slow = a_relay_that_does_not_write(world);
  slow.link_bytes_per_second = 30'000;
  EXPECT_LT(longest_healthy_wait(world, 5s), 2s);
  EXPECT_THAT(named(world, &MemberStatus::behind), ElementsAre(slow.name()));
  EXPECT_EQ(world.host(0).writer().tally.refused, 0U);
}

TEST(ProtocolAway, FailuresThatFollowEachOtherDoNotAddUpToOneWait) {
  World world(with_small_caps(true));
  world.start();
  for (const std::uint32_t index : {1, 2, 3, 4})
    world.events.after(index * 700ms, [&world, index] { world.host(2 * index).pause(); });
  EXPECT_LT(longest_healthy_wait(world, 6s), 2s);
  EXPECT_THAT(named(world, &MemberStatus::behind), UnorderedElementsAre("host2", "host4", "host6", "host8"));
}

TEST(ProtocolAway, ASlowLinkIsKeptBusyButItsQueueShortAlsoWithLogFromTheStore) {
  sim::Setup setup = at_full_rate(true);
  setup.hosts = 4;
  setup.config.cache_bytes = 4 << 20;
  World world(setup);
  world.start();
  Machine& slow = world.host(2);
  slow.link_bytes_per_second = 250'000;
  world.run_for(8s);
  const std::uint64_t before = slow.replica().point.offset;
  Duration longest{};
  for (int step = 0; step < 120; ++step) {
    world.run_for(100ms);
    longest = std::max(longest, world.queue_to(slow.address()));
  }
  EXPECT_LT(longest, setup.config.link_timeout);
  EXPECT_GT(slow.replica().point.offset - before, 12 * 200'000U);
  EXPECT_GT(world.oracle.head().offset - slow.replica().point.offset, 2 * setup.config.cache_bytes);
  EXPECT_THAT(alerts_of(world), ElementsAre("slow-host host2"));
  slow.link_bytes_per_second = 0;
  EXPECT_TRUE(world.frees_within(3s));
}

TEST(ProtocolAway, HostsThatSlowDownOneAfterAnotherHoldBackNoWriter) {
  sim::Setup setup = shared_fleet(12);
  setup.writers = 2;
  setup.update_bytes = 100;
  World world(setup);
  world.start();
  const Slowdowns seen = run_slowdowns(world, {.victim_for = 2s, .victim_every = 2s, .threads = 30}, 6s);
  EXPECT_EQ(seen.refused, 0U);
  EXPECT_LT(seen.accept.p99, 100ms);
  EXPECT_GT(seen.alerts, 0U);
}

TEST(ProtocolAway, TwoHostsThatSlowDownAtOnceHoldTheHealthyWaitForLittleOverASecond) {
  sim::Setup setup = at_full_rate(true);
  setup.record_cost = 500ns;
  World world(setup);
  world.start();
  for (const std::uint32_t index : {6, 7}) world.host(index).apply_slowness = 400;
  EXPECT_LT(longest_healthy_wait(world, 3s), 1100ms);
  EXPECT_THAT(named(world, &MemberStatus::behind), UnorderedElementsAre("host6", "host7"));
}

TEST(ProtocolAway, MoreSlowHostsThanCanBeNamedStillSetThePace) {
  sim::Setup setup = at_full_rate(true);
  setup.record_cost = 500ns;
  World world(setup);
  world.start();
  for (std::uint32_t index = 7; index < 12; ++index) world.host(index).apply_slowness = 60;
  world.run_for(6s);
  EXPECT_GT(world.host(0).writer().tally.refused, 0U);
  EXPECT_LE(named(world, &MemberStatus::behind).size(), 2U);
}

TEST(ProtocolAway, ALinkThatIsCappedQueuesUnderASecondBeforeItsHostIsNamed) {
  World world(at_full_rate(true));
  world.start();
  world.run_for(1s);
  Machine& slow = world.host(7);
  slow.link_bytes_per_second = 250'000;
  EXPECT_FALSE(world.run_until([&] { return world.queue_to(slow.address()) > 1s; }, 2s));
}

TEST(ProtocolAway, ACappedLinkIsNamedUnderALightLoadToo) {
  for (const bool by_host : {false, true}) {
    sim::Setup setup = at_full_rate(by_host);
    setup.records_per_second = 1000;
    World world(setup);
    world.start();
    world.host(9).link_bytes_per_second = 6000;
    world.run_for(10s);
    EXPECT_THAT(alerts_of(world), ElementsAre("slow-host host9")) << by_host;
  }
}

TEST(ProtocolAway, SitesWhoseRoundTripRisesKeepUp) {
  sim::Setup setup = at_full_rate(true);
  setup.sites = 3;
  setup.records_per_second = 1000;
  World world(setup);
  world.start();
  world.run_for(1s);
  world.setup.weather.between_sites = 110ms;
  world.run_for(1s);
  world.setup.records_per_second = 50'000;
  world.run_for(5s);
  EXPECT_TRUE(world.frees_within(1s));
  EXPECT_THAT(alerts_of(world), IsEmpty());
  EXPECT_EQ(world.host(0).writer().tally.refused, 0U);
}

TEST(ProtocolAway, AHostWhoseRoundTripRisesWhileItIsBehindCatchesUp) {
  sim::Setup setup = at_full_rate(true);
  setup.hosts = setup.sites = 3;
  World world(setup);
  world.start();
  world.host(2).stall_reader(true);
  world.run_for(2s);
  ASSERT_THAT(named(world, &MemberStatus::behind), ElementsAre("host2"));
  world.setup.weather.between_sites = 100ms;
  world.run_for(2s);
  world.host(2).stall_reader(false);
  world.run_for(4s);
  EXPECT_THAT(named(world, &MemberStatus::behind), IsEmpty());
}

TEST(ProtocolAway, AReplicaThatIsBehindIsNamedSlowOnlyIfItLosesGround) {
  sim::Setup setup = at_full_rate(true);
  setup.records_per_second = 20'000;
  setup.record_cost = 500ns;
  World world(setup);
  world.start();
  world.host(8).kill_agent();
  world.host(7).apply_slowness = 200;
  world.run_for(3s);
  world.host(8).apply_slowness = 80;
  world.host(8).start_agent();
  world.run_for(5s);
  EXPECT_THAT(named(world, &MemberStatus::behind), UnorderedElementsAre("host7", "host8"));
  EXPECT_THAT(alerts_of(world), UnorderedElementsAre("silent-host host8", "slow-host host7"));
}

TEST(ProtocolAway, OfTwoSilentHostsOnlyTheOneThatReturnsOnASlowLinkIsNamedSlow) {
  sim::Setup setup = at_full_rate(true);
  setup.hosts = 6;
  World world(setup);
  world.start();
  world.partition({world.host(2).address(), world.host(4).address()}, Cut::kBothWays);
  world.run_for(2s);
  world.host(2).link_bytes_per_second = 250'000;
  world.heal();
  world.run_for(4s);
  EXPECT_THAT(alerts_of(world),
              UnorderedElementsAre("silent-host host2", "silent-host host4", "slow-host host2"));
}

TEST(ProtocolAway, AHostThatIsBehindCannotVetoALoad) {
  World world(with_small_caps(true));
  world.start();
  world.host(5).stall_reader(true);
  world.host(5).loads().short_of_room = true;
  world.run_for(2s);
  world.host(0).loads().begin();
  EXPECT_TRUE(world.run_until([&] { return world.oracle.switches() == 1; }, 3s));
}

TEST(ProtocolAway, AnEmergencyPassesTheCapThatRefusesOthers) {
  for (const Refusal cap : {Refusal::kRetiredLimit, Refusal::kLogFull}) {
    sim::Setup setup = with_small_caps(false);
    (cap == Refusal::kLogFull ? setup.config.retired_limit : setup.config.log_limit) *= 100;
    World world(setup);
    world.start();
    world.host(4).pause();
    world.run_for(10s);
    const std::size_t accepted = world.oracle.records();
    world.run_for(1s);
    EXPECT_EQ(world.oracle.records(), accepted);
    EXPECT_GT(refusals(world, cap), 0U);
    const std::uint64_t refused = refusals(world, cap);
    world.setup.emergency_share = 1;
    world.run_for(150ms);
    EXPECT_GT(world.oracle.records(), accepted + 60);
    EXPECT_EQ(refusals(world, cap), refused);
  }
}

class ProtocolSlowHost : public testing::TestWithParam<bool> {};

TEST_P(ProtocolSlowHost, ARelayOnASlowLinkIsNamedAloneWithinTwoSeconds) {
  World world(at_full_rate(GetParam()));
  world.start();
  world.run_for(2s);
  Machine& slow = a_relay_that_does_not_write(world);
  slow.link_bytes_per_second = 250'000;
  world.run_for(2s);
  EXPECT_THAT(alerts_of(world), ElementsAre("slow-host " + slow.name()));
  world.run_for(3s);
  EXPECT_THAT(alerts_of(world), ElementsAre("slow-host " + slow.name()));
  EXPECT_THAT(named(world, &MemberStatus::slow), ElementsAre(slow.name()));
  EXPECT_EQ(world.host(0).writer().tally.refused == 0, GetParam());
  if (GetParam()) {
    EXPECT_THAT(named(world, &MemberStatus::behind), ElementsAre(slow.name()));
    EXPECT_LT(longest_healthy_wait(world, 1s), 50ms);
  }
  slow.link_bytes_per_second = 0;
  EXPECT_TRUE(world.run_until([&] { return named(world, &MemberStatus::slow).empty(); }, 20s));
}

TEST_P(ProtocolSlowHost, ASlowReplicaIsNamed) {
  sim::Setup setup = at_full_rate(GetParam());
  setup.record_cost = 500ns;
  World world(setup);
  world.start();
  world.host(7).apply_slowness = 100;
  world.run_for(2s);
  EXPECT_THAT(alerts_of(world), Contains("slow-host host7"));
}

TEST_P(ProtocolSlowHost, BothOfTwoSlowHostsInASmallFleetAreNamed) {
  sim::Setup setup = at_full_rate(GetParam());
  setup.hosts = 6;
  World world(setup);
  world.start();
  world.host(2).link_bytes_per_second = 600'000;
  world.host(4).link_bytes_per_second = 601'000;
  world.run_for(6s);
  EXPECT_THAT(alerts_of(world), Contains("slow-host host2"));
  if (GetParam()) {
    EXPECT_THAT(named(world, &MemberStatus::slow), UnorderedElementsAre("host2", "host4"));
  }
}

TEST_P(ProtocolSlowHost, AReplicaThatIsSlowByFitsAndStartsIsNamed) {
  sim::Setup setup = at_full_rate(GetParam());
  setup.record_cost = 500ns;
  World world(setup);
  world.start();
  Machine& slow = world.host(7);
  slow.apply_slowness = 50;
  for (int fit = 0; fit < 5; ++fit) {
    slow.pause();
    world.run_for(350ms);
    slow.resume();
    world.run_for(250ms);
  }
  if (GetParam() && named(world, &MemberStatus::slow).empty()) {
    EXPECT_THAT(named(world, &MemberStatus::behind), ElementsAre("host7"));
  } else {
    EXPECT_THAT(alerts_of(world), ElementsAre("slow-host host7"));
  }
}

TEST_P(ProtocolSlowHost, AFloodNamesNobody) {
  sim::Setup setup = at_full_rate(GetParam());
  setup.record_cost = 20us;
  setup.speed_spread = 2;
  World world(setup);
  world.start();
  world.run_for(5s);
  EXPECT_GT(world.host(0).writer().tally.refused, 0U);
  EXPECT_THAT(alerts_of(world), IsEmpty());
  EXPECT_THAT(named(world, &MemberStatus::behind), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(ByHost, ProtocolSlowHost, testing::Bool());

}  // namespace
}  // namespace gracetree::sim
