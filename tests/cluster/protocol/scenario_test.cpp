// One situation each, in the simulator, whose oracle checks safety throughout.
#include <gmock/gmock.h>

#include "cluster/protocol/scenarios.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> holders_of(World& world) {
  std::vector<std::string> names;
  for (const MemberStatus& member : world.root()->cluster_status().members) {
    if (member.holds_grace_period) names.push_back(member.identity.name);
  }
  return names;
}

Duration median(std::vector<Duration> samples) {
  std::sort(samples.begin(), samples.end());
  return samples.at(samples.size() / 2);
}

TEST(ProtocolScenario, ASilentHostIsNeverSkippedAndTheCapRefusesWriters) {
  sim::Setup setup = small();
  setup.config.retired_limit = 200'000;
  World world(setup);
  world.start();
  world.host(5).pause();
  const Position paused_at = world.oracle.head().position;
  world.run_for(60s);
  EXPECT_LE(world.oracle.freed_through(), paused_at);
  EXPECT_GT(refusals(world, Refusal::kRetiredLimit), 0U);
  EXPECT_THAT(alerts_of(world), ElementsAre("silent-host host5"));
  EXPECT_THAT(holders_of(world), ElementsAre("host5"));
  world.host(5).resume();
  EXPECT_TRUE(world.frees_within(2s));
  world.drain(10s);
}

TEST(ProtocolScenario, HostsThatOvershootTheCapOnHandlersWithdrawAndGoOn) {
  sim::Setup setup = small();
  setup.writers = 7;
  setup.handler_share = 0.5;
  setup.config.handler_limit = 100;
  World world(setup);
  world.start();
  // Each host must find the whole cap free, or together they may stay within it.
  world.writing = false;
  world.run_for(1s);
  world.writing = true;
  world.host(7).stall_reader(true);  // No handler becomes due.
  world.root()->pause();
  world.run_for(300ms);
  for (Address each = 0; each < 3; ++each) world.machine(each).resume();
  world.run_for(3s);
  std::vector<std::uint64_t> before;
  std::uint64_t withdrawals = 0;
  for (std::uint32_t index = 0; index < setup.writers; ++index) {
    before.push_back(world.host(index).writer().tally.accepted);
    withdrawals += world.host(index).withdrawals;
  }
  EXPECT_GT(withdrawals, 0U);
  world.run_for(1s);
  for (std::uint32_t index = 0; index < setup.writers; ++index)
    EXPECT_GT(world.host(index).writer().tally.accepted, before[index]) << "host" << index;
  world.host(7).stall_reader(false);
  world.drain(10s);
}

TEST(ProtocolScenario, AHostWhoseLeaveIsForgottenIsNoSignOfALostLog) {
  World world(with_small_log());
  world.start();
  Machine& deaf = world.host(7);
  world.partition({deaf.address()}, Cut::kInbound);
  deaf.leave();
  ASSERT_TRUE(
      world.run_until([&] { return world.host(0).ledger().departure(deaf.incarnation()).has_value(); }, 1s));
  for (Machine& other = world.host(6); world.host(0).ledger().departure(deaf.incarnation());) {
    other.leave();
    ASSERT_TRUE(world.run_until([&] { return other.state() == HostState::kLeft; }, 10s));
    other.rejoin();
    ASSERT_TRUE(world.run_until([&] { return other.state() == HostState::kMember; }, 10s));
  }
  world.heal();
  world.run_for(5s);
  EXPECT_THAT(world.root()->cluster_status().lost_copies, testing::IsEmpty());
  EXPECT_TRUE(world.frees_within(2s));
  ASSERT_EQ(deaf.state(), HostState::kLeft);
  deaf.rejoin();
  EXPECT_TRUE(world.run_until([&] { return deaf.state() == HostState::kMember; }, 10s));
}

TEST(ProtocolScenario, TheLogStaysBoundedUnderLoadAndThroughASilentHost) {
  World world(with_small_log());
  world.start();
  world.run_for(30s);
  EXPECT_EQ(refusals(world, Refusal::kLogFull), 0U);
  EXPECT_GT(world.oracle.head().offset, 4 * world.setup.config.log_limit);
  world.host(5).pause();
  world.run_for(30s);
  EXPECT_GT(refusals(world, Refusal::kLogFull), 0U);
  EXPECT_LT(world.store().peak_bytes(), world.setup.config.log_limit);
  world.host(5).resume();
  world.drain(10s);
}

TEST(ProtocolScenario, ASlowReplicaFreesWhatItHasPassedWithoutWaitingForItsBacklog) {
  sim::Setup setup = small();
  setup.config.window_bytes = 4'000;
  World world(setup);
  world.start();
  Machine& slow = world.host(5);
  slow.apply_delay = 80ms;
  world.run_for(20s);
  const std::uint64_t applied = slow.replica().point.position.value;
  const std::uint64_t behind = world.oracle.head().position.value - applied;
  ASSERT_GT(behind, 5'000U);
  EXPECT_LT(applied - slow.released().value, behind / 20);
  slow.apply_delay = 0ms;
  world.drain(10s);
}

TEST(ProtocolScenario, OverlappingLongSectionsDoNotStopTrimming) {
  World world(with_small_log());
  world.start();
  world.host(5).section = 900ms;
  world.run_for(40s);
  EXPECT_EQ(refusals(world, Refusal::kLogFull), 0U);
  EXPECT_GT(world.oracle.head().offset, 4 * world.setup.config.log_limit);
  world.drain(10s);
}

TEST(ProtocolScenario, ACheckpointerHoldsNoLogForChildren) {
  World world(small());
  world.start();
  world.run_for(10s);
  const std::uint64_t written = world.oracle.head().offset;
  EXPECT_GT(world.host(0).host_status().cached_bytes, written / 2);
  for (const Address checkpointer : world.setup.config.coordinators.all())
    EXPECT_LT(world.machine(checkpointer).host_status().cached_bytes, written / 100);
}

TEST(ProtocolScenario, TheLogIsNotTrimmedBehindASingleCheckpoint) {
  World world(with_small_log());
  world.machine(1).disk_full = world.machine(2).disk_full = true;
  world.start();
  world.run_for(15s);
  EXPECT_EQ(world.root()->cluster_status().trimmed_through, Position{});
  EXPECT_GT(refusals(world, Refusal::kLogFull), 0U);
  world.machine(1).disk_full = false;
  world.drain(10s);
  EXPECT_GT(world.root()->cluster_status().trimmed_through, Position{});
}

TEST(ProtocolScenario, AFencedHostThatReturnsIsStoppedAndReported) {
  World world(small());
  world.start();
  Machine& host = world.host(4);
  host.pause();
  world.run_for(3s);
  world.oracle.write_off(host.incarnation());
  world.fence(host.incarnation());
  EXPECT_TRUE(world.frees_within(2s));
  const Position freed_without_it = world.oracle.freed_through();
  host.resume();
  world.run_for(2s);
  EXPECT_EQ(host.state(), HostState::kFenced);
  EXPECT_LT(host.replica().point.position, freed_without_it);
  EXPECT_THAT(alerts_of(world), ElementsAre("silent-host host4", "breach host4"));

  host.kill_agent();
  host.start_agent();
  world.run_for(2s);
  EXPECT_EQ(host.state(), HostState::kFenced);

  host.crash();
  world.alerts.clear();
  Machine& root = *world.root();
  root.crash();
  world.run_for(3s);
  EXPECT_THAT(alerts_of(world), ElementsAre("breach host4")) << "it outlasts its root";
  EXPECT_THAT(world.root()->cluster_status().silent_coordinators, ElementsAre(root.address()));
}

TEST(ProtocolScenario, ABreachOutlastsARootThatDiesBeforeItsNextCommit) {
  sim::Setup setup = small();
  setup.commit_time = 100ms;
  World world(setup);
  world.start();
  Machine& host = world.host(4);
  host.pause();
  world.run_for(3s);
  world.oracle.write_off(host.incarnation());
  world.fence(host.incarnation());
  ASSERT_TRUE(world.frees_within(2s));
  host.resume();
  ASSERT_TRUE(world.run_until([&] { return host.state() == HostState::kFenced; }, 2s));
  world.root()->crash();
  ASSERT_THAT(alerts_of(world), ElementsAre("silent-host host4", "breach host4"));
  world.alerts.clear();
  world.run_for(3s);
  EXPECT_THAT(alerts_of(world), ElementsAre("breach host4"));
  EXPECT_FALSE(host.host_status().announcing);
}

TEST(ProtocolScenario, ANewMachineUnderAnOldNameProvesNothing) {
  World world(small());
  world.start();
  Machine& host = world.host(3);
  const Incarnation old = host.incarnation();
  host.crash();
  host.boot_stranger();
  ASSERT_TRUE(world.run_until([&] { return world.all_joined(); }, 5s));
  EXPECT_FALSE(world.frees_within(10s));
  ASSERT_THAT(alerts_of(world), ElementsAre("silent-host host3"));
  EXPECT_EQ(world.alerts[0].alert.incarnation, old);
  world.fence(old);
  EXPECT_TRUE(world.frees_within(2s));
  world.drain(10s);
}

/// A host restarts under its writer while its records wait on their way: in a relay, or before the root if it
/// is a direct writer. Returns how many were answered as unknown.
std::uint64_t resend_past_a_relay(bool direct, Duration unproven_for, bool proof_is_slow) {
  sim::Setup setup = small();
  setup.writers = setup.hosts;
  if (!direct) setup.config.direct_writers = 0;
  World world(setup);
  world.start();
  world.run_for(1s);
  std::uint32_t index = 0;
  while (world.host(index).host_status().parent < world.host(0).address()) ++index;
  Machine& host = world.host(index);
  Machine& relay = world.machine(host.host_status().parent.value_or(0));
  // A direct writer's records pass no relay, so the network holds them until the successor has resent them.
  std::vector<Frame> held;
  world.drops = [&, earlier = host.incarnation()](const Frame& frame) {
    const Message message = from_frame(*frame);
    const auto* requests = std::get_if<Requests>(&message);
    const bool holds = requests != nullptr && requests->direct && !requests->runs.empty() &&
                       requests->runs.front().origin == earlier;
    if (holds) held.push_back(frame);
    // If the host could go round the relay, it would get its answers in time.
    const auto* attach = std::get_if<Attach>(&message);
    return holds || std::holds_alternative<HeadNews>(message) ||
           (attach != nullptr && attach->incarnation == earlier);
  };
  relay.pause();
  world.run_for(50ms);
  EXPECT_EQ(!held.empty(), direct);
  host.crash();
  host.proof_is_slow = proof_is_slow;
  host.boot_under_writer(unproven_for);
  EXPECT_TRUE(world.run_until([&] { return host.state() == HostState::kMember; }, 5s));
  world.run_for(100ms);
  relay.resume();
  for (const Frame& frame : held) world.root()->receive(host.address(), frame);
  world.drain(15s);
  return host.writer().refused(Refusal::kForgotten);
}

TEST(ProtocolScenario, RecordsThatAnEarlierIncarnationLeftOnTheirWayAreNotCommittedTwice) {
  for (const bool direct : {false, true})
    EXPECT_GT(resend_past_a_relay(direct, 10s, /*proof_is_slow=*/false), 0U) << direct;
}

TEST(ProtocolScenario, AWriterGetsExactAnswersThoughTheProofOfARestartIsSlow) {
  for (const bool direct : {false, true})
    EXPECT_EQ(resend_past_a_relay(direct, 2s, /*proof_is_slow=*/true), 0U) << direct;
}

TEST(ProtocolScenario, AHostThatHasLeftGetsNoPacketAndHoldsNothingUp) {
  World world(small());
  world.start();
  for (std::uint32_t index = 2; index < 7; ++index) world.host(index).leave();
  world.run_for(2s);
  for (std::uint32_t index = 2; index < 7; ++index) world.host(index).frames = 0;
  EXPECT_TRUE(world.frees_within(200ms));
  world.run_for(10s);
  for (std::uint32_t index = 2; index < 7; ++index) {
    EXPECT_EQ(world.host(index).state(), HostState::kLeft);
    EXPECT_EQ(world.host(index).frames, 0U);
  }
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

TEST(ProtocolScenario, AStalledReaderIsNamedOnceEvenWhenNothingIsRetired) {
  World world(small());
  world.start();
  world.drain(5s);
  world.writing = false;
  world.host(7).stall_reader(true);
  world.run_for(2s);
  EXPECT_THAT(alerts_of(world), ElementsAre("stall host7/reader0"));
  world.writing = true;
  EXPECT_FALSE(world.frees_within(10s));
  EXPECT_THAT(alerts_of(world), ElementsAre("stall host7/reader0"));
  EXPECT_THAT(holders_of(world), ElementsAre("host7"));
}

TEST(ProtocolScenario, AQuietClusterWritesNothing) {
  World world(small());
  world.start();
  world.drain(5s);
  world.writing = false;
  world.run_for(1s);
  const std::uint64_t writes = world.store().writes();
  world.run_for(20s);
  EXPECT_EQ(world.store().writes(), writes);
}

TEST(ProtocolScenario, WithoutAQuorumWritersAreRefusedAndNobodyIsNamed) {
  World world(small());
  world.start();
  const Address root = world.root()->address();
  for (const Address step : {1, 2}) world.machine((root + step) % 3).crash();
  world.run_for(5s);
  EXPECT_GT(refusals(world, Refusal::kUnavailable), 0U);
  EXPECT_EQ(world.root(), nullptr);
  world.run_for(10s);
  for (const Address step : {1, 2}) world.machine((root + step) % 3).boot(Disk::kKept);
  EXPECT_TRUE(world.frees_within(2s));
  world.drain(10s);
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

TEST(ProtocolScenario, ARootThatLostOnlyTheStoreClaimsAgainWithoutWaitingItsTurn) {
  World world(small());
  world.start();
  Machine* root = world.root();
  world.store().mute = {0, 1, 2};
  ASSERT_TRUE(world.run_until([&] { return world.root() == nullptr; }, 2s));
  world.store().mute.erase(root->address());
  EXPECT_TRUE(world.run_until([&] { return world.root() == root; }, world.setup.config.link_timeout));
  world.store().mute.clear();
  world.drain(10s);
}

TEST(ProtocolScenario, WithAFullStoreWritersAreRefusedAndTheStatusSaysWhy) {
  World world(small());
  world.start();
  world.store().full = true;
  world.run_for(7s);
  EXPECT_GT(refusals(world, Refusal::kUnavailable), 0U);
  EXPECT_THAT(world.machine(0).cluster_status().problem, HasSubstr("space exceeded"));
  world.store().full = false;
  EXPECT_TRUE(world.frees_within(2s));
  world.drain(10s);
}

TEST(ProtocolScenario, ExpeditedRequestsAreFasterAndAFloodOfThemStarvesNothing) {
  const auto run = [](double chance, Duration period) {
    sim::Setup setup = small();
    setup.config.batch_interval = setup.config.max_batch_delay = 40ms;
    setup.synchronize_chance = chance;
    setup.writer_period = period;
    auto world = std::make_unique<World>(setup);
    world->start();
    world->run_for(4s);
    world->drain(5s);
    return world;
  };
  const auto calm = run(0.01, 5ms);
  const auto flooded = run(1, 100us);
  EXPECT_LT(2 * median(calm->expedited_times), median(calm->retire_to_free));
  EXPECT_LE(median(flooded->retire_to_free), median(calm->retire_to_free));
  EXPECT_GT(flooded->synchronize_times.size(), 10'000U);
}

TEST(ProtocolScenario, ExpeditedRequestsPastTheBoundAreRefused) {
  sim::Setup setup = small();
  setup.config.expedited_limit = 10;
  setup.synchronize_chance = 1;
  World world(setup);
  world.start();
  world.host(5).stall_reader(true);
  world.run_for(1s);
  world.writing = false;
  world.expedited_times.clear();
  world.synchronize_times.clear();
  world.host(5).stall_reader(false);
  world.run_for(1s);
  EXPECT_EQ(world.expedited_times.size(), 10U * setup.writers);
  EXPECT_GE(world.synchronize_times.size(), 200U * setup.writers);
}

TEST(ProtocolScenario, MalformedFramesHarmNothing) {
  World world(small());
  world.forge = [&](const Frame& frame) {
    return share(world.events.chance(0.5) ? frame->substr(0, world.events.below(frame->size()))
                                          : *frame + "x");
  };
  world.start();
  world.run_for(1s);
  world.drain(5s);
  EXPECT_THAT(alerts_of(world), IsEmpty());
  EXPECT_THAT(world.host(0).warnings, testing::Contains(HasSubstr("ignored a frame")));
}

// An altered frame that still decodes is a lie from a trusted peer. It may break a promise, but not the
// process.
TEST(ProtocolScenario, AlteredFramesCrashNothing) {
  std::uint64_t altered = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    sim::Setup setup = with_small_log();
    setup.seed = seed;
    World world(setup);
    world.forge = [&](const Frame& frame) -> Frame {
      const bool is_batch = std::holds_alternative<BatchBody>(from_frame(*frame));
      if (!world.events.chance(is_batch ? 0.001 : 0.2)) return nullptr;
      std::string bytes = *frame;
      bytes[world.events.below(bytes.size())] = static_cast<char>(world.events.below(128));
      ++altered;
      return share(std::move(bytes));
    };
    try {
      world.run_for(2s);
    } catch (const Violation&) {
      continue;
    }
  }
  EXPECT_GT(altered, 1000U);
}

}  // namespace
}  // namespace gracetree::sim
