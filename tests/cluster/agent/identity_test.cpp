// An agent refuses a folder or a domain that is another's, by name, and changes nothing in it.
#include "cluster/commands.hpp"
#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

using testing::Not;

std::string refusal_of(const Config& config, MemberIndex member, Domain& domain,
                       const std::string& application = "") {
  ListReplica replica;
  replica.name = application;
  return error_of([&] { const Agent agent(config, member, domain, replica); });
}

TEST(Identity, ASecondAgentInOneProcessLeavesTheFirstOnesLock) {
  Rig rig(1, 1);
  rig.start(1);  // With no root its folder names no application, so only the lock keeps the stock agent out.
  EXPECT_THAT(refusal_of(rig.config, 1, *rig[1].domain), HasSubstr("already running"));
  EXPECT_EQ(Folder::holder(rig.config, 1), ::getpid());
  const auto file = rig.folder.path() / "cluster.toml";
  rig.config.save(file);
  const auto log = rig.folder.path() / "rival";
  Child rival({kProgram, "agent", "--cluster", file, "--name", "host0"}, log, Child::Lifetime::kBound);
  ASSERT_TRUE(eventually([&] { return rival.exit_status().has_value(); }));
  Domain::remove(rig.config.members[1].domain);
  EXPECT_THAT(read_file(log), HasSubstr("already running, as process " + std::to_string(::getpid())));
}

TEST(Identity, AnotherApplicationIsRefusedByTheFolderTheDomainAndTheLog) {
  Rig rig(1, 1);
  rig.start_all();
  const auto host = rig.host(0);
  ASSERT_TRUE(Client(rig.config, host).submit({.update = "ours"}));
  ASSERT_TRUE(
      eventually([&] { return FolderIdentity::read_own(rig.config, host)->application.has_value(); }));
  rig.stop(host);
  auto fresh = Domain::anonymous({.heap_bytes = 64 << 20});
  EXPECT_THAT(refusal_of(rig.config, host, fresh, "stranger"),
              HasSubstr("holds the data of the application \"\""));
  EXPECT_FALSE(fresh.owner());

  fs::remove_all(rig.config.directory_of(host));
  EXPECT_THAT(refusal_of(rig.config, host, *rig[host].domain, "stranger"),
              HasSubstr("holds the data of the application \"\""));
  {
    ListReplica stranger;
    stranger.name = "stranger";
    Agent agent(rig.config, host, fresh, stranger);
    EXPECT_THAT(error_of([&] { agent.run(); }), HasSubstr("\"stranger\""));
    EXPECT_TRUE(stranger.updates().empty());
  }
  rig.start(host);
  EXPECT_TRUE(rig.joins(host));
}

TEST(Identity, ACopyOfAFolderCannotShareTheDomainButAMovedOneKeepsIt) {
  Rig rig(1, 1);
  rig.start_all();
  for (const MemberIndex member : {0, 1}) {
    rig.stop(member);
    for (const char* socket : {"agent.sock", "loader.sock"})
      fs::remove(rig.config.directory_of(member) / socket);
  }
  auto copy = rig.config;
  copy.state_directory = rig.folder.path() / "copy";
  fs::copy(rig.config.state_directory, copy.state_directory, fs::copy_options::recursive);
  EXPECT_THAT(refusal_of(copy, 1, *rig[1].domain), HasSubstr("goes with the folder"));
  EXPECT_THAT(refusal_of(rig.config, 0, *rig[1].domain), HasSubstr("holds the replica of \"host0\""));

  fs::rename(rig.config.state_directory, rig.folder.path() / "moved");
  rig.config.state_directory = rig.folder.path() / "moved";
  rig.start_all();
}

TEST(Identity, AFolderOfAnotherClusterIsLeftAsItWas) {
  Rig rig(1, 1);
  const auto folder = rig.config.directory_of(1);
  make_directory(folder);
  fs::permissions(folder, fs::perms::others_read, fs::perm_options::add);
  replace_file(folder / "identity",
               "gracetree folder 2\ncluster 0000000000000007\nmember host0\ntoken 0000000000000001\n");
  auto domain = Domain::anonymous({.heap_bytes = 64 << 20});
  EXPECT_THAT(refusal_of(rig.config, 1, domain), HasSubstr("of cluster 0000000000000007"));
  EXPECT_FALSE(fs::exists(folder / "lock"));
  EXPECT_NE(fs::status(folder).permissions() & fs::perms::others_read, fs::perms::none);
}

TEST(Identity, ASecondMachineWithAHostsNameIsNamedAndHoldsNothingUp) {
  Rig rig(2);
  rig.start_all();
  auto other = rig.config;
  other.tls_directory = rig.config.certificate_directory();
  other.state_directory = rig.folder.path() / "second";
  other.members[rig.host(0)].address = "127.0.0.9";
  auto domain = Domain::anonymous({.heap_bytes = 64 << 20});
  ListReplica replica;
  Agent second(other, rig.host(0), domain, replica);
  const std::jthread runner([&](const std::stop_token& stop) {
    const std::stop_callback stopper(stop, [&] { second.stop(); });
    second.run();
  });
  Client client(rig.config, rig.host(1), {.timeout = 60s});
  ASSERT_TRUE(eventually([&] {
    EXPECT_TRUE(client.wait_in_force(client.submit({.update = "change"}).position, 60s));
    return second.status().detail.starts_with("another machine is running as host0");
  }));
  EXPECT_FALSE(domain.membership().admits_readers());
  EXPECT_THAT(rig.named("silent-host"), testing::IsEmpty());
}

using IdentityCommands = Commands;

TEST_F(IdentityCommands, AnEarlierDomainAdmitsNoReaderAndCanBeUsedAgainWithoutABreach) {
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  auto config = Config::load(file_);
  const auto first = config.members.back().domain;
  const auto move_to = [&](const std::string& domain) {
    signal("host0", SIGKILL);
    config.members.back().domain = domain;
    config.save(file_);
    ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  };
  move_to(first + "-second");
  insert("7");
  EXPECT_FALSE(Domain::open(first, {.create = false}).membership().admits_readers());
  move_to(first);
  insert("5");
  EXPECT_EQ(lookup("host0"), "5\n");
  EXPECT_THAT(run({"status"}), Not(HasSubstr("breach")));
  Domain::remove(first + "-second");
}

TEST_F(IdentityCommands, ACopyOfADomainIsRefused) {
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  signal("host0", SIGKILL);
  const auto name = Config::load(file_).members.back().domain;
  const fs::path segment = fs::path(kDefaultDirectory) / ("gracetree." + name);
  const auto copy = segment.string() + ".copy";
  Child cp({"cp", "--sparse=always", segment, copy}, folder_.path() / "cp", Child::Lifetime::kBound);
  ASSERT_TRUE(eventually([&] { return cp.exit_status().has_value(); }));
  fs::rename(copy, segment);
  EXPECT_THAT(run({"agent", "--name", "host0"}), HasSubstr("is a copy"));
  Domain::remove(name);
}

}  // namespace
}  // namespace gracetree::cluster
