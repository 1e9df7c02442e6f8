// Seating sites by distance, and flow control over long ways.
#include <gmock/gmock.h>

#include "cluster/protocol/coordinator/site_tree.hpp"
#include "cluster/protocol/scenarios.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "harness/sim/measure.hpp"
#include "harness/sim/overload.hpp"

namespace gracetree::sim {
namespace {

using testing::IsEmpty;

Setup spread(Setup setup, std::uint32_t sites) {
  setup.sites = sites;
  setup.weather.farthest_site = 125ms;
  setup.weather.handshakes = true;
  setup.config.adopt({{"fanout", 0}});
  return setup;
}

void settle(World& world) {
  world.start();
  world.run_for(kSeatingTime);
}

std::map<std::string, std::string> routes_of(World& world) {
  std::map<std::string, std::string> above;
  for (const Route& route : world.host(0).ledger().seating().routes()) above[route.site] = route.above;
  return above;
}

class ProtocolRoutes : public testing::Test {
 protected:
  void commit(std::vector<Control> controls) {
    ledger.apply(*encode_batch({ledger.point(), {1}, {}, {}, std::move(controls)}));
  }
  /// The only host of the site with that letter.
  void join(char site) {
    const Identity host{.name = {site},
                        .address = Address(site),
                        .incarnation = {std::uint64_t(site)},
                        .session = {1},
                        .site = {site}};
    commit({Join{host, ledger.point().position}});
  }
  /// The sites on its way to the root, by a ledger that has been stored.
  [[nodiscard]] std::string way_from(char site) const {
    const auto stored = decode<Ledger>(encode(ledger));
    std::array<std::string, 2> ways;
    for (const bool is_stored : {false, true}) {
      const Ledger& each = is_stored ? stored : ledger;
      for (const Member* above : each.ancestors(*each.find({std::uint64_t(site)}), {}))
        ways.at(is_stored ? 1 : 0) += above->identity.site;
    }
    EXPECT_EQ(ways[0], ways[1]);
    return ways[0];
  }

  Ledger ledger;
};

TEST_F(ProtocolRoutes, NeedTheFeatureLevelAndATree) {
  const Routes chain{{{"a", ""}, {"b", "a"}}};
  EXPECT_FALSE(ledger.accepts(chain));
  commit({Raise{FeatureLevel::k0_8}});
  EXPECT_TRUE(ledger.accepts(chain));
  for (const Routes& bad : {Routes{{{"a", "b"}, {"b", "a"}}}, Routes{{{"a", "a"}}}, Routes{{{"", ""}}},
                            Routes{{{"a", ""}, {"b", "a"}, {"a", "b"}}}})
    EXPECT_FALSE(ledger.accepts(bad));
}

TEST_F(ProtocolRoutes, PassOverASiteThatIsEmptyAndFindAPlaceForANewOne) {
  commit({Raise{FeatureLevel::k0_8}});
  for (const char site : {'b', 'c', 'd'}) join(site);
  commit({Routes{{{"d", ""}, {"c", "d"}, {"b", "c"}}}});
  EXPECT_EQ(way_from('b'), "cd");
  join('a');
  EXPECT_EQ(way_from('a'), "d");
  commit({Remove{{'c'}}});
  EXPECT_EQ(way_from('b'), "d");
  commit({Remove{{'d'}}, Remove{{'b'}}});
  EXPECT_EQ(way_from('a'), "");
}

TEST(ProtocolSiteTree, KeepsItsWidthAndIsNearlyAsShortAsTheDirectWaysOnAnyMap) {
  std::mt19937 random(1);
  for (const std::size_t sites : {4, 9, 30, 64}) {
    std::vector<Geography::Point> points(sites + 1);
    for (auto& point : points) point = {double(random() % 100'000), double(random() % 100'000)};
    SiteMap distances(sites);
    Duration farthest{};
    for (std::size_t a = 0; a < sites; ++a) {
      for (std::size_t b = a; b <= sites; ++b) distances.set(a, b, Geography::between(points[a], points[b]));
      farthest = std::max(farthest, distances.between(a, sites));
    }
    SiteTree tree(distances, 3);
    tree.improve();
    EXPECT_LT(tree.longest_way(), farthest * 5 / 4) << sites;
    for (std::size_t site = 0; site <= sites; ++site)
      EXPECT_LE(tree.count_below(site), site == sites ? 3U : 4U);
  }
}

TEST(ProtocolSurvey, ThirtySitesTakeLittleLongerThanTheirDistancesAllow) {
  sim::Setup setup = spread(modelled_fleet(60), 30);
  setup.weather.coordinators_apart = {10ms, 30ms};
  World world(setup);
  const Measurement measured = measure(world, 2s);
  EXPECT_LT(measured.mean, measured.least_mean * 5 / 4);
  EXPECT_LT(measured.p99, measured.least_p99 * 5 / 4);
  EXPECT_THAT(alerts_of(world), IsEmpty());
}

TEST(ProtocolSurvey, NoSiteHangsFromOneThatItCannotReach) {
  const sim::Setup setup = spread(modelled_fleet(20), 10);
  World whole(setup);
  settle(whole);
  const Route last = whole.host(0).ledger().seating().routes().back();
  ASSERT_NE(last.above, "");

  World world(setup);
  const auto name = [&](Address host) { return "site" + std::to_string(world.site_of(host)); };
  for (Address a = world.host(0).address(); a < world.size(); ++a) {
    for (Address b = world.host(0).address(); b < world.size(); ++b) {
      if (name(a) == last.site && name(b) == last.above) world.cut_link(a, b);
    }
  }
  settle(world);
  world.run_for(kSeatingTime);
  EXPECT_NE(routes_of(world).at(last.site), last.above);
  EXPECT_NE(routes_of(world).at(last.above), last.site);
}

TEST(ProtocolSurvey, NeitherANewRootNorANewSiteMovesTheOthers) {
  World world(spread(modelled_fleet(12), 12));
  Machine& late = world.host(11);
  late.crash();
  world.run_for(2 * kSeatingTime);
  const auto before = routes_of(world);
  ASSERT_EQ(before.size(), 11U);
  world.root()->crash();
  late.boot(Disk::kKept);
  world.run_for(2 * kSeatingTime);
  auto after = routes_of(world);
  EXPECT_EQ(after.erase("site11"), 1U);
  EXPECT_EQ(after, before);
}

TEST(ProtocolLongWays, TheSitesBelowAFailedGatewayDoNotWaitForADistantOne) {
  for (const std::uint32_t failed : {1, 2}) {
    World world(spread(modelled_fleet(20), 10));
    settle(world);
    const Ledger& ledger = world.host(0).ledger();
    const std::span<const MemberBit> hub = ledger.seating().seats_of(ledger.seating().routes().back().above);
    for (const MemberBit slot : hub.first(failed))
      world.machine(ledger.in_slot(slot).identity.address).pause();
    world.run_for(20ms);
    const Position head = world.oracle.head().position;
    const auto have_it = [&] {
      for (Address address = world.host(0).address(); address < world.size(); ++address) {
        if (world.machine(address).running() && world.machine(address).replica().point.position <= head)
          return false;
      }
      return true;
    };
    // With both gateways gone, the spare gateways must ask the root.
    EXPECT_TRUE(world.run_until(have_it, failed == 1 ? 350ms : 500ms)) << failed;
  }
}

TEST(ProtocolSurvey, WaitsForTheFeatureLevel) {
  sim::Setup setup = spread(modelled_fleet(10), 10);
  setup.config.first_feature_level = FeatureLevel::k0_7;
  World world(setup);
  world.drops = [](const Frame& frame) {
    EXPECT_FALSE(std::holds_alternative<Sounding>(from_frame(frame)));
    return false;
  };
  settle(world);
  EXPECT_THAT(routes_of(world), IsEmpty());
}

// Only 1 MiB is let in without evidence. Here over twice that is on its way at any time.
TEST(ProtocolLongWays, DoNotHoldTheRateDown) {
  sim::Setup setup = spread(loaded_fleet(10), 5);
  setup.writers = 5;
  setup.update_bytes = 1000;
  setup.kilobyte_cost = setup.store_kilobyte_cost = 1us;
  World world(setup);
  settle(world);
  run_step(world, 6000, 3s);
  const Step step = run_step(world, 6000, 2s);
  EXPECT_EQ(step.refused, 0U) << step;
  EXPECT_LT(step.p99, 600ms) << step;
  EXPECT_EQ(step.alerts, 0U) << step;
}

}  // namespace
}  // namespace gracetree::sim
