// Three supervisors, each with a real etcd, through restarts and lost or old disks.
#include <fcntl.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "cluster/store/etcd/command_line.hpp"
#include "cluster/store/etcd/election.hpp"
#include "cluster/store/etcd/redial.hpp"
#include "cluster/store/etcd_fixture.hpp"

namespace gracetree::cluster::etcd {
namespace {

TEST_F(Etcd, ACrashedMemberJoinsAfreshAndHasEveryWrite) {
  start_all();
  const auto before = identity(0);
  stop(0);
  put(1, "written while it was down");
  start(0);
  ASSERT_TRUE(comes_to_serve(0));
  EXPECT_EQ(get(0), "written while it was down");
  EXPECT_NE(identity(0), before);
}

TEST_F(Etcd, AMemberWhoseEtcdDiesIsBroughtBack) {
  start_all();
  put(0, "kept");
  ASSERT_TRUE(serves_after_signal(2, SIGKILL));
  EXPECT_EQ(get(2), "kept");
}

TEST_F(Etcd, AQuietMemberLooksOnceASecondAndStillBringsItsEtcdBack) {
  start_all();
  put(0, "kept");
  long_rests_ = 0;
  is_quiet_ = true;
  ASSERT_TRUE(eventually([&] { return long_rests_ >= 2; }));
  ASSERT_TRUE(serves_after_signal(0, SIGKILL));
  EXPECT_EQ(get(0), "kept");
}

TEST_F(Etcd, AReadOfTheHeadFetchesNoLaterKey) {
  start_all();
  Client client(config_, 0, 0);
  const protocol::StoreRequest request{.if_head = "",
                                       .puts = {{"log/1", std::make_shared<const std::string>("batch")}}};
  ASSERT_TRUE(
      eventually([&] { return error_of([&] { client.transact(request); }) == "nothing was thrown"; }));
  EXPECT_EQ(get(0), "");
}

TEST_F(Etcd, AMemberWhoseEtcdHangsIsReplaced) {
  start_all();
  put(0, "kept");
  ASSERT_TRUE(serves_after_signal(1, SIGSTOP));
  EXPECT_EQ(get(1), "kept");
}

// Plain Raft loses this write: the rolled-back member and the one that missed it make a majority.
TEST_F(Etcd, AColdRestartWaitsForAllThreeAndKeepsAWriteThatOneDiskHolds) {
  start_all();
  put(0, "old");
  stop(0);
  const auto old_copy = folder_.path() / "old";
  fs::copy(disk(1), old_copy, fs::copy_options::recursive);
  put(1, "new");
  stop_all();
  fs::remove_all(disk(1));
  fs::rename(old_copy, disk(1));

  start(0);
  start(1);
  ASSERT_TRUE(eventually(
      [&] { return supervisors_[0]->health().detail == "etcd has no quorum: waiting for coordinator2"; }));
  EXPECT_FALSE(
      eventually([&] { return supervisors_[0]->health().pid + supervisors_[1]->health().pid != 0; }, 1s));
  start(2);
  for (MemberIndex member = 0; member < 3; ++member) {
    ASSERT_TRUE(comes_to_serve(member));
    EXPECT_EQ(get(member), "new");
  }
}

TEST_F(Etcd, ADiskThatOnlyEverRestartedAloneDoesNotOutrankLaterWrites) {
  start_all();
  put(0, "old");
  stop_all();
  write_past_a_dead_end();
  EXPECT_EQ(get(0), "new");
}

TEST_F(Etcd, ADiskThatFoundedAClusterNobodyJoinedDoesNotOutrankLaterWrites) {
  write_past_a_dead_end();
  EXPECT_EQ(get(0), "new");
}

// Anyone else could remove it just after its promotion, and leave one voter.
TEST_F(Etcd, OnlyTheLoneVoterRemovesADeadLearner) {
  nobody_joins_ = true;
  for (MemberIndex member = 0; member < 3; ++member) start(member);
  ASSERT_TRUE(eventually([&] { return supervisors_[0]->state().quorum; }));
  await_rounds();  // An empty disk joins a lone voter only once it has heard twice from all the others.
  hears_a_joiner_ = 0;
  stop(1);
  patient_client(0).add_learner(peer_url(config_.members[1]));
  nobody_joins_ = false;
  ASSERT_TRUE(eventually([&] { return supervisors_[2]->state().phase == Phase::kJoining; }));
  EXPECT_FALSE(eventually([&] { return supervisors_[2]->health().pid != 0; }, 1s));
  hears_a_joiner_ = 3;
  EXPECT_TRUE(comes_to_serve(2));
}

TEST_F(Etcd, TheLastSurvivorStopsSoThatTwoEmptyDisksCanRejoin) {
  start_all();
  put(2, "survives");
  for (MemberIndex member : {0, 1}) {
    stop(member);
    fs::remove_all(disk(member));
  }
  start(0);
  start(1);
  ASSERT_TRUE(comes_to_serve(0));
  EXPECT_EQ(get(0), "survives");
}

TEST_F(Etcd, AMemberStaysReadyForAColdRestartWhileAPeersQuorumIsOldNews) {
  const Supervisor supervisor(config_, 0, logs_[0], [](MemberIndex peer, auto, auto) {
    return PeerState{.phase = peer == 1 ? Phase::kVoting : Phase::kJoining, .quorum = peer == 1};
  });
  ASSERT_TRUE(eventually(
      [&] { return supervisor.health().detail == "etcd has no quorum: waiting for coordinator1"; }));
  const auto first = supervisor.state();
  EXPECT_EQ(first.phase, Phase::kWaiting);
  EXPECT_FALSE(eventually([&] { return supervisor.state() != first; }, 500ms));
}

// The port takes connections and never answers, as when its machine loses power during a call.
TEST_F(Etcd, ACallThatHearsNothingEndsOnceItIsHopeless) {
  asio::io_context io;
  asio::ip::tcp::acceptor port(io, {asio::ip::address_v4::loopback(), config_.members[1].etcd_client_port});
  int asked = 0;
  Client client(config_, 0, 1, [&] { return ++asked == 2; });
  EXPECT_THAT([&] { client.transact({}); },
              testing::ThrowsMessage<Unavailable>(HasSubstr("no answer can come")));
  EXPECT_EQ(asked, 2);
}

// etcd does not flush the commit index that follows the last write, so a power loss can take it.
TEST_F(Etcd, AWriteSurvivesWhenEveryDiskLosesItsCommitIndex) {
  start_all();
  put(0, "first");
  const std::string value = "acknowledged just before the power failed";
  put(0, value);
  stop_all();
  int torn = 0;
  for (const auto& entry : fs::recursive_directory_iterator(config_.state_directory)) {
    if (entry.path().extension() != ".wal") continue;
    const auto contents = read_file(entry.path());
    const auto found = contents.find(value);
    if (found == std::string::npos) continue;
    std::uint64_t end = 0;
    while (end < found) {
      std::uint64_t word = 0;
      std::memcpy(&word, contents.data() + end, sizeof word);
      end += sizeof word + ((word & 0xffffffff) + 7) / 8 * 8;
    }
    File(entry.path(), O_WRONLY).truncate(end + 11);
    const auto wal = Wal(entry.path().parent_path().parent_path().parent_path()).summary();
    EXPECT_LT(wal.committed, wal.end.index);
    ++torn;
  }
  ASSERT_GE(torn, 2);
  start_all();
  EXPECT_EQ(get(0), value);
}

// A member whose disk is put back while it rejoins can come to hold its own removal. Here the leader proposes
// it.
TEST_F(Etcd, TheMostAdvancedDiskIsPassedOverIfItRemovesItsOwnMember) {
  ASSERT_TRUE(eventually([&] {
    start_all();
    put(0, "kept");
    MemberIndex leader = 0;
    while (leader < 2 && status(leader).leader != identity(leader)) ++leader;
    Client client(config_, leader, leader);
    const MemberId own = identity(leader);
    for (const MemberIndex other : {(leader + 1) % 3, (leader + 2) % 3}) {
      if (const auto pid = supervisors_[other]->health().pid; pid != 0) ::kill(pid, SIGSTOP);
    }
    succeeds([&] { client.remove(own); });
    stop_all();
    return std::ranges::any_of(fs::directory_iterator(disk(leader)), [](const auto& folder) {
      return folder.is_directory() && Wal(folder.path()).summary().removed;
    });
  }));
  start_all();
  EXPECT_EQ(get(0), "kept");
}

// Each restart cuts the log at its last snapshot: first within one file, then across several.
TEST_F(Etcd, ColdRestartsKeepEveryWriteOfALongLog) {
  start_all();
  int writes = 0;
  for (const std::size_t bytes : {100, 120'000, 100}) {
    Client client(config_, 0, 0);
    for (int i = 0; i < 700; ++i) {
      const auto head = std::make_shared<const std::string>(std::to_string(++writes));
      const protocol::StoreRequest request{
          .if_head = writes == 1 ? "" : std::to_string(writes - 1),
          .puts = {{protocol::kHeadKey, head}, {"bulk", std::make_shared<const std::string>(bytes, 'x')}}};
      ASSERT_TRUE(eventually([&] { return succeeds([&] { client.transact(request); }); }));
    }
    for (int restart = 0; restart < 2; ++restart) {
      stop_all();
      start_all();
      for (MemberIndex member = 0; member < 3; ++member) ASSERT_EQ(get(member), std::to_string(writes));
    }
  }
}

TEST_F(Etcd, ALoneMemberIsElectedWhenItIsHastened) {
  make_directory(folder_.path() / "lone");
  make_directory(config_.directory_of(0));
  fs::copy(config_.credentials_of(0).authority, trusted_by_etcd(config_, 0));
  replace_file(shown_by_etcd(config_, 0), TlsContext(config_.credentials_of(0)).certificates_and_key());
  const auto release = Process(config_, 0).release();
  auto arguments = command_line(config_, 0, release, {Launch::Mode::kFound, folder_.path() / "lone"});
  arguments.insert(arguments.end(),
                   {"--heartbeat-interval=10000", "--election-timeout=50000", "--log-level=info"});
  const Child etcd(arguments, folder_.path() / "log", Child::Lifetime::kBound, std::nullopt, folder_.path());
  ASSERT_TRUE(eventually([&] { return hasten_election(config_, 0); }));
  EXPECT_TRUE(eventually([&] { return Client(config_, 0, 0).has_quorum(); }));
  EXPECT_THAT(read_file(folder_.path() / "log"), HasSubstr("received MsgTimeoutNow"));
}

TEST_F(Etcd, RedialEndsAChildsLinksToOnePeerOnly) {
  using asio::ip::tcp;
  asio::io_context io;
  const auto port = [&](MemberIndex member) { return config_.members[member].etcd_peer_port; };
  tcp::acceptor lost(io, {asio::ip::address_v4::loopback(), port(1)});
  tcp::acceptor kept(io, {asio::ip::address_v4::loopback(), port(2)});
  const auto script = fmt::format(
      "exec 3<>/dev/tcp/127.0.0.1/{} 4<>/dev/tcp/127.0.0.1/{}; read -u 3; echo ended >&4", port(1), port(2));
  const Child child({"bash", "-c", script}, folder_.path() / "log", Child::Lifetime::kBound);
  const auto lost_link = lost.accept();
  auto kept_link = kept.accept();
  EXPECT_FALSE(eventually([&] { return kept_link.available() > 0; }, 100ms));
  make_redial(child.pid(), config_.members[1]);
  EXPECT_TRUE(eventually([&] { return kept_link.available() > 0; }));
}

TEST_F(Etcd, ADatabaseThatWasOnceLargeIsShrunk) {
  start_all();
  put(0, "kept");
  Client client(config_, 0, 0);
  ASSERT_NO_FATAL_FAILURE(put_64_mib(client, "kept"));
  for (const auto& supervisor : supervisors_)
    ASSERT_TRUE(eventually([&] { return supervisor->health().database_bytes > 48 << 20; }));
  ASSERT_TRUE(eventually([&] { return succeeds([&] { client.erase({"a", "b"}); }); }));
  for (MemberIndex member = 0; member < 3; ++member) {
    EXPECT_TRUE(eventually([&] { return supervisors_[member]->health().database_bytes < 24 << 20; }));
    EXPECT_EQ(get(member), "kept");
  }
}

TEST_F(Etcd, AColdRestartDoesNotCopyUnusedSpace) {
  start_all();
  // Until etcd has made its first snapshot, a joiner is sent every entry of the log and not the database.
  for (int i = 0; i < 70; ++i) put(0, std::to_string(i));
  put(0, "kept");
  Client client(config_, 0, 0);
  const auto bulk = std::make_shared<const std::string>(1 << 20, 'x');
  for (int i = 0; i < 20; ++i) {
    const protocol::StoreRequest request{.if_head = "kept", .puts = {{fmt::format("a{}", i), bulk}}};
    ASSERT_TRUE(eventually([&] { return succeeds([&] { client.transact(request); }); }));
  }
  ASSERT_TRUE(eventually([&] { return succeeds([&] { client.erase({"a", "b"}); }); }));
  for (MemberIndex member = 0; member < 3; ++member) {
    Client own(config_, member, member);
    ASSERT_TRUE(eventually([&] {
      // Each write makes etcd count its free pages afresh.
      succeeds([&] {
        own.transact({.if_head = "kept", .puts = {{"c", std::make_shared<const std::string>()}}});
      });
      const OwnStatus found = status(member);
      return found.database_bytes > 20 << 20 && found.bytes_in_use < 1 << 20;
    }));
  }
  stop_all();
  start_all();
  for (MemberIndex member = 0; member < 3; ++member) {
    EXPECT_EQ(get(member), "kept");
    EXPECT_LT(status(member).database_bytes, 12U << 20);
  }
}

TEST_F(Etcd, AWriteNeedsTheRightHeadAndEitherWayTheReadsFollow) {
  start_all();
  const auto frame = [](const std::string& value) { return std::make_shared<const std::string>(value); };
  const std::string large(protocol::kMaxFrameBytes / 4, 'x');
  const protocol::KeyRange all{"a", "c"};
  put(1, "one");
  auto reply = answer_to(1, {.if_head = "one", .puts = {{"a", frame(large)}, {"b", frame("")}}, .read = all});
  ASSERT_EQ(reply.values.size(), 2);
  EXPECT_TRUE(*reply.values[0] == large);
  for (const auto* wrong : {"", "two"}) {
    reply = answer_to(
        1, {.if_head = wrong, .puts = {{protocol::kHeadKey, frame("bad")}}, .erase = all, .read = all});
    EXPECT_EQ(reply.head, "one");
    EXPECT_EQ(reply.values.size(), 2);
  }
  EXPECT_EQ(
      answer_to(1, {.if_head = "one", .erase = protocol::KeyRange{"a", "b"}, .read = all}).values.size(), 1);
}

TEST_F(Etcd, UnderTlsItServesMembersAndRefusesAClientOfAnotherAuthority) {
  start_all();
  put(0, "secret");
  EXPECT_EQ(get(1), "secret");

  auto stranger = config_;
  stranger.tls_directory = folder_.path() / "other";
  stranger.issue_certificates();
  fs::copy(config_.credentials_of(0).authority, stranger.tls_directory / "ca.crt",
           fs::copy_options::overwrite_existing);
  EXPECT_THROW(Client(stranger, 0, 1).transact({}), Unavailable);
}

}  // namespace
}  // namespace gracetree::cluster::etcd
