// Limits on the log that are small beside one record, or beside the log's own upkeep.
#include <gtest/gtest.h>

#include "cluster/protocol/flow/outbox.hpp"
#include "cluster/protocol/host/checkpoint_policy.hpp"

namespace gracetree::protocol {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMiB = 1 << 20;

/// Whether an idle log with that tail, after the checkpoint of a large table, gets another.
bool is_checkpointed(const Config& config, std::uint64_t tail) {
  const CheckpointerNews own{.follows = true, .newest = CheckpointFile{{1, {1}, 1, 0}, {{}, 1000 * kMiB}}};
  return CheckpointPolicy(config, 0).should_write(own, Ledger{}, {3, {3}, 1, tail}, Time{1000s});
}

Refusal refusal_by_empty_log(const Config& config, std::uint64_t bytes) {
  const Identity self;
  return Outbox(config, self).submit({.update = std::string(bytes, 'x')}, Ledger{}).refusal;
}

TEST(ProtocolLimits, ARecordThatNoTrimWouldMakeRoomForIsTooLarge) {
  const Config config{.log_limit = 4 * kMiB, .checkpoint_bytes = 2 * kMiB};
  EXPECT_EQ(refusal_by_empty_log(config, 3 * kMiB), Refusal::kNone);
  EXPECT_EQ(refusal_by_empty_log(config, 5 * kMiB), Refusal::kTooLarge);
}

TEST(ProtocolLimits, AnIdleLogIsTrimmedIfItBarsARecordThatIsNotTooLarge) {
  for (const std::uint64_t limit : {4 * kMiB, 9 * kMiB, 16 * kMiB}) {
    const Config config{.log_limit = limit, .checkpoint_bytes = limit / 2};
    std::uint64_t largest = 8 * kMiB;
    while (refusal_by_empty_log(config, largest) != Refusal::kNone) largest -= kMiB / 8;
    for (std::uint64_t tail = usable(limit, false) - largest + 1; tail < limit; tail += kMiB / 8)
      EXPECT_TRUE(is_checkpointed(config, tail)) << tail << " of " << limit;
  }
}

TEST(ProtocolLimits, TheNewsOfACheckpointDoesNotCallForAnother) {
  EXPECT_FALSE(is_checkpointed({.checkpoint_bytes = 1}, 300));
  EXPECT_TRUE(is_checkpointed({.checkpoint_bytes = 1}, 30'000));
}

}  // namespace
}  // namespace gracetree::protocol
