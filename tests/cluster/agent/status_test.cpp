// What a member says of its own stages and files.
#include <numeric>

#include "cluster/commands.hpp"
#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

TEST(NodeStatus, ShowsWhereARecordWaitedAndHowLongItsFreeTook) {
  Rig rig(1, 1);
  rig.config.early_checkpoint_bytes = 1000;
  rig.start_all();
  Client client(rig.config, rig.host(0));
  {
    const StalledReader reader(*rig[rig.host(0)].domain, "reader");
    for (int i = 0; i < 3; ++i) ASSERT_TRUE(client.submit({.update = std::string(1000, '#')}));
    EXPECT_TRUE(eventually([&] { return client.node_status().times.grace > 300ms; }));
    EXPECT_GT(client.node_status().times.apply, 0us);
  }
  constexpr std::size_t kQuarterSecond = 28;
  EXPECT_TRUE(eventually([&] {
    const auto buckets = client.node_status().retire_to_free;
    return std::accumulate(buckets.begin() + kQuarterSecond, buckets.end(), std::uint64_t{0}) == 3;
  }));
  EXPECT_TRUE(eventually([&] { return rig[0].agent->status().checkpoint_written > 0; }));
}

TEST(NodeStatus, ASummaryCountsTheHostsAndNamesOnlyTheSilent) {
  Rig rig(1, 1);
  rig.start_all();
  Client client(rig.config, 0);
  ASSERT_TRUE(eventually([&] { return client.summary().host_count == 1 && client.summary().hosts.empty(); }));
  rig.stop(rig.host(0));
  EXPECT_TRUE(
      eventually([&] { return client.summary().silent_count == 1 && client.summary().hosts.size() == 1; }));
}

// Or the metrics lack the root's counters, and say that there is no root.
TEST(NodeStatus, ARootThatHasAcceptedARecordGivesASummary) {
  Rig rig(1, 1);
  rig.start(0);
  rig.start(rig.host(0));
  Client client(rig.config, rig.host(0));
  ASSERT_TRUE(client.wait_until_joined(60s));
  ASSERT_TRUE(client.submit({.update = "first"}));
  EXPECT_TRUE(Client(rig.config, 0).summary().root);
}

using NodeStatusCommands = Commands;

TEST_F(NodeStatusCommands, ARemovedSegmentIsReported) {
  ASSERT_THAT(run({"up"}), HasSubstr("is up"));
  const auto config = Config::load(file_);
  Client client(config, 1);
  EXPECT_FALSE(client.node_status().segment_removed);
  Domain::remove(config.members[1].domain);
  EXPECT_TRUE(eventually(
      [&] { return std::ranges::count(client.status().reports, "segment-removed", &Report::kind) == 1; }));
  EXPECT_TRUE(client.node_status().segment_removed);
}

}  // namespace
}  // namespace gracetree::cluster
