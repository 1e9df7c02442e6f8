// Each sample is what a release left on disk when all its processes were killed: the cluster file, the
// members' folders with checkpoints and a trimmed log, and the output of `gracetree rules list` just before.
// From 0.4.0 on it has a load with edits after it, and the list from before that load. The cluster's newest
// checkpoint follows the load, and the single host's precedes it. samples/make-sample makes a sample.
#include "cluster/commands.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {
namespace {

class Upgrade : public Commands, public testing::WithParamInterface<const char*> {
 protected:
  /// Gives the sample free ports and domains of its own.
  Config unpack(const fs::path& folder) {
    make_directory(folder);
    const auto sample = std::string(GRACETREE_SOURCE_DIR "/tests/cluster/samples/") + GetParam() + ".tar.xz";
    Child tar({"tar", "--no-same-owner", "-xf", sample, "-C", folder}, folder_.path() / "tar",
              Child::Lifetime::kBound);
    EXPECT_TRUE(eventually([&] { return tar.exit_status().has_value(); }));
    EXPECT_EQ(tar.exit_status(), 0) << read_file(folder_.path() / "tar");
    auto config = Config::load(file_);
    const auto coordinators = config.coordinator_count();
    config.members = Config::loopback(config.members.size() - coordinators, folder, coordinators).members;
    config.save(file_);
    if (fs::exists(config.directory_of(0) / "log.sqlite")) {
      EXPECT_THAT(run({"up"}), HasSubstr("cannot show that it is whole"));
      replace_file(config.directory_of(0) / "log.sqlite-accepted", "1\n");
    }
    return config;
  }
};

TEST_P(Upgrade, EveryRuleIsKeptAndTheLogGoesOn) {
  const auto folder = fs::path(file_).parent_path();
  const auto config = unpack(folder);
  const auto stored = read_file(folder / "rules.txt");
  ASSERT_THAT(run({"up"}), HasSubstr(" up"));
  for (const auto& member : config.members) {
    if (member.role != Role::kHost) continue;
    EXPECT_EQ(rules({"--host", member.name}), stored) << member.name;
  }

  // The sample's hosts ran on another machine, so nothing here proves that they are gone.
  Client client(config, config.index_of("host0"));
  for (const auto& host : client.status().hosts) {
    if (host.incarnation == Client(config, config.index_of(host.name)).node_status().incarnation) continue;
    error_of([&] { client.fence(host.name, host.incarnation); });
  }
  insert("100");
  const auto more = rules();
  EXPECT_THAT(more, testing::StartsWith(stored + "100 "));

  EXPECT_THAT(run({"down"}), HasSubstr("stopped"));
  ASSERT_THAT(run({"up"}), HasSubstr(" up"));
  EXPECT_EQ(rules(), more);
  if (fs::exists(folder / "before-load.txt")) {
    EXPECT_THAT(run({"rules", "rollback", "--wait"}), testing::Not(testing::StartsWith("exit")));
    EXPECT_EQ(rules(), read_file(folder / "before-load.txt"));
  }
  for (MemberIndex member = 0; member < config.members.size(); ++member)
    EXPECT_THAT(read_file(config.directory_of(member) / "agent.log"), testing::Not(HasSubstr("cannot use")));
}

INSTANTIATE_TEST_SUITE_P(Samples, Upgrade,
                         testing::Values("8e7dd89-cluster", "8e7dd89-one-host", "792eef5-cluster",
                                         "792eef5-one-host", "20f0a64-cluster", "20f0a64-one-host",
                                         "77715f5-cluster", "77715f5-one-host", "4456271c-cluster",
                                         "4456271c-one-host"));

}  // namespace
}  // namespace gracetree::cluster
