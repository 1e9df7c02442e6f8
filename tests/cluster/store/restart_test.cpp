#include "cluster/store/etcd/restart.hpp"

#include <gtest/gtest.h>

#include "cluster/store/etcd/ancestry.hpp"

namespace gracetree::cluster::etcd {
namespace {

using Kind = Action::Kind;

class EtcdDecisions : public testing::Test {
 protected:
  EtcdDecisions() { seen_.asked = true; }

  /// Decides once, and has the action succeed.
  Kind step() {
    const Action action = machine_.decide(seen_);
    if (action.kind != Kind::kNothing) machine_.finish(action, {.disk = {.end = {1, 9}}}, seen_.now);
    return action.kind;
  }

  void let_peers_wait() {
    seen_.peers[1] = seen_.peers[2] = {.phase = Phase::kWaiting,
                                       .generation = machine_.state().generation,
                                       .agreed = machine_.answer({.from = 1, .waits = true}, {}).agreed};
  }

  RestartMachine machine_{0, {{{0, "0"}, {1, "1"}, {2, "2"}}}, 1};
  Observation seen_;
};

TEST_F(EtcdDecisions, ALoneMemberStopsAtOnceIfTheLearnerThatItPromotedHasRestarted) {
  ASSERT_EQ(step(), Kind::kInspect);
  let_peers_wait();
  ASSERT_EQ(step(), Kind::kRecord);
  let_peers_wait();
  ASSERT_EQ(step(), Kind::kStartAlone);
  seen_.running = true;
  seen_.probe = {Probe::Result::kQuorum, Members{{MemberId{1}, 0, false}, {MemberId{2}, 1, true}}};
  ASSERT_EQ(step(), Kind::kPromote);
  seen_.probe = {Probe::Result::kNoQuorum};
  EXPECT_EQ(step(), Kind::kInspect);
}

TEST_F(EtcdDecisions, ADiskThatHasAgreedToARestartOfAllNeverResumesOnTheOperatorsWord) {
  EXPECT_EQ(machine_.take_operators_word(), Vouching::kNotYet);
  ASSERT_EQ(step(), Kind::kInspect);
  let_peers_wait();
  const Action record = machine_.decide(seen_);
  ASSERT_EQ(record.kind, Kind::kRecord);
  EXPECT_EQ(machine_.take_operators_word(), Vouching::kTaken);
  machine_.finish(record, {}, seen_.now);
  seen_.peers = {};
  EXPECT_EQ(step(), Kind::kNothing);
  EXPECT_EQ(machine_.take_operators_word(), Vouching::kTaken);
  EXPECT_EQ(step(), Kind::kNothing);
}

TEST_F(EtcdDecisions, ARestartOnAWordListsARivalThatAPeerAgreedToMeanwhile) {
  machine_.finish(machine_.decide(seen_), {.disk = {.end = {1, 9}, .has_left = true}}, seen_.now);
  ASSERT_EQ(machine_.take_operators_word(), Vouching::kTaken);
  auto& peer = seen_.peers[1] = {.phase = Phase::kWaiting, .whole = true};
  ASSERT_EQ(step(), Kind::kRecord);
  const Ancestor rival{Generation{1}, 7};
  peer->generation = machine_.state().generation;
  peer->agreed = machine_.answer({.from = 1, .waits = true}, {}).agreed;
  peer->displaced = {rival};
  ASSERT_EQ(step(), Kind::kRecord);
  peer->agreed = machine_.answer({.from = 1, .waits = true}, {}).agreed;
  EXPECT_TRUE(lists(peer->agreed, rival));
  EXPECT_EQ(step(), Kind::kStartAlone);
}

TEST_F(EtcdDecisions, ItTellsOfARestartThatALaterOneHasDisplaced) {
  ASSERT_EQ(step(), Kind::kInspect);
  const Ancestor first{Generation{1}, 7};
  for (const Ancestor& proposal : {first, Ancestor{Generation{2}, 9}}) {
    seen_.peers[1] = {
        .phase = Phase::kWaiting, .generation = proposal.generation, .proposes = true, .agreed = {proposal}};
    ASSERT_EQ(step(), Kind::kRecord);
  }
  EXPECT_EQ(machine_.answer({.from = 2, .waits = true}, {}).displaced, Ancestry{first});
}

TEST_F(EtcdDecisions, TheOperatorsWordDoesNotPassToAnotherFolder) {
  ASSERT_EQ(step(), Kind::kInspect);
  ASSERT_EQ(machine_.take_operators_word(), Vouching::kTaken);
  ASSERT_EQ(step(), Kind::kResume);
  while (step() != Kind::kInspect) {  // etcd keeps ending, and the folder that is read next was not held.
  }
  EXPECT_FALSE(machine_.state().whole);
  EXPECT_EQ(step(), Kind::kNothing);
}

}  // namespace
}  // namespace gracetree::cluster::etcd
