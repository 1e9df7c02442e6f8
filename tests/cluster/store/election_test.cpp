// The elections that a coordinator calls, among members that would take 50 s to call their own.
#include "cluster/store/etcd/election.hpp"

#include <fstream>
#include <future>

#include "cluster/store/etcd/backlog.hpp"
#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd/protobuf.hpp"
#include "cluster/store/etcd/summoner.hpp"
#include "cluster/store/etcd_fixture.hpp"

namespace gracetree::cluster::etcd {
namespace {

class Elections : public Etcd {
 protected:
  void SetUp() override {
    const fs::path patient = folder_.path() / "patient-etcd";
    std::ofstream(patient) << "#!/bin/sh\nexec " << config_.etcd_program
                           << " \"$@\" --election-timeout=50000 --initial-election-tick-advance=false\n";
    fs::permissions(patient, fs::perms::owner_all);
    config_.etcd_program = patient;
    start_all();
    put(0, "kept");
  }

  MemberIndex leader() {
    MemberIndex member = 0;
    EXPECT_TRUE(eventually([&] {
      member = (member + 1) % 3;
      return Client(config_, member, member).leads(30s);
    }));
    return member;
  }

  std::uint64_t settled_term() {
    for (MemberIndex member = 0; member < 3; ++member) EXPECT_EQ(get(member), "kept");
    return status(1).term;
  }
};

TEST_F(Elections, ALeaderIsLeftAlone) {
  const std::uint64_t term = settled_term();
  for (int alarm = 0; alarm < 20; ++alarm) {
    for (const auto& supervisor : supervisors_) supervisor->note_trouble();
    std::this_thread::sleep_for(50ms);
  }
  EXPECT_EQ(settled_term(), term);
  EXPECT_EQ(status(0).leader, identity(leader()));
}

TEST_F(Elections, EachTieIsBrokenByExactlyOneElection) {
  // The supervisors stop at their next question, so only the first member looks for a leader.
  const std::lock_guard lock(mutex_);
  std::this_thread::sleep_for(5s);
  const auto look = [&] {
    // Slow voters are given all the time that a crowded machine needs.
    for (const MemberIndex peer : {1, 2}) supervisors_[0]->gauge().note(peer, FlushGauge::kLongest);
    supervisors_[0]->note_trouble();
  };
  for (int tie = 0; tie < 2; ++tie) {
    // As after a split vote, every member is in a term that has no leader.
    const std::uint64_t term = settled_term() + 1;
    for (MemberIndex member = 0; member < 3; ++member) {
      PeerPort port(config_, member, member, Deadline::clock::now() + 30s);
      port.deliver(raftpb::MessageType::kMsgVoteResp, port.voter(), port.voter(),
                   field(raftpb::Message::kTerm, term));
    }
    ASSERT_TRUE(eventually([&] {
      look();
      return status(0).term > term;
    }));
    for (int again = 0; again < 20; ++again) {
      look();
      std::this_thread::sleep_for(50ms);
    }
    EXPECT_EQ(settled_term(), term + 1);
  }
}

TEST_F(Elections, APausedLeaderIsReplaced) {
  const MemberIndex paused = leader();
  pause(paused);
  put((paused + 1) % 3, "next");
  EXPECT_EQ(get((paused + 2) % 3), "next");
}

TEST_F(Elections, AMemberThatCannotWinDoesNotStand) {
  const std::uint64_t term = settled_term();
  const MemberIndex alone = (leader() + 1) % 3;
  // The leader is the last to pause, and the first to go on.
  const std::array others{pid_of((alone + 1) % 3), pid_of((alone + 2) % 3)};
  for (const pid_t each : others) ::kill(each, SIGSTOP);
  ASSERT_TRUE(comes_to_say(alone, "no quorum"));
  std::this_thread::sleep_for(2s);
  for (const pid_t each : {others[1], others[0]}) ::kill(each, SIGCONT);
  EXPECT_EQ(settled_term(), term);
}

class Summonses : public Elections {
 protected:
  /// Returns whether the member leads once its summons has ended.
  bool summon(MemberIndex member, protocol::Summons how) {
    std::promise<void> ended;
    Summoner summoner(config_, member, supervisors_[member]->gauge(), logs_[member]);
    summoner.summon(how, [&] { ended.set_value(); });
    ended.get_future().wait();
    return Client(config_, member, member).leads(30s);
  }
};

TEST_F(Summonses, AMemberTakesTheLeadInOneTermUnlessItIsOnlyToFillAGap) {
  for (const auto how : {protocol::Summons::kByTransfer, protocol::Summons::kByElection}) {
    const std::uint64_t term = settled_term();
    const MemberIndex next = (leader() + 1) % 3;
    EXPECT_FALSE(summon(next, protocol::Summons::kIfLeaderless));
    summon(next, how);
    EXPECT_TRUE(eventually([&] { return leader() == next; }));
    EXPECT_TRUE(summon(next, how));
    EXPECT_EQ(settled_term(), term + 1);
    EXPECT_TRUE(eventually(
        [&] { return supervisors_[(next + 1) % 3]->is_apart() && !supervisors_[next]->is_apart(); }));
  }
}

// etcd repeats a late read's question under the same name. If that repeat and a late answer to the first one
// reach a leader, it releases every read that waits, though no member has heard of those.
TEST_F(Elections, AnOrderedReadIsNotAnsweredWithoutAQuorum) {
  const std::uint64_t term = settled_term();
  const MemberIndex alone = leader();
  const MemberId follower = identity((alone + 1) % 3);
  PeerPort port(config_, alone, alone, Deadline::clock::now() + 60s);
  for (const int step : {1, 2}) pause((alone + step) % 3);
  const auto is_answered = [&](bool ordered) {
    auto answered = std::async(std::launch::async, [&] {
      return succeeds([&] { Client(config_, alone, alone).transact({.ordered = ordered}); });
    });
    while (answered.wait_for(50ms) != std::future_status::ready) {
      port.deliver(raftpb::MessageType::kMsgReadIndex, follower, port.voter(),
                   field(raftpb::Message::kEntries, field(raftpb::Entry::kData, "repeated")));
      port.deliver(raftpb::MessageType::kMsgHeartbeatResp, follower, port.voter(),
                   field(raftpb::Message::kTerm, term) + field(raftpb::Message::kContext, "repeated"));
    }
    return answered.get();
  };
  // Releases of etcd before March 2026 answer this one.
  RecordProperty("plain_read_was_answered", is_answered(false) ? "yes" : "no");
  EXPECT_FALSE(is_answered(true));
}

TEST(FlushGauge, OnlyAnUnbrokenStretchOfMeasurementsDescribesTheDisk) {
  const ScratchFolder folder;
  FlushGauge gauge(folder.path(), 0);
  EXPECT_FALSE(gauge.recent_flushes());
  EXPECT_TRUE(eventually([&] {
    gauge.measure(0);
    return gauge.recent_flushes().has_value();
  }));
  EXPECT_TRUE(eventually([&] { return !gauge.recent_flushes(); }));
}

TEST(EtcdBacklog, SlowsWritesMoreAndMoreAndThenRefusesThem) {
  constexpr std::uint64_t kWrite = 1 << 20;
  EXPECT_EQ(pause_before_write(kBacklogToPace, kWrite), 0us);
  EXPECT_GT(pause_before_write(kBacklogToPace + kWrite, kWrite), 0us);
  EXPECT_GE(pause_before_write(kMostBacklog, kWrite), 250ms);
  EXPECT_THROW(pause_before_write(kMostBacklog + 1, 1), Error);
}

}  // namespace
}  // namespace gracetree::cluster::etcd
