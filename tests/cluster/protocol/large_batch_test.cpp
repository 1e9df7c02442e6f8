// Batches that are deposited, or stored in pieces.
#include <gmock/gmock.h>

#include "cluster/protocol/flow/outbox.hpp"
#include "cluster/protocol/flow/pacer.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/log/pieces.hpp"
#include "cluster/protocol/root_rig.hpp"
#include "cluster/protocol/scenarios.hpp"

namespace gracetree::sim {
namespace {

constexpr std::size_t kLargest = 8 << 20;

/// The store needs 3.4 s for the largest record.
Setup with_slow_store() {
  return {
      .hosts = 3, .writers = 1, .records_per_second = 200, .handler_share = 0, .store_kilobyte_cost = 400us};
}

void submit_largest(World& world, std::size_t bytes = kLargest) {
  const std::size_t usual = std::exchange(world.setup.update_bytes, bytes);
  world.run_for(world.setup.writer_period);
  world.setup.update_bytes = usual;
}

Head head_of(World& world) { return decode_stored<Head>(*world.store().content().at(kHeadKey)); }

TEST(ProtocolLargeBatch, ASlowStoreTakesItWithoutAChangeOfRoot) {
  World world(with_slow_store());
  world.start();
  const Epoch epoch = head_of(world).epoch;
  submit_largest(world);
  EXPECT_TRUE(world.run_until([&] { return head_of(world).point.offset > kLargest; }, 5s));
  ASSERT_EQ(head_of(world).epoch, epoch);
  world.drain(5s);
}

TEST(ProtocolLargeBatch, ARootThatDiesBetweenPiecesLeavesNothingOfIt) {
  World world(with_slow_store());
  world.start();
  submit_largest(world);
  ASSERT_TRUE(world.run_until([&] { return world.store().bytes() > kLargest / 2; }, 5s));
  ASSERT_LT(head_of(world).point.offset, kLargest / 2);
  for (Machine* each : {world.root(), &world.host(0)}) {
    each->crash();
    each->boot(Disk::kKept);
  }
  world.run_for(5s);
  world.drain(10s);
  EXPECT_LT(world.store().bytes(), kLargest / 16);
}

TEST(ProtocolLargeBatch, ADepositSparesTheStoreItsBytes) {
  World world(with_slow_store());
  world.store().takes_deposits = true;
  world.start();
  submit_largest(world);
  EXPECT_TRUE(world.run_until([&] { return head_of(world).point.offset > kLargest; }, 200ms));
  world.drain(5s);
}

TEST(ProtocolLargeBatch, ADepositIsCommittedOnceWhicheverCoordinatorDiesAndWhenever) {
  for (std::uint64_t step = 0; step < 24; ++step) {
    sim::Setup setup = with_slow_store();
    setup.seed = step + 1;
    setup.commit_time = 8ms;
    World world(setup);
    world.store().takes_deposits = true;
    world.start();
    Machine& victim = world.machine((world.root()->address() + step % 2) % 3);
    world.store().flakiness = step % 3 == 0 ? 0.3 : 0;
    submit_largest(world, kLargeRunBytes + 1);
    world.run_for(step * 1ms);
    victim.crash();
    world.run_for(1s);
    victim.boot(Disk::kKept);
    world.store().flakiness = 0;
    world.drain(15s);
    EXPECT_GT(head_of(world).point.offset, kLargeRunBytes) << step;
    EXPECT_LT(head_of(world).point.offset, 2 * kLargeRunBytes) << step;
  }
}

TEST(ProtocolLargeBatch, ItsRecordsStayInItsFrame) {
  BatchBody body;
  body.runs.emplace_back().append({.update = "in place"});
  const Frame frame = encode_batch(body)->frame;
  const char* update = nullptr;
  Delivery(open_batch(frame)).for_each_record([&](const LoggedRecord& record) {
    update = record.update.data();
  });
  EXPECT_EQ(update, frame->data() + frame->find("in place"));
}

TEST(ProtocolLargeBatch, AHostTakesSmallRecordsBehindItsLargeOnes) {
  const Config config;
  const Identity self;
  const Ledger ledger;
  Outbox outbox(config, self);
  const std::string largest(kLargest, 'x');
  const auto refusal = [&](std::string_view update) {
    return outbox.submit({.update = update}, ledger).refusal;
  };
  const Admission first = outbox.submit({.update = largest}, ledger);
  EXPECT_EQ(refusal("small"), Refusal::kNone);
  EXPECT_EQ(refusal(largest), Refusal::kNone);
  EXPECT_FALSE(outbox.has_room(ledger));
  outbox.receive(Grant{.committed = first.sequence}, {});
  EXPECT_EQ(refusal("small"), Refusal::kNone);
}

TEST(ProtocolLargeBatch, TheRootCommitsBehindOneThatIsNotAppliedButNotBehindTwo) {
  const Config config;
  Pacer pacer(config, false);
  LogPoint head;
  const auto commit_largest = [&] {
    BatchBody body{head};
    body.runs.emplace_back().append({.update = std::string(kLargest, 'x')});
    const auto batch = encode_batch(std::move(body));
    pacer.note_batch(*batch, 50ms);
    head = batch->point;
    pacer.note_applied(0, Time{} + head.batches * 50ms);
  };
  commit_largest();
  EXPECT_EQ(pacer.room(head), config.batch_bytes);
  commit_largest();
  EXPECT_EQ(pacer.room(head), 0U);
}

using ProtocolLargeRuns = RootRig;

TEST_F(ProtocolLargeRuns, TheSecondLetsAnotherHostCatchUpButNotForLong) {
  start();
  for (const std::uint64_t id : {1U, 2U}) join(id);
  answering = {1, 2};
  const auto write_small_for = [this](Duration span) {
    for (const Time end = now + span; now < end; run_for(10ms))
      submit(2, {.update = std::string(64 << 10, 's')});
  };
  const auto large_taken = [this] { return ledger.find({1})->accepted.value; };
  const std::string large(2 * kLargeRunBytes, 'x');
  write_small_for(50ms);
  submit(1, {.update = large});
  write_small_for(10ms);
  EXPECT_EQ(large_taken(), 1U);
  submit(1, {.update = large});
  write_small_for(kLongestYield / 2);
  EXPECT_EQ(large_taken(), 1U);
  write_small_for(kLongestYield / 2 + 20ms);
  EXPECT_EQ(large_taken(), 2U);
  submit(1, {.update = large});
  for (int step = 0; step < 5; ++step, run_for(10ms)) submit(2, {.update = "no backlog"});
  EXPECT_EQ(large_taken(), 3U);
}

TEST(ProtocolLargeBatch, ReadersGetWholeBatchesOnly) {
  const auto piece = [](std::size_t offset) { return *piece_of(7, "abcdef", offset, 2).second; };
  const auto joined = [](const std::vector<std::string_view>& values) {
    std::string text;
    for (const Frame& whole : join_pieces(values)) text += *whole + ";";
    return text;
  };
  EXPECT_EQ(joined({"x", piece(0), piece(2), piece(4), "", piece(0), piece(2)}), "x;abcdef;;");
  EXPECT_EQ(joined({piece(0), piece(2), "x"}), "abcd;x;");
}

}  // namespace
}  // namespace gracetree::sim
