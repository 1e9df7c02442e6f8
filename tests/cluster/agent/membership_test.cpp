// A host's domain admits readers exactly while the cluster waits for them.
#include "cluster/agent/fencing/mappings.hpp"
#include "cluster/commands.hpp"
#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

bool can_read(const Domain& domain) {
  Processor processor(domain, "newcomer");
  const bool admitted = processor.try_busy() == gracetree::Status::ok;
  processor.offline();
  return admitted;
}

TEST(HostMembership, NoReaderBeginsBeforeTheJoinOrOnceALeaveHasBegun) {
  Rig rig(1, 1);
  const auto host = rig.host(0);
  rig.start(host);
  const Domain domain = *rig[host].domain;
  Client client(rig.config, host, {.timeout = 300ms});
  EXPECT_FALSE(can_read(domain));
  EXPECT_FALSE(client.wait_until_joined(100ms));
  rig.start(0);
  ASSERT_TRUE(client.wait_until_joined(60s));
  EXPECT_TRUE(can_read(domain));
  EXPECT_FALSE(can_read(*rig[0].domain));

  rig.stop(0);
  EXPECT_TRUE(
      eventually([&] { return error_of([&] { client.leave(); }).starts_with("the host has not left yet"); }));
  EXPECT_FALSE(can_read(domain));
  EXPECT_FALSE(client.wait_until_joined(100ms));
  rig.stop(host);
  rig.start(host);
  rig.start(0);
  ASSERT_TRUE(eventually([&] { return rig[host].agent->status().state == "left"; }));
  EXPECT_FALSE(can_read(domain));
  Client(rig.config, host).join();
  EXPECT_TRUE(can_read(domain));
}

TEST(HostMembership, ALeaveNeverSucceedsUnderAReaderThatRacesIt) {
  Rig rig(1, 1);
  rig.start_all();
  const Domain domain = *rig[rig.host(0)].domain;
  const std::jthread reader([&](const std::stop_token& stop) {
    Processor processor(domain, "racer");
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(100us);
      if (processor.try_lock() != gracetree::Status::ok) continue;
      std::this_thread::sleep_for(100us);
      EXPECT_NE(domain.membership().state, gracetree::Membership::State::left);
      processor.unlock();
    }
  });
  Client client(rig.config, rig.host(0));
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(eventually([&] { return error_of([&] { client.leave(); }) == "nothing was thrown"; }));
    ASSERT_TRUE(eventually([&] { return error_of([&] { client.join(); }) == "nothing was thrown"; }));
  }
}

TEST(HostMembership, AReaderFromBeforeTheFirstAgentIsNamedAndKeepsTheHostOut) {
  Rig rig(1, 1);
  auto& node = rig[rig.host(0)];
  node.domain = Domain::anonymous({.heap_bytes = 64 << 20});
  node.replica = std::make_unique<ListReplica>();
  {
    const StalledReader reader(*node.domain, "early");
    rig.start(0);
    rig.start(rig.host(0));
    EXPECT_FALSE(Client(rig.config, rig.host(0)).wait_until_joined(500ms));
    EXPECT_THAT(node.agent->status().detail, HasSubstr("\"early\""));
  }
  EXPECT_TRUE(rig.joins(rig.host(0)));
}

/// As the manual of release 0.3.0 has it: the processor is an ordinary one.
class OrdinaryReplica : public ListReplica {
 public:
  explicit OrdinaryReplica(Domain domain) : domain_(std::move(domain)) {}
  void begin_batch(std::span<const Record> /*records*/) override {
    processor_.emplace(domain_, "applier").busy();
  }
  void end_batch() override { processor_.reset(); }

 private:
  Domain domain_;
  std::optional<Processor> processor_;
};

TEST(HostMembership, AReplicasOwnProcessorsWorkBeforeTheJoin) {
  Rig rig(1, 1);
  rig.start_all();
  ASSERT_TRUE(Client(rig.config, rig.host(0)).submit({.update = "earlier"}));
  rig.lose_memory(rig.host(0));
  auto& node = rig[rig.host(0)];
  node.domain = Domain::anonymous({.heap_bytes = 64 << 20});
  node.replica = std::make_unique<OrdinaryReplica>(*node.domain);
  rig.start(rig.host(0));
  ASSERT_TRUE(rig.joins(rig.host(0)));
  EXPECT_THAT(node.replica->updates(), testing::ElementsAre("earlier"));
}

TEST(HostMembership, ANewRootNamesAStallThatBeganLongBefore) {
  Rig rig(1, 1);
  rig.start_all();
  const StalledReader reader(*rig[rig.host(0)].domain, "old");
  ASSERT_TRUE(Client(rig.config, rig.host(0)).submit({.update = "held"}));
  ASSERT_TRUE(eventually([&] { return rig.named("stall").size() == 1; }));
  rig.stop(0);
  std::this_thread::sleep_for(5500ms);  // Longer than a host keeps a report of something that is over.
  rig.start(0);
  EXPECT_TRUE(eventually([&] { return rig.named("stall").size() >= 2; }));
}

using MembershipCommands = Commands;

TEST_F(MembershipCommands, AMembersReadersStartWhileItsAgentAndTheRootAreDown) {
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  for (const auto* member : {"host0", "coordinator0"}) signal(member, SIGKILL);
  const auto config = Config::load(file_);
  EXPECT_TRUE(Client(config, config.index_of("host0")).wait_until_joined(60s));
  EXPECT_FALSE(Client(config, 0).wait_until_joined(100ms));
}

TEST_F(MembershipCommands, ADeadHostThatTheFileNoLongerListsCanBeFenced) {
  ASSERT_THAT(run({"up", "--hosts", "2"}), HasSubstr("are up"));
  signal("host1", SIGKILL);
  auto config = Config::load(file_);
  Domain::remove(config.members.back().domain);
  config.members.pop_back();
  config.save(file_);
  EXPECT_THAT(run({"host", "fence", "host1"}), HasSubstr("fenced incarnation"));
  insert("7");
}

TEST(Fence, KillsAReaderInAnotherPidNamespace) {
  const ScratchFolder folder;
  const auto name = std::to_string(random_id());
  const auto domain = Domain::open(name, {.heap_bytes = 16 << 20, .log_reports = false});
  const auto log = folder.path() / "reader";
  const std::string reader = GRACETREE_BINARY_DIR "/cluster_test_reader";
  Child container({"unshare", "--pid", "--fork", "--kill-child", reader, name}, log, Child::Lifetime::kBound);
  EXPECT_TRUE(eventually([&] { return container.exit_status() || read_file(log) == "reading\n"; }));
  Domain::remove(name);
  if (container.exit_status()) GTEST_SKIP() << "no pid namespace can be made: " << read_file(log);
  ASSERT_EQ(domain.readers().at(0).process, 1);
  EXPECT_EQ(kill_readers(domain), 1);
  EXPECT_TRUE(eventually([&] { return domain.readers().empty(); }));
}

}  // namespace
}  // namespace gracetree::cluster
