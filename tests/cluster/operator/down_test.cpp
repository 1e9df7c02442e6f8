// What `down` may remove.
#include "cluster/commands.hpp"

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
  EXPECT_EQ(lookup("host0"), "7\n");
  run({"down"});
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  EXPECT_EQ(lookup("host0"), "7\n");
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

}  // namespace
}  // namespace gracetree::cluster
