// One situation each, in the simulator, whose oracle checks safety throughout.
#include <gmock/gmock.h>

#include "cluster/protocol/messages.hpp"
#include "protocol/sim/machine.hpp"
#include "protocol/sim/store.hpp"

namespace gracetree::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Setup small() {
  Setup setup{.hosts = 8, .writers = 2};
  setup.config.fanout = 2;
  setup.config.batch_interval = 10ms;
  return setup;
}

Setup with_small_log() {
  Setup setup = small();
  setup.config.checkpoint_bytes = 40'000;
  setup.config.log_limit = 300'000;
  setup.config.window_bytes = 10'000;
  setup.config.cache_bytes = 20'000;
  return setup;
}

std::vector<std::string> alerts_of(const World& world) {
  std::vector<std::string> texts;
  for (const TimedAlert& each : world.alerts) texts.push_back(each.alert.kind + " " + each.alert.name);
  return texts;
}

std::vector<std::string> holders_of(World& world) {
  std::vector<std::string> names;
  for (const MemberStatus& member : world.root()->cluster_status().members) {
    if (member.holds_grace_period) names.push_back(member.identity.name);
  }
  return names;
}

std::uint64_t refusals(World& world, Refusal refusal) { return world.host(0).writer().refused(refusal); }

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

TEST(ProtocolScenario, AKeeperHoldsNoLogForChildren) {
  World world(small());
  world.start();
  world.run_for(10s);
  const std::uint64_t written = world.oracle.head().offset;
  EXPECT_GT(world.host(0).host_status().cached_bytes, written / 2);
  for (Address keeper = 0; keeper < world.setup.config.coordinators; ++keeper)
    EXPECT_LT(world.machine(keeper).host_status().cached_bytes, written / 100);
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

/// A host restarts under its writer while records wait in a relay. Returns how many were answered as unknown.
std::uint64_t resend_past_a_relay(Duration unproven_for, bool proof_is_slow) {
  sim::Setup setup = small();
  setup.writers = setup.hosts;
  World world(setup);
  world.start();
  world.run_for(1s);
  std::uint32_t index = 0;
  while (world.host(index).host_status().parent < world.host(0).address()) ++index;
  Machine& host = world.host(index);
  Machine& relay = world.machine(host.host_status().parent.value_or(0));
  relay.pause();
  world.run_for(50ms);
  host.crash();
  host.proof_is_slow = proof_is_slow;
  host.boot_under_writer(unproven_for);
  EXPECT_TRUE(world.run_until([&] { return host.state() == HostState::kMember; }, 5s));
  world.run_for(100ms);
  relay.resume();
  world.drain(15s);
  return host.writer().refused(Refusal::kForgotten);
}

TEST(ProtocolScenario, RecordsThatAnEarlierIncarnationLeftInARelayAreNotCommittedTwice) {
  EXPECT_GT(resend_past_a_relay(10s, /*proof_is_slow=*/false), 0U);
}

TEST(ProtocolScenario, AWriterGetsExactAnswersThoughTheProofOfARestartIsSlow) {
  EXPECT_EQ(resend_past_a_relay(2s, /*proof_is_slow=*/true), 0U);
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

TEST(ProtocolScenario, NothingAcceptedIsLostWhenEveryMachineLosesPower) {
  World world(with_small_log());
  world.start();
  world.run_for(10s);
  ASSERT_GT(world.root()->cluster_status().trimmed_through, Position{});
  for (Address address = 0; address < world.size(); ++address) world.machine(address).crash();
  world.run_for(1s);
  for (Address address = 0; address < world.size(); ++address) {
    world.machine(address).boot(address == 1 ? Disk::kEmpty : Disk::kKept);
  }
  world.drain(10s);
  EXPECT_GT(world.host(0).restores, 0U);
}

TEST(ProtocolScenario, EveryCoordinatorsDiskCanBeReplacedInTurnThoughCheckpointsAreSlowToCopy) {
  sim::Setup setup = with_small_log();
  setup.restore_time = 3s;
  World world(setup);
  world.start();
  world.run_for(10s);
  for (Address address = 0; address < 3; ++address) {
    Machine& coordinator = world.machine(address);
    coordinator.crash();
    coordinator.boot(Disk::kEmpty);
    ASSERT_TRUE(world.run_until([&] { return !coordinator.host_status().awaits_checkpoint; }, 10s));
    EXPECT_EQ(coordinator.restores, 1U);
  }
  world.host(0).crash();
  world.host(0).boot(Disk::kKept);
  world.drain(15s);
  EXPECT_EQ(world.host(0).state(), HostState::kMember);
}

TEST(ProtocolScenario, EmptyHostsRestoreWhileThereIsNoRoot) {
  World world(with_small_log());
  world.start();
  world.run_for(10s);
  for (Address address = 0; address < world.size(); ++address) world.machine(address).crash();
  for (Address address = 2; address < world.size(); ++address) world.machine(address).boot(Disk::kKept);
  world.run_for(2s);
  ASSERT_EQ(world.root(), nullptr);
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index) EXPECT_EQ(world.host(index).restores, 1U);
  for (const Address address : {0, 1}) world.machine(address).boot(Disk::kKept);
  world.drain(10s);
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index) EXPECT_EQ(world.host(index).restores, 1U);
}

TEST(ProtocolScenario, ARestoreThatWasCutShortIsRepeatedThoughTheWholeLogIsThere) {
  sim::Setup setup = with_small_log();
  setup.restore_time = 2s;
  World world(setup);
  world.start();
  world.host(1).stall_reader(true);  // So nothing is trimmed.
  world.run_for(10s);
  Machine& host = world.host(7);
  for (Machine* each : {&world.machine(0), &world.machine(1), &host}) each->crash();
  world.run_for(2s);
  host.boot(Disk::kKept);
  ASSERT_TRUE(world.run_until([&] { return host.replica().half_restored; }, 2s));
  host.kill_agent();
  for (const Address address : {0, 1}) world.machine(address).boot(Disk::kKept);
  world.run_for(3s);
  ASSERT_EQ(world.root()->cluster_status().trimmed_through, Position{});
  host.start_agent();
  ASSERT_TRUE(world.run_until([&] { return host.state() == HostState::kMember; }, 5s));
  world.host(1).stall_reader(false);
  world.drain(10s);
}

TEST(ProtocolScenario, AHostThatRestoredAStaleCheckpointTakesANewerOne) {
  World world(with_small_log());
  world.start();
  world.run_for(3s);
  world.machine(0).disk_full = true;
  world.run_for(3s);
  for (Address address = 0; address < world.size(); ++address) world.machine(address).crash();
  Machine& host = world.host(0);
  for (Machine* each : {&world.machine(0), &host}) each->boot(Disk::kKept);
  world.run_for(1s);
  const Position stale = host.replica().point.position;
  ASSERT_GT(stale, Position{});
  world.store().full = true;
  world.machine(1).boot(Disk::kKept);
  world.run_for(2s);
  ASSERT_EQ(world.root(), nullptr);
  EXPECT_GT(host.replica().point.position, stale);
  EXPECT_EQ(host.restores, 2U);
}

TEST(ProtocolScenario, KeepersThatReplayALongLogLeaveTheRootTimeToCommit) {
  sim::Setup setup = small();
  setup.update_bytes = 4000;
  setup.kilobyte_cost = 5us;
  setup.commit_time = 24ms;  // A read then takes about 10 ms, as on a one-core VM.
  setup.config.early_checkpoint_bytes = setup.config.checkpoint_bytes;
  World world(setup);
  world.start();
  world.run_for(20s);
  for (Address address = 0; address < 3; ++address) world.machine(address).crash();
  for (Address address = 0; address < 3; ++address) world.machine(address).boot(Disk::kKept);
  ASSERT_TRUE(world.frees_within(2s));
  Machine& root = *world.root();
  root.bytes_sent = 0;
  world.run_for(200ms);
  // The model's core could send 200 MB a second.
  EXPECT_LT(root.bytes_sent, 20'000'000U);
  world.drain(10s);
}

// All hosts but the last reboot, 10 ms apart. Each restore takes 5 s.
std::unique_ptr<World> with_a_convoy(std::uint64_t cache_bytes = 150'000) {
  sim::Setup setup = with_small_log();
  setup.config.cache_bytes = cache_bytes;
  setup.restore_time = 5s;
  setup.writers = setup.hosts;
  auto world = std::make_unique<World>(setup);
  world->start();
  world->run_for(5s);
  for (std::uint32_t index = 0; index + 1 < setup.hosts; ++index) world->host(index).crash();
  world->run_for(1s);
  for (std::uint32_t index = 0; index + 1 < setup.hosts; ++index) {
    world->host(index).boot(Disk::kKept);
    world->run_for(10ms);
  }
  return world;
}

TEST(ProtocolScenario, GuestsThatArriveTogetherPassTheLogOnWhileTheyRestore) {
  const auto world = with_a_convoy();
  world->run_for(200ms);
  EXPECT_EQ(world->host(1).host_status().parent, world->host(0).address());
  EXPECT_EQ(world->host(3).host_status().parent, world->host(1).address());
  EXPECT_TRUE(world->frees_within(2s));
  const Position head = world->oracle.head().position;
  world->run_for(1s);
  EXPECT_EQ(world->host(6).state(), HostState::kCatchingUp);
  EXPECT_GE(world->host(6).host_status().received, head);
  world->drain(10s);
}

TEST(ProtocolScenario, GuestsRestoreOnceThoughTheLogIsLongerThanALeaderKeeps) {
  const auto world = with_a_convoy(with_small_log().config.cache_bytes);
  EXPECT_TRUE(world->run_until([&] { return world->all_joined(); }, 6s));
  for (std::uint32_t index = 0; index + 1 < world->setup.hosts; ++index)
    EXPECT_EQ(world->host(index).restores, 1U);
  world->drain(10s);
}

TEST(ProtocolScenario, AConvoyGoesOnWithoutALeaderThatIsLost) {
  const auto world = with_a_convoy();
  world->host(0).crash();
  for (std::uint32_t index = 1; index < world->setup.hosts; ++index)
    EXPECT_TRUE(world->run_until([&] { return world->host(index).state() == HostState::kMember; }, 6s));
  EXPECT_TRUE(world->frees_within(2s));
}

TEST(ProtocolScenario, ARestoreThatOutlastsTheLogCatchesUpAndHoldsNothingUp) {
  sim::Setup setup = with_small_log();
  setup.restore_time = 20s;
  World world(setup);
  world.start();
  world.run_for(5s);
  Machine& host = world.host(6);
  host.crash();
  host.boot(Disk::kKept);
  EXPECT_TRUE(world.frees_within(2s));
  world.run_for(1s);
  world.retire_to_free.clear();
  ASSERT_TRUE(world.run_until([&] { return host.state() == HostState::kMember; }, 25s));
  world.run_for(1s);
  EXPECT_EQ(host.restores, 1U);
  EXPECT_LT(*std::max_element(world.retire_to_free.begin(), world.retire_to_free.end()), 100ms);
  world.drain(10s);
}

TEST(ProtocolScenario, EveryHostRefusesALogThatIsBehind) {
  World world(small());
  world.start();
  const Store::Content old = world.store().content();
  world.run_for(2s);
  for (Address address = 0; address < 3; ++address) world.machine(address).crash();
  world.run_for(1s);
  const LogPoint before = world.host(0).replica().point;
  world.store().roll_back(old);
  for (Address address = 0; address < 3; ++address) world.machine(address).boot(Disk::kEmpty);
  world.run_for(10s);
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index) {
    EXPECT_EQ(world.host(index).replica().point, before);
    EXPECT_THAT(world.host(index).host_status().problem, HasSubstr("refusing the cluster's log"));
  }
  EXPECT_THAT(alerts_of(world), testing::Contains(HasSubstr("log-lost")));
  EXPECT_GT(refusals(world, Refusal::kUnavailable), 0U);
}

void fork_a_replica(Duration away) {
  Setup setup = small();
  setup.config.window_bytes = 10'000;
  setup.config.cache_bytes = 40'000;
  World world(setup);
  world.start();
  Machine& host = world.host(6);
  host.kill_agent();
  host.fork_replica();
  const LogPoint before = host.replica().point;
  world.run_for(away);
  host.start_agent();
  EXPECT_FALSE(world.frees_within(5s));
  EXPECT_EQ(host.replica().point, before);
  EXPECT_THAT(host.host_status().problem, HasSubstr("differs"));
  EXPECT_THAT(alerts_of(world), testing::Contains("log-lost host6"));
  host.crash();
  host.boot(Disk::kEmpty);
  world.drain(10s);
}

TEST(ProtocolScenario, AReplicaThatDiffersFromTheRecentLogIsRefused) { fork_a_replica(50ms); }

TEST(ProtocolScenario, AReplicaThatDiffersFromTheStoredLogIsRefused) { fork_a_replica(3s); }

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
  for (Address other = 0; other < world.setup.config.coordinators; ++other) {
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
