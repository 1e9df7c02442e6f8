#include "cluster/commands.hpp"

#include "gracetree/cluster_client.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {
namespace {

TEST_F(Commands, OneHostKeepsItsRulesFromDownToUpUntilTheyAreErased) {
  ASSERT_THAT(run({"up"}), HasSubstr("1 host is up"));
  insert("7");
  EXPECT_THAT(run({"up"}), HasSubstr("1 host is up"));
  EXPECT_THAT(run({"up", "--hosts", "2"}), HasSubstr("other settings"));
  EXPECT_THAT(run({"agent", "--name", "host0"}), HasSubstr("host0 is already running"));
  EXPECT_THAT(run({"down"}), HasSubstr("stopped 2 members"));
  EXPECT_THAT(run({"host", "leave"}), HasSubstr("does not run on this machine"));
  ASSERT_THAT(run({"up"}), HasSubstr("1 host is up"));
  insert("9");
  EXPECT_EQ(lookup("host0"), "7\n");

  const auto domain = Config::load(file_).members.back().domain;
  EXPECT_THAT(run({"down", "--erase"}), HasSubstr("erased"));
  EXPECT_TRUE(fs::is_empty(fs::path(file_).parent_path()));
  EXPECT_FALSE(Domain::remove(domain));
}

TEST_F(Commands, AClusterSurvivesTheDeathOfEveryProcessAndAllItsMemory) {
  ASSERT_THAT(run({"up", "--hosts", "3", "--tls"}), HasSubstr("3 hosts and 3 coordinators are up"));
  insert("7");
  EXPECT_EQ(run({"host", "leave", "host1"}), "host1 has left\n");
  insert("5");
  EXPECT_EQ(run({"host", "join", "host1"}), "host1 has joined\n");
  EXPECT_EQ(lookup("host1"), "5\n");

  for (const auto& member : Config::load(file_).members) {
    signal(member.name, SIGKILL);
    Domain::remove(member.domain);
  }
  ASSERT_THAT(run({"up"}), HasSubstr("are up"));
  EXPECT_EQ(lookup("host2"), "5\n");
  insert("3");
  EXPECT_EQ(lookup("host1"), "3\n");
}

TEST_F(Commands, ALostLogIsRefusedUntilEveryReplicaIsDropped) {
  ASSERT_THAT(run({"up", "--hosts", "2"}), HasSubstr("are up"));
  insert("7");
  const auto config = Config::load(file_);
  const auto older = folder_.path() / "older";
  run({"down"});
  fs::create_directory(older);
  for (MemberIndex member = 0; member < 3; ++member) {
    for (const char* socket : {"agent.sock", "loader.sock"}) fs::remove(config.directory_of(member) / socket);
    fs::copy(config.directory_of(member), older / config.members[member].name, fs::copy_options::recursive);
  }
  ASSERT_THAT(run({"up"}), HasSubstr("are up"));
  insert("5");

  for (MemberIndex member = 0; member < 3; ++member) signal(config.members[member].name, SIGKILL);
  for (MemberIndex member = 0; member < 3; ++member) {
    fs::remove_all(config.directory_of(member));
    fs::rename(older / config.members[member].name, config.directory_of(member));
  }
  run({"up"});
  EXPECT_TRUE(eventually([&] {
    return run({"status", "--host", "host0"}).find("log-lost") != std::string::npos;
  }));
  std::this_thread::sleep_for(3s);  // A host admits records until it has had no root for 2 s.
  EXPECT_THAT(run({"rules", "insert", "3", kWebRule}),
              HasSubstr("refused: no root can be reached that takes changes"));
  EXPECT_THAT(run({"status", "--host", "host0"}), HasSubstr("put the coordinators' newer disks back"));
  EXPECT_EQ(lookup("host1"), "5\n");

  EXPECT_THAT(run({"down"}), HasSubstr("stay in memory"));
  run({"down", "--drop-replicas"});
  ASSERT_THAT(run({"up"}), HasSubstr("are up"));
  EXPECT_EQ(lookup("host1"), "7\n");
  insert("3");
  EXPECT_EQ(lookup("host0"), "3\n");
}

TEST_F(Commands, AFencedHostThatWasOnlyPausedLosesItsReaders) {
  ASSERT_THAT(run({"up", "--hosts", "2"}), HasSubstr("are up"));
  const auto config = Config::load(file_);
  const auto log = folder_.path() / "reader";
  Child reader({GRACETREE_BINARY_DIR "/cluster_test_reader", config.members.back().domain}, log,
               Child::Lifetime::kBound);
  ASSERT_TRUE(eventually([&] { return read_file(log) == "reading\n"; }));
  insert("7");
  EXPECT_THAT(run({"host", "leave", "host1"}), HasSubstr("\"test reader\""));

  signal("host1", SIGSTOP);
  Client client(config, config.index_of("host0"));
  const auto held = client.submit({}).position;
  EXPECT_FALSE(client.wait_in_force(held, 1s));
  EXPECT_THAT(run({"host", "fence", "host1", "--incarnation", "1"}), HasSubstr("no such incarnation"));
  EXPECT_THAT(run({"host", "fence", "host1"}), HasSubstr("fenced incarnation"));
  EXPECT_TRUE(client.wait_in_force(held, 60s));

  signal("host1", SIGCONT);
  EXPECT_TRUE(eventually([&] { return reader.exit_status() == 128 + SIGKILL; }));
  EXPECT_TRUE(eventually([&] {
    const auto reports = client.status().reports;
    return std::any_of(reports.begin(), reports.end(),
                       [](const Report& each) { return each.kind == "breach"; });
  }));
}

TEST_F(Commands, TheyGoThroughAnotherHostWhenTheFirstHasLeftOrIsPaused) {
  ASSERT_THAT(run({"up", "--hosts", "3"}), HasSubstr("are up"));
  EXPECT_EQ(run({"host", "leave", "host0"}), "host0 has left\n");
  insert("7");
  signal("host1", SIGSTOP);
  EXPECT_THAT(run({"host", "fence", "host1"}), HasSubstr("fenced incarnation"));
  EXPECT_THAT(run({"status"}), HasSubstr("host2, joined"));
  insert("5");
}

TEST_F(Commands, DownLeavesNoDomainThatOnlyAgentsUsed) {
  for (int round = 0; round < 3; ++round) {
    ASSERT_THAT(run({"up", "--hosts", "4"}), HasSubstr("are up"));
    EXPECT_THAT(run({"down"}), testing::StartsWith("stopped 7 members"));
    for (const auto& member : Config::load(file_).members) EXPECT_FALSE(Domain::remove(member.domain));
  }
}

TEST_F(Commands, UpSaysWhyAMemberCannotStart) {
  auto config = Config::loopback(1, fs::path(file_).parent_path());
  config.etcd_program = "no-such-etcd";
  config.save(file_);
  EXPECT_THAT(run({"up"}), HasSubstr("cannot find no-such-etcd on PATH; install Debian's etcd-server"));
  EXPECT_TRUE(eventually([&] { return running_members(config).empty(); }));
}

TEST_F(Commands, InitWritesAClusterThatRunsOverTls) {
  const auto folder = fs::path(file_).parent_path();
  const auto port = std::to_string(Config::loopback(1, folder).members[0].port);
  EXPECT_THAT(run_alone({"init", folder, "--coordinators", "127.0.0.2,127.0.0.3", "--hosts", "127.0.0.5"}),
              HasSubstr("begins with 1, 3 or 5 coordinators"));
  ASSERT_THAT(run_alone({"init", folder, "--coordinators", "127.0.0.2,127.0.0.3,127.0.0.4", "--hosts",
                         "127.0.0.5,127.0.0.6", "--port", port, "--state", folder / "data"}),
              HasSubstr("certificates of 5 members"));
  EXPECT_THAT(run({"agent"}), HasSubstr("5 members of the cluster file have this machine's address"));
  fs::remove(folder / "tls/host1.crt");
  EXPECT_THAT(run({"agent", "--name", "host1"}), HasSubstr("host1.crt: No such file"));
  const auto borrow = [&](const fs::path& from) {
    for (const std::string kind : {".crt", ".key"})
      fs::copy(from.string() + kind, folder / ("tls/host1" + kind), fs::copy_options::overwrite_existing);
    return run({"agent", "--name", "host1"});
  };
  EXPECT_THAT(borrow(folder / "tls/host0"), HasSubstr("is the certificate of \"host0\", not of host1"));
  auto other = Config::load(file_);
  other.tls_directory = folder / "other";
  other.issue_certificates();
  EXPECT_THAT(borrow(folder / "other/host1"), HasSubstr("host1.crt was not issued by"));
  fs::remove(folder / "tls/host1.crt");
  EXPECT_THAT(run_alone({"init", folder}), HasSubstr("has a certificate"));
  ASSERT_THAT(run({"up"}), HasSubstr("are up"));
  insert("7");
  EXPECT_EQ(lookup("host1"), "7\n");
}

}  // namespace
}  // namespace gracetree::cluster
