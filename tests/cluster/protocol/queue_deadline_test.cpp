// How long records may wait at their host, after answers of various speeds.
#include "cluster/protocol/flow/queue_deadline.hpp"

#include <gtest/gtest.h>

namespace gracetree::protocol {
namespace {

using namespace std::chrono_literals;

class ProtocolQueueDeadline : public testing::Test {
 protected:
  /// Each request is taken when the one before has its answer.
  void answer_in_turn(int count, Duration each) {
    for (; count > 0; --count) {
      const Time taken_at = std::exchange(now_, now_ + each);
      deadline_.note_answered(taken_at, now_);
    }
  }

  /// An answer comes after each `gap`, to a request that was taken `took` before.
  void answer_steadily(int count, Duration gap, Duration took) {
    for (; count > 0; --count) {
      now_ += gap;
      deadline_.note_answered(now_ - took, now_);
    }
  }

  [[nodiscard]] Duration wait_after_a_stall_of(Duration stall) const {
    return deadline_.longest_wait(now_, now_ + stall);
  }
  [[nodiscard]] Duration wait() const { return wait_after_a_stall_of(0ms); }

 private:
  QueueDeadline deadline_;
  Time now_ = Time{} + 1h;
};

TEST_F(ProtocolQueueDeadline, IsHalfASecondWhileAnswersAreEvenThoughTheHostIsDistant) {
  EXPECT_EQ(wait(), 500ms);
  answer_steadily(3000, 1ms, 40ms);
  EXPECT_EQ(wait(), 501ms);
  answer_steadily(5000, 1ms, 300ms);
  EXPECT_EQ(wait(), 501ms);
}

TEST_F(ProtocolQueueDeadline, GrowsWithOneStallButEveryRefusalComesWithinTheSecond) {
  answer_in_turn(100, 20ms);
  EXPECT_EQ(wait_after_a_stall_of(300ms), 800ms);
  EXPECT_EQ(wait_after_a_stall_of(1s), 930ms);
  answer_in_turn(1, 1500ms);
  EXPECT_GT(wait(), 850ms);
  EXPECT_LT(wait(), 1s);
}

TEST_F(ProtocolQueueDeadline, TakesTheAnswersThatOneStallHeldForOne) {
  answer_in_turn(100, 20ms);
  answer_in_turn(1, 900ms);
  answer_steadily(3, 10ms, 800ms);
  EXPECT_GT(wait(), 850ms);
}

TEST_F(ProtocolQueueDeadline, TakesAStallForOneThoughTheSlowestAnswerCameJustBeforeIt) {
  answer_steadily(100, 4ms, 10ms);
  answer_steadily(1, 4ms, 12ms);
  answer_steadily(1, 500ms, 508ms);
  answer_steadily(3, 1ms, 490ms);
  EXPECT_GT(wait(), 850ms);
}

TEST_F(ProtocolQueueDeadline, LeavesTimeForAnswersThatKeepStalling) {
  answer_in_turn(10, 20ms);
  answer_in_turn(2, 400ms);
  EXPECT_EQ(wait_after_a_stall_of(1s), 170ms);
  answer_in_turn(200, 20ms);
  EXPECT_EQ(wait_after_a_stall_of(1s), 930ms);
}

TEST_F(ProtocolQueueDeadline, LeavesTimeForALongQueueAsSoonAsItShows) {
  answer_steadily(1000, 1ms, 5ms);
  for (Duration took = 100ms; took <= 500ms; took += 100ms) answer_steadily(1, 100ms, took);
  EXPECT_EQ(wait(), 105ms);
}

// Each large record holds the log, and so all answers, for that long.
TEST_F(ProtocolQueueDeadline, AWaitBehindLargeRecordsAndItsAnswerFitInASecond) {
  for (const Duration held : {50ms, 200ms, 700ms}) {
    answer_in_turn(static_cast<int>(5s / held), held);
    EXPECT_LT(wait() + held, 1s) << held / 1ms << " ms";
    EXPECT_LT(wait_after_a_stall_of(5s), 1s) << held / 1ms << " ms";
  }
}

}  // namespace
}  // namespace gracetree::protocol
