// `gracetree status` against a live cluster.
#include <nlohmann/json.hpp>

#include "cluster/commands.hpp"
#include "gracetree/cluster_client.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::cluster {
namespace {

using Json = nlohmann::json;

using ClusterStatus = Commands;

TEST_F(ClusterStatus, ShowsTheTreeTheHolderItsAgeTheProcessorsAndTheLatency) {
  ASSERT_THAT(run({"up", "--hosts", "10"}), HasSubstr("are up"));
  const auto status = [&] { return Json::parse(run({"status", "--json"}))["cluster"]; };
  const auto config = Config::load(file_);
  const auto open = [&](const char* host) {
    return Domain::open(config.members[config.index_of(host)].domain);
  };
  const Json before = status();
  ASSERT_EQ(before["hosts"].size(), 10);
  // The root has four children, which take the others in turn.
  for (std::size_t seat = 0; seat < 10; ++seat)
    EXPECT_EQ(before["hosts"][seat]["parent"], seat < 4 ? Json() : before["hosts"][seat % 4]["name"]) << seat;
  EXPECT_EQ(before["held_s"], 0);

  Processor away(open("host1"), "away");
  away.offline();
  Processor holder(open("host9"), "holder");
  holder.busy();
  Client client(config, config.index_of("host0"));
  const auto begin = std::chrono::steady_clock::now();
  const Position held = client.submit({.update = "x"}).position;
  ASSERT_FALSE(client.wait_in_force(held, 1500ms));

  Json during;
  ASSERT_TRUE(eventually([&] { return (during = status())["processors"]["hosts"] == 10; })) << during;
  EXPECT_EQ(during["holders"],
            Json::parse(R"([{"host": "host9", "silent": false, "processors": ["holder"]}])"));
  EXPECT_GE(during["held_s"], 1.4);
  EXPECT_LE(during["held_s"],
            std::chrono::duration<double>(std::chrono::steady_clock::now() - begin).count());
  EXPECT_EQ(during["processors"]["busy"], 1);
  EXPECT_EQ(during["processors"]["offline"], before["processors"]["offline"].get<int>() + 1);

  holder.idle();
  ASSERT_TRUE(client.wait_in_force(held, 60s));
  const Json after = status();
  EXPECT_EQ(after["held_s"], 0);
  EXPECT_GE(after["accept_to_free_us"]["max"], 1.4e6);
}

}  // namespace
}  // namespace gracetree::cluster
