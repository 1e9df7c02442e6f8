// A replica that throws or blocks is named, stops no agent, and loses no record.
#include "cluster/files/loading_rig.hpp"

namespace gracetree::cluster {
namespace {

std::string detail_of(LoadingRig& rig, MemberIndex member) { return rig[member].agent->status().detail; }

TEST(FailingReplicas, OneThatThrowsIsNamedHoldsFreesAndGoesOnWhenItCan) {
  LoadingRig rig(2);
  rig.start_all();
  rig.replica(rig.host(1)).throws = true;
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  const Receipt receipt = client.submit({.update = "first"});
  ASSERT_TRUE(receipt);
  EXPECT_TRUE(eventually([&] { return !rig.named("replica-failed").empty(); }));
  EXPECT_THAT(detail_of(rig, rig.host(1)), HasSubstr("the heap is full"));
  EXPECT_TRUE(client.submit({.update = "second"}));
  EXPECT_LT(client.progress().in_force, receipt.position);
  EXPECT_THAT(rig.load("new\n").reason, testing::AllOf(HasSubstr("host1"), HasSubstr("the heap is full")));
  EXPECT_FALSE(rig[rig.host(1)].failed);

  rig.replica(rig.host(1)).throws = false;
  EXPECT_TRUE(client.wait_in_force(receipt.position, 60s));
  EXPECT_TRUE(rig.all_hold("first\nsecond\n"));
  EXPECT_EQ(rig.replica(rig.host(1)).interrupted, 1);
  EXPECT_TRUE(eventually([&] { return detail_of(rig, rig.host(1)).empty(); }));
}

/// Has room for the record "second" only once it has freed what "first" replaced.
class FullUntilItFrees : public LoadingReplica {
 public:
  Verdict decide(const Record& record) override {
    if (record.update == "first") first_ = record.position;
    if (record.update == "second" && released < first_) throw Error("the heap is full");
    return LoadingReplica::decide(record);
  }

 private:
  Position first_{};
};

// Each record has room only once the one before it is freed. They are sent at once, so batches hold several.
TEST(FailingReplicas, OneThatNeedsTheFreesOfItsOwnBatchGetsThem) {
  class HoldsOneOldVersion : public LoadingReplica {
    Verdict decide(const Record& record) override {
      if (released < last_) throw Error("the heap is full");
      last_ = record.position;
      return LoadingReplica::decide(record);
    }
    Position last_{};
  };
  LoadingRig rig(1, 1);
  rig.make_replica = [] { return std::make_unique<HoldsOneOldVersion>(); };
  rig.start_all();
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  std::string all;
  for (int i = 0; i < 12; ++i) {
    client.submit({.update = "record"}, [](const Receipt&) {});
    all += "record\n";
  }
  EXPECT_TRUE(rig.all_hold(all));
}

// With this many megabytes of log in between, the news of the frees waits in the applier, or before it.
class FullReplicas : public testing::TestWithParam<int> {};

TEST_P(FullReplicas, AreToldOfTheFreesThatMakeRoom) {
  LoadingRig rig(2);
  for (MemberIndex member = 0; member < rig.members(); ++member) {
    rig.make_replica = [has_room = member == rig.host(0)] {
      return has_room ? std::make_unique<LoadingReplica>() : std::make_unique<FullUntilItFrees>();
    };
    rig.start(member);
  }
  ASSERT_TRUE(rig.joins(rig.host(0)) && rig.joins(rig.host(1)));
  std::optional<StalledReader> reader(std::in_place, *rig[rig.host(0)].domain, "reader");
  rig.submit("first");
  rig.submit("second");
  for (int i = 0; i < 10 * GetParam(); ++i) rig.submit(std::string(100'000, '#'));
  reader.reset();
  EXPECT_TRUE(rig.all_hold("first\nsecond\n"));
}

INSTANTIATE_TEST_SUITE_P(Backlogs, FullReplicas, testing::Values(0, 6));

TEST(FailingReplicas, OneThatBlocksIsNamedAndItsHostCanLeave) {
  LoadingRig rig(2);
  rig.start_all();
  rig.replica(rig.host(1)).blocks = true;
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  const Receipt receipt = client.submit({.update = "first"});
  EXPECT_TRUE(eventually([&] { return !rig.named("replica-stuck").empty(); }));
  EXPECT_THAT(detail_of(rig, rig.host(1)), HasSubstr("has not returned from apply"));
  EXPECT_LT(client.progress().in_force, receipt.position);
  EXPECT_NO_THROW(Client(rig.config, rig.host(1), {.timeout = 60s}).leave());
  EXPECT_TRUE(client.wait_in_force(receipt.position, 60s));
  rig.replica(rig.host(1)).blocks = false;
}

TEST(FailingReplicas, ARecordThatEveryReplicaThrowsAtStopsNoAgent) {
  LoadingRig rig(2);
  rig.start_all();
  for (MemberIndex member = 0; member < rig.members(); ++member) rig.replica(member).throws = true;
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  client.submit({.update = "poison pill"}, [](Receipt) {});
  for (MemberIndex member = 0; member < rig.members(); ++member)
    EXPECT_TRUE(eventually([&] { return detail_of(rig, member).find("heap is full") != std::string::npos; }));

  // The way on is a program that takes the record, on one member after another.
  for (MemberIndex member = 0; member < rig.members(); ++member) {
    EXPECT_FALSE(rig[member].failed);
    rig.stop(member);
    rig.replica(member).throws = false;
    rig.start(member);
    ASSERT_TRUE(rig.joins(member));
  }
  EXPECT_TRUE(rig.all_hold("poison pill\n"));
}

TEST(FailingReplicas, ASwitchThatThrowsIsStagedAgainAndRepeated) {
  LoadingRig rig(2);
  rig.start_all();
  rig.submit("old");
  ASSERT_TRUE(rig.all_hold("old\n"));
  for (MemberIndex member = 0; member < rig.members(); ++member)
    rig.replica(member).throws = member != rig.host(0);
  ASSERT_TRUE(rig.load("new\n"));
  for (MemberIndex member = 0; member < rig.members(); ++member) {
    if (member == rig.host(0)) continue;
    EXPECT_TRUE(eventually([&] { return rig.replica(member).stagings > 1; }));
    rig.replica(member).throws = false;
  }
  EXPECT_TRUE(rig.all_hold("new\n"));
  const LoadReceipt receipt = rig.roll_back();
  EXPECT_TRUE(receipt) << receipt.reason;
  EXPECT_TRUE(rig.all_hold("old\n"));
}

}  // namespace
}  // namespace gracetree::cluster
