// How soon, and how often, the root commits when no interval is set. The times are the simulator's.
#include <gtest/gtest.h>

#include "cluster/protocol/flow/send_gap.hpp"
#include "cluster/protocol/scenarios.hpp"

namespace gracetree::sim {
namespace {

constexpr Duration kCommit = 400us;

struct Pace {
  std::uint64_t batches = 0;  ///< In one second.
  Duration median{};          ///< Until in force.
};

Pace measure(std::uint32_t hosts, Duration writer_period) {
  sim::Setup setup{.hosts = hosts, .writers = 1};
  setup.records_per_second = static_cast<double>(1s / writer_period);
  setup.writer_period = writer_period;
  setup.handler_share = setup.synchronize_chance = 0;
  setup.config.coordinators = 1;
  setup.weather = {.latency = 20us, .jitter = 10us};
  setup.grace_period = 20us;
  setup.commit_time = kCommit;
  World world(setup);
  world.start();
  world.run_for(1s);
  world.retire_to_free.clear();
  const std::uint64_t before = world.oracle.head().batches;
  world.run_for(1s);
  std::ranges::sort(world.retire_to_free);
  return {world.oracle.head().batches - before, world.retire_to_free.at(world.retire_to_free.size() / 2)};
}

TEST(ProtocolPacing, OneHostWaitsForLittleButTheStore) {
  const Pace busy = measure(1, 100us);
  EXPECT_LT(busy.median, 3 * kCommit);
  EXPECT_GT(busy.batches, 1500U);
}

TEST(ProtocolPacing, NewsOfFreesRidesInTheNextBatch) {
  const Pace slow = measure(1, 5ms);
  EXPECT_LT(slow.median, 5 * kCommit / 2);
  EXPECT_LT(slow.batches, 220U);
}

TEST(ProtocolPacing, NewsOfFreesGetsABatchOfItsOwnIfNoneComes) { EXPECT_GE(measure(1, 50ms).batches, 35U); }

TEST(ProtocolPacing, AFleetGetsNoMoreBatchesFromAQuickStore) { EXPECT_LE(measure(45, 500us).batches, 255U); }

TEST(SendGap, FollowsQuickAnswersAndNotOneSlowOne) {
  protocol::SendGap gap;
  EXPECT_EQ(gap.among(1000, 4ms), 0us);
  gap.note_answer(400us);
  gap.note_answer(1s);
  EXPECT_LT(gap.among(1000, 4ms), 110us);
  for (int answer = 0; answer < 200; ++answer) gap.note_answer(30ms);
  EXPECT_EQ(gap.among(1000, 4ms), 4ms);
  gap.note_answer(400us);
  EXPECT_EQ(gap.among(1000, 4ms), 100us);
}

TEST(SendGap, OfAnOnlyHostIsAboutACommitUnlessTheDiskIsSlow) {
  protocol::SendGap gap;
  gap.note_answer(16ms);
  EXPECT_EQ(gap.among(1, 4ms), 1ms);
  gap.note_answer(3200us);
  EXPECT_EQ(gap.among(1, 4ms), 400us);
  gap.note_answer(500us);
  EXPECT_EQ(gap.among(1, 4ms), 200us);
  EXPECT_EQ(gap.among(1, 50us), 50us);
}

TEST(SendGap, StaysShortAmongAFewHosts) {
  protocol::SendGap gap;
  gap.note_answer(3200us);
  EXPECT_EQ(gap.among(2, 4ms), 300us);
  EXPECT_EQ(gap.among(4, 4ms), 500us);
  EXPECT_EQ(gap.among(40, 4ms), 800us);
  EXPECT_EQ(gap.among(0, 4ms), 800us);
}

}  // namespace
}  // namespace gracetree::sim
