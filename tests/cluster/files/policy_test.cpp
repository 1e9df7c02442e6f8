#include <gtest/gtest.h>

#include "cluster/protocol/host/checkpoint_policy.hpp"

namespace gracetree::protocol {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMiB = 1 << 20;

LogPoint point_at(std::uint64_t offset) { return {offset, {offset}, 1, offset}; }
CheckpointFile checkpoint_at(std::uint64_t offset, std::uint64_t bytes) {
  return {point_at(offset), {{}, bytes}};
}

class Policy : public testing::Test {
 protected:
  bool writes(CheckpointPolicy& policy, std::uint64_t applied) {
    return policy.should_write(own_, ledger_, point_at(applied), now_);
  }

  Config config_;
  Ledger ledger_;
  CheckpointerNews own_{.follows = true, .newest = checkpoint_at(1, 60 * kMiB)};
  Time now_{1000s};
};

TEST_F(Policy, WritesWhenTheTailOutgrowsHalfTheLastCheckpointOrTheLimit) {
  CheckpointPolicy policy(config_, 0);
  EXPECT_FALSE(writes(policy, 29 * kMiB));
  EXPECT_TRUE(writes(policy, 31 * kMiB));
  now_ += 1s;
  own_.newest = checkpoint_at(1, 1000 * kMiB);
  EXPECT_FALSE(writes(policy, config_.checkpoint_bytes - 1));
  EXPECT_TRUE(writes(policy, config_.checkpoint_bytes + 1));
}

TEST_F(Policy, ACostlyCheckpointPutsOffOnlyEarlyOnes) {
  CheckpointPolicy policy(config_, 0);
  policy.wrote(1s, now_);
  now_ += 10s;
  EXPECT_FALSE(writes(policy, 31 * kMiB));
  EXPECT_TRUE(writes(policy, config_.checkpoint_bytes + 1));
}

TEST_F(Policy, PausesAfterACheckpointUnlessTheLogFillsMeanwhile) {
  CheckpointPolicy policy(config_, 0);
  EXPECT_TRUE(writes(policy, 200 * kMiB));
  now_ += 100ms;
  EXPECT_FALSE(writes(policy, 200 * kMiB + config_.log_limit / 8 - 1));
  EXPECT_TRUE(writes(policy, 200 * kMiB + config_.log_limit / 8));
}

TEST_F(Policy, TheRootWritesOnlyIfNoStandbyDoes) {
  CheckpointPolicy policy(config_, 0);
  own_.is_root = true;
  for (const bool writing : {false, true}) {
    const Time began = now_;
    for (; policy.heard(2, {.follows = true, .writing = writing}, now_), !writes(policy, 31 * kMiB);)
      now_ += 100ms;
    EXPECT_GE(now_ - began, writing ? 60s : 1s);
  }
}

TEST_F(Policy, CopiesOnlyANewerCheckpointOfACoordinatorThatFollowsTheLog) {
  CheckpointPolicy policy(config_, 0);
  policy.heard(1, {.follows = false, .newest = checkpoint_at(9, 1)}, now_);
  EXPECT_FALSE(policy.to_copy(own_, ledger_, now_));
  policy.heard(2, {.follows = true, .newest = checkpoint_at(5, 2)}, now_);
  EXPECT_EQ(policy.to_copy(own_, ledger_, now_).value().from, 2);
  policy.copy_ended(checkpoint_at(5, 2).file, true, now_);
  EXPECT_FALSE(policy.to_copy(own_, ledger_, now_));
}

TEST_F(Policy, GoesOnBesideACopyThatIsTooSlowForTheLog) {
  CheckpointPolicy policy(config_, 0);
  const auto grow_log_to = [&](std::uint64_t offset) {
    Batch batch({}, std::make_shared<const std::string>("batch"));
    batch.point = point_at(offset);
    ledger_.apply(batch);
  };
  policy.copy_began({checkpoint_at(5, 2), 1}, now_);
  now_ += 60s;
  grow_log_to(config_.checkpoint_bytes);
  EXPECT_TRUE(policy.awaits_copy(ledger_, now_));
  grow_log_to(config_.log_limit / 4 * 3);
  EXPECT_FALSE(policy.awaits_copy(ledger_, now_));

  policy.heard(1, {.follows = true, .newest = checkpoint_at(9, 3)}, now_);
  policy.heard(2, {.follows = true, .newest = checkpoint_at(5, 2)}, now_);
  EXPECT_FALSE(policy.to_copy(own_, ledger_, now_));
  policy.heard(2, {.follows = true, .newest = checkpoint_at(7, 4)}, now_);
  const auto copy = policy.to_copy(own_, ledger_, now_).value();
  EXPECT_EQ(copy.from, 2);
  policy.copy_began(copy, now_);
  EXPECT_TRUE(policy.awaits_copy(ledger_, now_));

  policy.copy_ended(checkpoint_at(5, 2).file, false, now_);
  EXPECT_EQ(policy.to_copy(own_, ledger_, now_).value().from, 1);
}

TEST_F(Policy, WritesForAMemberThatNeedsALaterCheckpoint) {
  CheckpointPolicy policy(config_, 0);
  policy.note_need({100});
  EXPECT_FALSE(writes(policy, 99));
  EXPECT_TRUE(writes(policy, 100));
}

}  // namespace
}  // namespace gracetree::protocol
