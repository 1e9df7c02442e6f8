// The order in which the root stages the loads of several hosts.
#include "cluster/protocol/flow/load_turns.hpp"

#include "cluster/protocol/root_rig.hpp"

namespace gracetree::protocol {
namespace {

/// Host 1's first load is staged. A load's id is ten times its host's, plus a count.
class ProtocolLoadTurns : public RootRig {
 protected:
  void SetUp() override {
    start();
    for (const std::uint64_t id : {1, 2, 3}) join(id);
    answering = {1, 2, 3};
    ASSERT_TRUE(stages(10));
  }

  /// Each of these calls takes 0.1 s.
  bool stages(std::uint64_t load) {
    request(Stage{{load}, {load / 10}, {1}, ledger.files().loads_ended()});
    return ledger.files().staged().value_or(Stage{}).load == LoadId{load};
  }
  void wait(std::uint64_t load) { request(LoadTurns::place_for({load}, {load / 10}, {1})); }
  void end(std::uint64_t load) { request(Abort{{load}, "the test ends it"}); }
};

TEST_F(ProtocolLoadTurns, GoInTheOrderOfAsking) {
  wait(30);
  wait(20);
  end(10);
  EXPECT_FALSE(stages(11));
  EXPECT_FALSE(stages(20));
  ASSERT_TRUE(stages(30));
  end(30);
  EXPECT_FALSE(stages(11));
  ASSERT_TRUE(stages(20));
  end(20);
  EXPECT_TRUE(stages(11));
}

TEST_F(ProtocolLoadTurns, APlaceIsNeverLogged) {
  end(10);
  const LogPoint before = ledger.point();
  wait(20);
  EXPECT_EQ(ledger.point(), before);
}

TEST_F(ProtocolLoadTurns, ALateRepeatOfAnEndedLoadHoldsNobodyUp) {
  end(10);
  request(Stage{{10}, {1}, {1}, 0});
  EXPECT_TRUE(stages(20));
}

TEST_F(ProtocolLoadTurns, AHostThatStopsAskingLosesItsPlace) {
  wait(20);
  end(10);
  run_for(1s);
  EXPECT_TRUE(stages(11));
}

TEST_F(ProtocolLoadTurns, AHostThatDoesNotUseItsTurnGoesToTheBack) {
  wait(20);
  end(10);
  const Time ended = now;
  while (!stages(11) && now - ended < 10s) wait(20);
  EXPECT_GT(now - ended, config.unavailable_after);
  EXPECT_LT(now - ended, config.unavailable_after + 500ms);
}

}  // namespace
}  // namespace gracetree::protocol
