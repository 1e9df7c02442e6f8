// The elections that a coordinator calls, among members that would take 50 s to call their own.
#include "cluster/store/etcd/election.hpp"

#include <fstream>

#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd_fixture.hpp"

namespace gracetree::cluster::etcd {
namespace {

TEST_F(Etcd, ATieIsBrokenOnceAndALeaderIsLeftAlone) {
  const fs::path patient = folder_.path() / "patient-etcd";
  std::ofstream(patient) << "#!/bin/sh\nexec " << config_.etcd_program
                         << " \"$@\" --election-timeout=50000 --initial-election-tick-advance=false\n";
  fs::permissions(patient, fs::perms::owner_all);
  config_.etcd_program = patient;
  start_all();
  put(0, "kept");
  std::array clients{Client(config_, 0, 0), Client(config_, 1, 1), Client(config_, 2, 2)};
  const auto settled_term = [&] {
    for (MemberIndex member = 0; member < 3; ++member) EXPECT_EQ(get(member), "kept");
    return clients[1].status().term;
  };
  // As after a split vote, every member is in a term that has no leader.
  const auto tie = [&](std::uint64_t term) {
    for (MemberIndex member = 0; member < 3; ++member) {
      tell_own_member(config_, member, clients[member].status(), raftpb::MessageType::kMsgVoteResp, term);
      ASSERT_TRUE(eventually([&] { return clients[member].status().leader == MemberId{}; }));
    }
  };

  // No other member's log can be longer than the leader's.
  MemberIndex leader = 0;
  while (clients[0].status().leader != identity(leader)) ++leader;
  TieBreaker breaker(config_, leader, 5s);
  breaker.note_answer();
  const std::uint64_t term = settled_term();
  breaker.look();
  EXPECT_EQ(settled_term(), term);

  tie(term + 1);
  breaker.look();
  const std::uint64_t next = settled_term();
  EXPECT_EQ(next, term + (leader == 0 ? 3 : 5));

  tie(next + 1);
  breaker.look();
  EXPECT_FALSE(eventually([&] { return clients[1].has_quorum(); }, 200ms));
}

}  // namespace
}  // namespace gracetree::cluster::etcd
