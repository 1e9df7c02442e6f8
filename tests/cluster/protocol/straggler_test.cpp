// Backups, reports without stragglers, and the healthy wait that leaves those out.
#include <gmock/gmock.h>

#include "cluster/protocol/backup_cost.hpp"
#include "cluster/protocol/scenarios.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "harness/sim/setbacks.hpp"

namespace gracetree::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Three levels.
Setup busy(std::uint32_t hosts = 21) {
  Setup setup{.hosts = hosts,
              .writers = 1,
              .writers_near_root = true,
              .records_per_second = 2000,
              .writer_period = 1ms,
              .handler_share = 0,
              .synchronize_chance = 0};
  setup.config.fanout = 3;
  setup.config.batch_interval = 8ms;
  return setup;
}

void settle(World& world) {
  world.start();
  world.run_for(2s);
}

const Member& member_of(World& world, const Machine& host) {
  return *world.host(0).ledger().find(host.incarnation());
}

Machine& proper_parent(World& world, const Machine& host) {
  return world.machine(
      world.host(0).ledger().ancestors(member_of(world, host), world.setup.config).front()->identity.address);
}

/// In the third level, and not below the writer.
Machine& a_deep_host(World& world) {
  for (const Member& member : world.host(0).ledger().members()) {
    const auto above = world.host(0).ledger().ancestors(member, world.setup.config);
    if (above.size() == 2 && !world.machine(above.back()->identity.address).writes())
      return world.machine(member.identity.address);
  }
  throw Violation("the tree has no such host");
}

/// How long the first host's healthy wait takes for the log's last record.
Duration healthy_wait(World& world) {
  const Time since = world.now();
  const Position last = world.oracle.last_record();
  while (world.host(0).healthy_wait_ends_at() < last && world.now() - since < 5s) world.run_for(1ms);
  return world.now() - since;
}

class ProtocolSetback : public testing::TestWithParam<int> {};

TEST_P(ProtocolSetback, DelaysNoOtherHostBy100MsWhetherTheWriterGetsGrantsOrNot) {
  const auto setback = static_cast<Setback>(GetParam());
  for (const std::uint32_t direct_writers : {16, 0}) {
    sim::Setup setup = busy();
    setup.config.direct_writers = direct_writers;
    World world(setup);
    settle(world);
    const SetbackTimes times = run_setback(world, setback, 600ms);
    EXPECT_LT(times.readers.longest, 100ms) << direct_writers;
    EXPECT_LT(times.healthy.longest, longest_healthy_wait(setback)) << direct_writers;
    EXPECT_EQ(times.wronged, 0) << direct_writers;
    EXPECT_THAT(alerts_of(world), IsEmpty());
    world.drain(30s);
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, ProtocolSetback, testing::Range(0, static_cast<int>(Setback::kCount)),
                         [](const auto& each) {
                           std::string name(name_of(static_cast<Setback>(each.param)));
                           std::replace(name.begin(), name.end(), '-', '_');
                           return name;
                         });

TEST(ProtocolBackups, AreInOtherBranchesAtTheParentsLevelAndSiblingsStartWithDifferentOnes) {
  World world(busy(39));
  world.start();
  const Ledger& ledger = world.host(0).ledger();
  std::set<std::pair<const Member*, const Member*>> first_choices;
  for (const Member& member : ledger.members()) {
    const auto above = ledger.ancestors(member, world.setup.config);
    const auto backups = ledger.backups(member, world.setup.config);
    ASSERT_EQ(backups.size(), std::min<std::size_t>(4, 2 * above.size()));
    for (const Member* backup : backups) {
      const auto its = ledger.ancestors(*backup, world.setup.config);
      EXPECT_EQ(its.size() + 1, above.size());
      EXPECT_NE(its.empty() ? backup : its.back(), above.back());
    }
    if (above.size() == 2) {
      EXPECT_TRUE(first_choices.emplace(above.front(), backups.front()).second);
    }
  }
}

TEST(ProtocolBackups, CostAtMostAFifthMoreMessagesAndMoveNobodyWhileAllIsCalm) {
  World world(busy(39));
  settle(world);
  expect_cheap_and_calm_backups(world, {2000, 10, 0}, 4s);
}

TEST(ProtocolBackups, AHostGoesBackOnceItsParentIsLevelAgain) {
  World world(busy());
  settle(world);
  Machine& host = a_deep_host(world);
  Machine& parent = proper_parent(world, host);
  parent.pause();
  world.run_for(100ms);
  EXPECT_NE(host.host_status().parent, parent.address());
  parent.resume();
  EXPECT_TRUE(world.run_until([&] { return host.host_status().parent == parent.address(); }, 2s));
}

TEST(ProtocolBackups, AHostThatHasGoneRoundOneRelayGoesRoundTheNextAsQuickly) {
  World world(busy());
  settle(world);
  Machine& host = a_deep_host(world);
  proper_parent(world, host).crash();
  world.run_for(3s);
  world.machine(host.host_status().parent.value()).pause();
  world.run_for(20ms);
  const Position head = world.oracle.head().position;
  EXPECT_TRUE(world.run_until([&] { return host.replica().point.position >= head; }, 80ms));
}

TEST(ProtocolBackups, TheHostsBelowALaggingRelayMoveThoughItIsNeverSilent) {
  sim::Setup setup = busy();
  setup.config.batch_interval = 2ms;
  World world(setup);
  settle(world);
  Machine& host = a_deep_host(world);
  Machine& relay = proper_parent(world, host);
  for (const Member* backup : world.host(0).ledger().backups(member_of(world, relay), setup.config))
    world.cut_link(relay.address(), backup->identity.address);
  relay.link_bytes_per_second = 140'000;
  world.run_for(400ms);
  EXPECT_NE(host.host_status().parent, relay.address());
  const Position head = world.oracle.head().position;
  EXPECT_TRUE(world.run_until([&] { return host.replica().point.position >= head; }, 20ms));
}

TEST(ProtocolBackups, ALoneRecordGoesRoundARelayThatDiesBeforeOrAfterPassingItOn) {
  for (const bool after : {false, true}) {
    World world(busy());
    settle(world);
    world.drain(5s);
    world.writing = false;
    world.run_for(1s);
    Machine& host = a_deep_host(world);
    Machine& relay = proper_parent(world, host);
    if (!after) relay.pause();
    const Position before = world.oracle.last_record();
    world.writing = true;
    while (world.oracle.last_record() == before) world.run_for(10us);
    world.writing = false;
    while (after && host.replica().point.position <= before) world.run_for(10us);
    if (after) relay.pause();
    EXPECT_LT(healthy_wait(world), 100ms) << after;
    EXPECT_THAT(world.host(0).left_out(), ElementsAre(relay.address())) << after;
  }
}

TEST(ProtocolBackups, AnIdleClustersFirstRecordGoesUpRoundASilentRelay) {
  for (const bool top : {false, true}) {
    sim::Setup setup = busy();
    setup.writers_near_root = false;
    setup.config.direct_writers = 0;
    World world(setup);
    settle(world);
    // On its return it takes the last seat.
    world.host(0).leave();
    ASSERT_TRUE(world.run_until([&] { return world.host(0).state() == HostState::kLeft; }, 5s));
    world.host(0).rejoin();
    world.drain(5s);
    world.writing = false;
    world.run_for(2s);
    Machine& parent = proper_parent(world, world.host(0));
    (top ? proper_parent(world, parent) : parent).pause();
    const Position before = world.oracle.last_record();
    const Time began = world.now();
    world.writing = true;
    world.run_for(1ms);
    world.writing = false;
    while (world.oracle.last_record() == before && world.now() - began < 5s) world.run_for(1ms);
    EXPECT_LT(world.now() - began, 60ms) << top;
    healthy_wait(world);
    EXPECT_LT(world.now() - began, 125ms) << top;
  }
}

TEST(ProtocolBackups, RecordsThatWereInASilentRelayAreSentAgainAtOnce) {
  sim::Setup setup = busy();
  setup.writers = setup.hosts;
  setup.config.direct_writers = 0;
  World world(setup);
  settle(world);
  Machine* host = &world.host(0);
  while (world.host(0).ledger().ancestors(member_of(world, *host), setup.config).size() < 2)
    host = &world.machine(host->address() + 1);
  // The host stays with its own parent, which goes round the silent one.
  for (const Member* backup : world.host(0).ledger().backups(member_of(world, *host), setup.config))
    world.cut_link(host->address(), backup->identity.address);
  host->writer().tally = {};
  proper_parent(world, proper_parent(world, *host)).pause();
  world.run_for(400ms);
  EXPECT_LT(host->writer().tally.slowest_answer, 100ms);
}

TEST(ProtocolStragglers, ASilentHostDoesNotSetThePace) {
  sim::Setup setup = busy();
  setup.records_per_second = 50'000;
  World world(setup);
  settle(world);
  world.host(0).writer().tally = {};
  a_deep_host(world).pause();
  world.run_for(1s);
  EXPECT_LT(world.host(0).writer().tally.slowest_answer, 30ms);
}

TEST(ProtocolStragglers, AreLeftOutOnlyWhileTheyAreTheFewerAndNothingComesInForceWithoutThem) {
  World world(busy(20));
  settle(world);
  Machine& first = a_deep_host(world);
  first.stall_reader(true);
  world.run_for(20ms);
  const Position stalled_at = world.oracle.head().position;
  EXPECT_LT(healthy_wait(world), 80ms);
  EXPECT_THAT(world.host(0).left_out(), ElementsAre(first.address()));
  std::uint32_t next = 1;
  const auto stall_more = [&](unsigned count) {
    for (; count > 0; ++next) {
      if (&world.host(next) == &first) continue;
      world.host(next).stall_reader(true);
      --count;
    }
    world.run_for(20ms);
  };
  stall_more(8);
  EXPECT_THAT(healthy_wait(world), testing::AllOf(testing::Gt(150ms), testing::Lt(250ms)))
      << "they still answer";
  EXPECT_EQ(world.host(0).left_out().size(), 9U);
  stall_more(1);
  EXPECT_GE(healthy_wait(world), 5s);
  EXPECT_LE(world.oracle.freed_through(), stalled_at);
}

TEST(ProtocolStragglers, AHostThatStillMovesGetsLongerThanOneThatStandsStill) {
  World world(busy(6));
  settle(world);
  // It loses 4 ms with each batch, and then makes up for that.
  world.host(5).apply_delay = 12ms;
  world.events.after(300ms, [&] { world.host(5).apply_delay = 0ms; });
  const SetbackTimes times = run_setback(world, Setback::kNone, 0s);
  EXPECT_GT(times.healthy.longest, 100ms);
  EXPECT_EQ(times.wronged, 0);
}

TEST(ProtocolStragglers, AreWaitedForWithEachChangeAtFirstAndNotOnceTheyAreLongOverdue) {
  World world(busy());
  settle(world);
  Machine& host = a_deep_host(world);
  host.pause();
  world.run_for(80ms);
  EXPECT_GT(healthy_wait(world), 35ms);
  world.run_for(150ms);
  EXPECT_LT(healthy_wait(world), 20ms);
  EXPECT_THAT(world.host(0).left_out(), ElementsAre(host.address()));
  host.resume();
  world.run_for(200ms);
  host.section = 15ms;
  EXPECT_EQ(run_setback(world, Setback::kNone, 0s).wronged, 0);
}

TEST(ProtocolStragglers, OneFailureAfterAnotherDoesNotBecomeTheUsualTime) {
  World world(busy(60));
  settle(world);
  const std::vector<Member> members = world.host(0).ledger().members();
  for (std::size_t last = 1; last <= 28; ++last) {
    world.machine(members[members.size() - last].identity.address).pause();
    world.run_for(20ms);
    const Duration took = healthy_wait(world);
    ASSERT_LT(took, 100ms) << last;
    world.run_for(500ms - took);
  }
}

TEST(ProtocolStragglers, OneOfTwoHostsIsNeverLeftOut) {
  World world(busy(2));
  settle(world);
  world.host(1).stop_agent();
  world.run_for(20ms);
  EXPECT_GE(healthy_wait(world), 5s);
}

TEST(ProtocolStragglers, AHostWaitsForItsOwnReaders) {
  World world(busy());
  settle(world);
  world.host(0).stall_reader(true);
  world.run_for(20ms);
  EXPECT_GE(healthy_wait(world), 5s);
}

TEST(ProtocolStragglers, AHostThatIsAlwaysLateIsWaitedFor) {
  World world(busy(6));
  world.host(5).section = 150ms;
  settle(world);
  world.run_for(2s);
  EXPECT_EQ(run_setback(world, Setback::kNone, 2s).wronged, 0);
}

TEST(ProtocolStragglers, NobodyIsLeftOutOfAWaveThatIsSlowEverywhere) {
  World world(busy(6));
  settle(world);
  // A wave that some hosts had already passed would not be slow everywhere.
  while (world.host(0).healthy_wait_ends_at() < world.oracle.head().position) world.run_for(100us);
  for (std::uint32_t index = 0; index < 6; ++index) world.host(index).section = 200ms + index * 2ms;
  EXPECT_EQ(run_setback(world, Setback::kNone, 0s).wronged, 0);
}

TEST(ProtocolStragglers, ASlowdownThatBeginsInsideAWaveLeavesNobodyOutOfLaterOnes) {
  World world(busy(6));
  settle(world);
  for (std::uint32_t index = 0; index < 6; ++index) world.host(index).section = 200ms + index * 2ms;
  const Position begun = world.oracle.head().position;
  ASSERT_TRUE(world.run_until([&] { return world.oracle.freed_through() >= begun; }, 1s));
  EXPECT_EQ(run_setback(world, Setback::kNone, 0s).wronged, 0);
}

TEST(ProtocolStragglers, ARestartedAgentIsWaitedForAgainOnceItIsLevel) {
  World world(busy(6));
  settle(world);
  world.host(5).stop_agent();
  world.run_for(200ms);
  world.host(5).start_agent();
  world.run_for(300ms);
  world.host(5).section = 15ms;
  EXPECT_EQ(run_setback(world, Setback::kNone, 0s).wronged, 0);
}

TEST(ProtocolStragglers, ARestartedRelayIsNotWaitedForWhileItsReplicaCatchesUp) {
  World world(busy(39));
  settle(world);
  Machine& relay = proper_parent(world, a_deep_host(world));
  relay.stop_agent();
  world.run_for(200ms);
  relay.section = 5s;
  relay.start_agent();
  // Its children come back meanwhile, and no claim covers them for a moment.
  for (const Time end = world.now() + 700ms; world.now() < end; world.run_for(5ms))
    ASSERT_LT(healthy_wait(world), 30ms);
}

}  // namespace
}  // namespace gracetree::sim
