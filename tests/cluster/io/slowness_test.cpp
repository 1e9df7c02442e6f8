#include "cluster/io/slowness.hpp"

#include <gtest/gtest.h>

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

class Starvation : public testing::Test {
 protected:
  Starvation() { gauge_.measure(times_, 0ms); }

  /// Returns the allowance after that many quarters of a second.
  milliseconds run(int quarters, milliseconds waited, int turns) {
    milliseconds allowance{};
    for (; quarters > 0; --quarters) {
      times_.waited += waited;
      times_.turns += turns;
      allowance = gauge_.measure(times_, 250ms);
    }
    return allowance;
  }

 private:
  StarvationGauge gauge_;
  CoreTimes times_{.waited = 1h, .turns = 1};
};

TEST_F(Starvation, ManyShortWaitsOrOneInAnIdleSpellEarnNothing) {
  EXPECT_EQ(run(40, 240ms, 20), 0ms);
  EXPECT_EQ(run(40, 60ms, 1), 0ms);
  EXPECT_EQ(run(40, 0ms, 0), 0ms);
}

TEST_F(Starvation, OneBadMomentEarnsLittleAndIsSoonForgotten) {
  EXPECT_EQ(run(1, 200ms, 1), 400ms);
  EXPECT_EQ(run(4, 1ms, 10), 0ms);
}

TEST_F(Starvation, LastingWaitsEarnUpToTheLimitAndEndWithThem) {
  EXPECT_EQ(run(40, 200ms, 2), 3s);
  EXPECT_EQ(run(40, 250ms, 1), StarvationGauge::kLongest);
  EXPECT_EQ(run(48, 1ms, 10), 0ms);
}

TEST(Slowness, CountsOnlyForThePeerThatIsSlowAndOnlySoFar) {
  Slowness slowness;
  slowness.note_round_trip(1, 800ms);
  slowness.note_round_trip(2, 20ms);
  slowness.note_starvation(3, 1h);
  EXPECT_GT(slowness.allowance(1), 800ms);
  EXPECT_GT(slowness.handshake_allowance(1), 3 * 800ms);
  EXPECT_EQ(slowness.handshake_allowance(2), 0ms);
  EXPECT_LE(slowness.allowance(3), StarvationGauge::kLongest);
  slowness.note_round_trip(1, 1ms);
  EXPECT_EQ(slowness.allowance(1), 0ms);
}

}  // namespace
}  // namespace gracetree::cluster
