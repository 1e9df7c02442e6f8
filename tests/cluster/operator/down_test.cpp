// What `down` may remove, and what a command that is run twice may touch.
#include <climits>
#include <future>

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/commands.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {
namespace {

class Down : public Commands {
 protected:
  static bool has_domain(const Member& member) {
    return std::ranges::count(Domain::list(), member.domain, &SegmentInfo::name) != 0;
  }
};

TEST_F(Down, ErasingASecondClusterLeavesTheFirstWhoseFoldersItNames) {
  ASSERT_THAT(run({"up", "--tls"}), HasSubstr("is up"));
  insert("7");
  auto second = Config::load(file_);
  ++second.id;
  const auto other = fs::path(file_).replace_filename("trial.toml");
  second.save(other);
  EXPECT_THAT(run_alone({"up", "--cluster", other}), HasSubstr("another cluster"));
  EXPECT_THAT(run_alone({"down", "--erase", "--cluster", other}), HasSubstr("left alone"));
  EXPECT_FALSE(fs::exists(other));
  EXPECT_TRUE(fs::exists(second.tls_directory / "ca.key"));
  EXPECT_EQ(lookup("host0"), "7\n");
  run({"down"});
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  EXPECT_EQ(lookup("host0"), "7\n");
}

// Had it opened the domain, it would have been refused for the heap, and would have run the first one's
// frees.
TEST_F(Down, ASecondAgentIsRefusedBeforeItOpensTheDomain) {
  ASSERT_THAT(run({"up", "--heap", "64MiB"}), HasSubstr("is up"));
  auto larger = Config::load(file_);
  larger.heap_bytes *= 2;
  const auto other = fs::path(file_).replace_filename("larger.toml");
  larger.save(other);
  EXPECT_THAT(run_alone({"agent", "--name", "host0", "--cluster", other}), HasSubstr("already running"));
}

TEST_F(Down, AnAgentThatCannotMakeItsFolderLeavesNoDomain) {
  auto config = Config::loopback(1, fs::path(file_).parent_path(), 1);
  config.state_directory = "/proc/gracetree";
  config.save(file_);
  EXPECT_THAT(run({"agent", "--name", "host0"}), HasSubstr("cannot create"));
  EXPECT_FALSE(has_domain(config.members[1]));
}

TEST_F(Down, KeepsAReplicaThatMayBeTheLastCopy) {
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  insert("7");
  const auto config = Config::load(file_);
  signal("coordinator0", SIGKILL);
  EXPECT_THAT(run({"down"}), HasSubstr("no root confirmed"));
  EXPECT_TRUE(has_domain(config.members[1]));
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  EXPECT_THAT(run({"down"}), testing::Not(HasSubstr("no root confirmed")));
  EXPECT_FALSE(has_domain(config.members[1]));
}

TEST_F(Down, JudgesEachReplicaByItself) {
  ASSERT_THAT(run({"up", "--hosts", "2", "--heap", "64MiB"}), HasSubstr("are up"));
  insert("7");
  const auto config = Config::load(file_);
  for (const char* name : {"host0", "host1"}) signal(name, SIGKILL);
  {
    const auto domain = Domain::open(config.members[4].domain, {.create = false, .housekeeping = false});
    auto* resume = ResumeState::find(domain);
    ASSERT_TRUE(resume != nullptr);
    auto of_another_history = resume->point();
    ++of_another_history.hash;
    resume->set_point(of_another_history);
  }
  EXPECT_THAT(run({"down"}), HasSubstr("hold the data of host1;"));
  for (const auto& member : config.members)
    EXPECT_EQ(has_domain(member), member.name == "host1") << member.name;
}

TEST_F(Down, RemovesEveryReplicaOfAClusterThatIsTakingWrites) {
  ASSERT_THAT(run({"up", "--hosts", "2", "--heap", "64MiB"}), HasSubstr("are up"));
  const auto config = Config::load(file_);
  const std::jthread writer([&](const std::stop_token& stop) {
    // The last grace period may never end, since a wait for one outlasts the agents.
    Client client(config, 3, {.timeout = 1s});
    while (!stop.stop_requested()) {
      const auto promise = std::make_shared<std::promise<void>>();
      const auto ended = promise->get_future();
      client.synchronize(Urgency::kNormal, [promise](Receipt) { promise->set_value(); });
      while (!stop.stop_requested() && ended.wait_for(50ms) != std::future_status::ready) {
      }
    }
  });
  insert("7");
  EXPECT_THAT(run({"down"}), testing::Not(HasSubstr("no root confirmed")));
}

// The batches that only the two lost disks had archived are gone from etcd too, so no root can serve again.
TEST_F(Down, TheRulesOutliveTwoLostDisksAndAThirdThatLagged) {
  ASSERT_THAT(run({"up", "--hosts", "1"}), HasSubstr("are up"));
  const auto config = Config::load(file_);
  ::kill(Folder::holder(config, 2).value_or(INT_MAX), SIGSTOP);
  insert("7");
  std::this_thread::sleep_for(3s);
  for (MemberIndex member = 0; member < 3; ++member) signal(config.members[member].name, SIGKILL);
  for (const MemberIndex member : {0, 1}) fs::remove_all(config.directory_of(member));
  run({"down"});
  run({"up", "--timeout", "2"});

  const auto saved = folder_.path() / "rules.txt";
  const auto output = run({"rules", "list", "--local", "--host", "host0"});
  replace_file(saved, output.substr(output.find('\n') + 1));  // The first line is from standard error.
  run({"down", "--erase"});
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  run({"rules", "load", saved});
  EXPECT_EQ(lookup("host0"), "7\n") << read_file(saved);
}

}  // namespace
}  // namespace gracetree::cluster
