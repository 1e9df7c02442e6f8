// Members that return behind the log, or with another history, in the simulator.
#include <gmock/gmock.h>

#include "cluster/protocol/root_rig.hpp"
#include "cluster/protocol/scenarios.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "harness/sim/overload.hpp"

namespace gracetree::sim {
namespace {

using testing::HasSubstr;

TEST(ProtocolScenario, ACrowdOfNewcomersDoesNotDoubleTheWaitForFrees) {
  sim::Setup setup = loaded_fleet(32);
  setup.writers = 2;
  setup.records_per_second = 50'000;
  World world(setup);
  world.start();
  const Growth growth = run_growth(world, 30, 5s);
  EXPECT_EQ(growth.during.refused, 0U);
  EXPECT_LT(growth.during.p99, 2 * growth.after.p99) << growth.after << '\n' << growth.during;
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

TEST(ProtocolScenario, CheckpointersThatReplayALongLogLeaveTheRootTimeToCommit) {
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

// The store goes back to just before a batch that the root had told the writer of, and that no host received.
void lose_a_batch_after_its_grant(bool writes_on) {
  Setup setup = small();
  setup.writers = 1;
  setup.handler_share = setup.synchronize_chance = 0;
  setup.records_per_second = 20'000;
  setup.config.burst_work = 1;
  World world(setup);
  world.start();
  world.run_for(1s);
  world.writing = false;
  world.run_for(1s);
  const Store::Content old = world.store().content();
  const LogPoint end = world.oracle.head();
  world.store().doomed = true;
  unsigned grants = 0;
  world.drops = [&](const Frame& frame) {
    const Message message = from_frame(*frame);
    grants += std::holds_alternative<Grant>(message) ? 1 : 0;
    return std::holds_alternative<BatchBody>(message);
  };
  world.writing = true;
  world.run_for(20ms);
  world.writing = writes_on;
  world.run_for(300ms);
  ASSERT_GT(grants, 1U);
  ASSERT_EQ(world.host(0).replica().point, end);
  for (Address address = 0; address < 3; ++address) world.machine(address).crash();
  world.run_for(100ms);
  world.drops = nullptr;
  world.store().lose_doomed_writes(old);
  for (Address address = 0; address < 3; ++address) world.machine(address).boot(Disk::kKept);
  world.run_for(3s);
  world.writing = false;
  EXPECT_TRUE(world.run_until([&] { return world.host(0).writer().idle(); }, 3s));
  world.writing = true;
  world.drain(10s);
  EXPECT_THAT(alerts_of(world), testing::IsEmpty());
}

TEST(ProtocolScenario, RecordsThatTheStoreLostBeforeAnyHostSawThemAreSentAgain) {
  lose_a_batch_after_its_grant(/*writes_on=*/false);
  lose_a_batch_after_its_grant(/*writes_on=*/true);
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
  EXPECT_GT(world.host(0).writer().refused(Refusal::kUnavailable), 0U);
  host.crash();
  host.boot(Disk::kEmpty);
  const std::uint64_t accepted = world.host(0).writer().tally.accepted;
  EXPECT_TRUE(world.run_until([&] { return world.host(0).writer().tally.accepted > accepted + 100; }, 60s));
  world.drain(10s);
}

TEST(ProtocolScenario, AHostThatLeftInALongerHistoryRestoresNoCheckpointBehindItsGate) {
  sim::Setup setup = with_small_log();
  setup.handler_share = 0;
  World world(setup);
  world.start();
  Machine& host = world.host(6);
  host.leave();
  world.run_for(1s);
  host.fork_replica(1'000'000'000);
  const LogPoint before = host.replica().point;
  world.run_for(10s);
  ASSERT_GT(world.host(0).ledger().trimmed().batches, before.batches);
  host.rejoin();
  world.run_for(5s);
  EXPECT_EQ(host.replica().point, before);
  EXPECT_EQ(host.state(), HostState::kCatchingUp);
  EXPECT_THAT(host.host_status().problem, HasSubstr("does not follow"));
}

TEST(ProtocolScenario, AReplicaThatDiffersFromTheRecentLogIsRefused) { fork_a_replica(50ms); }

TEST(ProtocolScenario, AReplicaThatDiffersFromTheStoredLogIsRefused) { fork_a_replica(3s); }

}  // namespace
}  // namespace gracetree::sim

namespace gracetree::protocol {
namespace {

using ProtocolBackfill = RootRig;

TEST_F(ProtocolBackfill, AHostThatIsBehindIsNeverSentADamagedBatch) {
  config.cache_bytes = config.window_bytes = 4096;
  start();
  join(1);
  const LogPoint have = ledger.point();
  std::vector<std::uint64_t> numbers;
  for (int i = 0; i < 8; ++i) {
    submit(1, {.update = "rule"});
    run_for(100ms);
    numbers.push_back(ledger.point().batches);
  }
  submit(1, {.update = std::string(config.cache_bytes, 'x')});  // Empties the root's cache.
  run_for(100ms);
  Frame& stored = content.at(batch_key(numbers[3]));
  const Frame sound = stored;
  std::string damaged = *sound;
  damaged.at(damaged.find("rule")) = 'm';
  stored = share(damaged);
  const auto reached = [&] {
    LogPoint point = have;
    for (const Frame& frame : sent_batches) {
      EXPECT_NE(*frame, damaged);
      if (const auto batch = open_batch(frame); batch->previous == point) point = batch->point;
    }
    return point.batches;
  };

  tell(1, Attach{.link = {1}, .name = host(1).name, .incarnation = {1}, .have = have});
  ProgressAck ack{.link = {1}, .batches = have.batches, .offset = have.offset};
  ack.window_end = have.offset + config.window_bytes;
  tell(1, ack);
  run_for(100ms);
  EXPECT_EQ(reached(), numbers[3] - 1);

  stored = share("no batch");
  const Epoch epoch = status().epoch;
  for (const Time end = now + 2 * config.link_timeout; now < end; run_for(10ms)) tell(1, ack);
  EXPECT_TRUE(status().is_root && status().epoch == epoch) << "no other coordinator could do better";
  EXPECT_EQ(reached(), numbers[3] - 1);

  stored = sound;
  for (const Time end = now + 2 * config.link_timeout; now < end; run_for(10ms)) tell(1, ack);
  EXPECT_GE(reached(), numbers.back());
}

}  // namespace
}  // namespace gracetree::protocol
