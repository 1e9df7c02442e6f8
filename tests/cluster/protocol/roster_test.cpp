// The roster, and the seats of hosts in sites.
#include <gmock/gmock.h>

#include <random>

#include "cluster/protocol/wire/messages.hpp"
#include "harness/sim/campaigns.hpp"
#include "harness/sim/machine.hpp"

namespace gracetree::sim {
namespace {

Identity host(std::uint64_t number, std::string site = "", std::uint64_t heap = 0) {
  return {.name = "host" + std::to_string(number),
          .address = static_cast<Address>(number + 2),
          .incarnation = {number},
          .session = {1},
          .location = "machine" + std::to_string(number),
          .port = 7410,
          .site = std::move(site),
          .heap_bytes = heap};
}

class ProtocolRoster : public testing::Test {
 protected:
  void commit(std::vector<Control> controls) {
    ledger.apply(*encode_batch({ledger.point(), {1}, {}, {}, std::move(controls)}));
  }
  [[nodiscard]] Join join(Identity who) const { return {std::move(who), ledger.point().position, "test"}; }
  /// By name. The root is "".
  static std::map<std::string, std::string> parents(const Ledger& of, const Config& config) {
    std::map<std::string, std::string> result;
    for (const Member& member : of.members()) {
      const auto above = of.ancestors(member, config);
      result[member.identity.name] = above.empty() ? "" : above.front()->identity.name;
    }
    return result;
  }

  Ledger ledger;
};

TEST_F(ProtocolRoster, GivesEachAddedHostAnIdThatIsNeverUsedAgain) {
  const Listing added{"new", "10.0.0.9", 7410};
  commit({join(host(1)), Enlist{added}, Enlist{added}});
  ASSERT_EQ(ledger.roster().hosts().size(), 2U);
  EXPECT_FALSE(ledger.accepts(Enlist{{"host1", "10.0.0.1", 7410}}));
  EXPECT_FALSE(ledger.accepts(Enlist{{"other", "machine1", 7410}}));
  Identity impostor = host(2);
  impostor.address = ledger.roster().rival_of(added)->first;
  EXPECT_FALSE(ledger.accepts(join(impostor)));
  commit({Unlist{impostor.address, "new"}});
  ledger = decode<Ledger>(encode(ledger));
  commit({Enlist{added}});
  EXPECT_GT(ledger.roster().rival_of(added)->first, impostor.address);
}

TEST_F(ProtocolRoster, RemovesNoMemberAndLetsNoRemovedHostJoin) {
  const Unlist unlist{host(1).address, "host1"};
  commit({join(host(1)), unlist});
  ASSERT_NE(ledger.find({1}), nullptr);
  EXPECT_TRUE(ledger.roster().removed().empty());
  Identity rebooted = host(1);
  rebooted.incarnation = {9};
  commit({Remove{{1}}, unlist, join(rebooted)});
  EXPECT_TRUE(ledger.members().empty());
  EXPECT_TRUE(ledger.roster().hosts().empty());
}

TEST_F(ProtocolRoster, TheSmallestHeapRisesOnlyWithTheLastMemberOrCoordinator) {
  commit({join(host(1, "", 100)), join(host(2, "", 100)), Resize{0, 150}});
  commit({Remove{{1}}, join(host(3, "", 200))});
  EXPECT_EQ(ledger.smallest_heap(), 100U);
  Identity restarted = host(2, "", 200);
  restarted.session = {2};
  commit({join(restarted)});
  EXPECT_EQ(ledger.smallest_heap(), 150U);
  commit({Resize{0, 300}});
  EXPECT_EQ(decode<Ledger>(encode(ledger)).smallest_heap(), 200U);
}

TEST_F(ProtocolRoster, EachSiteIsEnteredAtMostTwiceAndADepartureMovesFewHosts) {
  const Config config{.fanout = 3};
  std::mt19937 random(1);
  for (std::uint64_t number = 1; number <= 400; ++number) {
    Identity next = host(number, number <= 9 || random() % 4 != 0 ? "site" + std::to_string(number % 9) : "");
    next.near_root = number > 9 && random() % 16 == 0;
    commit({join(next)});
    const Member& victim = ledger.members()[random() % ledger.members().size()];
    if (victim.identity.incarnation.value <= 9 || random() % 3 != 0) continue;
    const auto before = parents(ledger, config);
    commit({Remove{victim.identity.incarnation}});
    const auto after = parents(ledger, config);
    ASSERT_EQ(after, parents(decode<Ledger>(encode(ledger)), config));
    // The host that takes the seat, and the seat's children, here and at the gateways of four sites.
    EXPECT_LE(
        std::ranges::count_if(after, [&](const auto& each) { return before.at(each.first) != each.second; }),
        1 + 3 + 8);
  }
  std::map<std::string, int> entries;
  for (const Member& member : ledger.members()) {
    const auto above = ledger.ancestors(member, config);
    if (above.empty() || above.front()->identity.site != member.identity.site)
      ++entries[member.identity.site];
    for (const Member* each : above)
      EXPECT_LT(ledger.ancestors(*each, config).size(), above.size()) << "a cycle";
  }
  EXPECT_EQ(entries.extract("").mapped(), 3);
  EXPECT_THAT(entries, testing::AllOf(testing::SizeIs(9), testing::Each(testing::Pair(testing::_, 2))));
}

TEST(ProtocolShape, ATreeGrowsInDepthOnceItIsSixWide) {
  EXPECT_EQ(shape_for(84), (TreeShape{4, 4}));
  EXPECT_EQ(shape_for(107), (TreeShape{5, 5}));
  EXPECT_EQ(shape_for(997), (TreeShape{6, 6}));
  EXPECT_EQ(shape_for(kMaxMembers), (TreeShape{5, 5}));
  EXPECT_EQ(shape_for(332, "far"), (TreeShape{2, 6}));
}

TEST_F(ProtocolRoster, EachSitesShapeFollowsItsOwnListedHosts) {
  const Config config{.fanout_grows = true};
  const auto children_of = [&](const std::string& name) {
    const auto all = parents(ledger, config);
    EXPECT_EQ(all, parents(decode<Ledger>(encode(ledger)), config));
    return std::ranges::count_if(all, [&](const auto& each) { return each.second == name; });
  };
  // Two gateways and a fanout of 4 hold 42 hosts in three levels.
  for (std::uint64_t number = 1; number <= 150; ++number)
    commit({join(host(number, number <= 43 ? "far" : ""))});
  EXPECT_EQ(children_of(""), 5 + 2);
  EXPECT_EQ(children_of("host44"), 5);
  EXPECT_EQ(children_of("host1"), 5);
  commit({Remove{{43}}});
  EXPECT_EQ(children_of("host1"), 5) << "a host that has only left must not reshape the tree";
  commit({Unlist{host(43).address, "host43"}});
  EXPECT_EQ(children_of("host1"), 4);
  Identity moved = host(150, "far");
  moved.session = {2};
  commit({join(moved)});
  EXPECT_EQ(children_of("host1"), 5);
}

TEST_F(ProtocolRoster, TheLargestClusterFitsInAFrame) {
  std::vector<Control> joins;
  for (std::uint64_t number = 1; number <= kMaxMembers + 1; ++number) {
    Identity each = host(number, "site" + std::to_string(number % 3), 1 << 30);
    each.evidence.assign(kMaxTextBytes, 'e');
    each.name.resize(63, 'n');
    each.location.resize(100, 'l');
    joins.emplace_back(join(each));
  }
  commit(joins);
  EXPECT_EQ(decode<Ledger>(encode(ledger)).members().size(), 16'384U);
}

std::uint32_t links_between_sites(World& world) {
  std::uint32_t count = 0;
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index) {
    Machine& each = world.host(index);
    if (each.running() &&
        world.site_of(each.host_status().parent.value_or(0)) != world.site_of(each.address()))
      ++count;
  }
  return count;
}

TEST(ProtocolSites, TheChildrenOfADeadGatewayStayInTheirSite) {
  World world({.hosts = 60, .sites = 3, .config = {.fanout = 4}});
  world.start();
  world.run_for(5s);
  EXPECT_EQ(links_between_sites(world), 4U);
  const Ledger& ledger = world.host(0).ledger();
  world.machine(ledger.in_slot(ledger.seating().seats_of("site1").front()).identity.address).crash();
  world.run_for(3s);
  EXPECT_EQ(links_between_sites(world), 3U);
  EXPECT_EQ(world.alerts.size(), 1U);
}

TEST(ProtocolSites, EveryDrillHolds) {
  for (const std::uint32_t sites : {3, 7}) {
    World world({.hosts = 42, .sites = sites, .config = {.fanout = 3}});
    world.start();
    for (std::uint8_t drill = 0; drill < static_cast<std::uint8_t>(Drill::kCount); ++drill)
      ASSERT_NO_THROW(run_drill(world, static_cast<Drill>(drill))) << name_of(static_cast<Drill>(drill));
  }
}

}  // namespace
}  // namespace gracetree::sim
