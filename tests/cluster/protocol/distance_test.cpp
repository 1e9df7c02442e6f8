// The simulator's distances, and the least times that it works out from them.
#include <gtest/gtest.h>

#include <set>

#include "harness/sim/measure.hpp"

namespace gracetree::sim {
namespace {

TEST(Distances, SitesLieAtUnequalDistancesUpToTheFarthest) {
  const World world({.hosts = 60, .sites = 30, .weather = {.farthest_site = 125ms}});
  std::set<Duration> seen;
  for (Address from = 0; from < world.size(); ++from) {
    for (Address to = 0; to < world.size(); ++to) {
      seen.insert(world.distance(from, to));
      ASSERT_EQ(world.distance(from, to), world.distance(to, from));
      ASSERT_EQ(world.distance(from, to) == 0us, world.site_of(from) == world.site_of(to));
    }
  }
  EXPECT_EQ(*seen.rbegin(), 125ms);
  EXPECT_GT(seen.size(), 400U);
}

TEST(Distances, ARequestOfTheStoreGoesToItsLeaderAndFromThereToAMajority) {
  World world({.hosts = 2, .writers = 1, .weather = {.coordinators_apart = {10ms, 30ms}}});
  world.start();
  EXPECT_EQ(world.store_trip(0, 0), 20ms);
  EXPECT_EQ(world.store_trip(2, 0), 80ms);
  world.cut_link(0, 1);
  EXPECT_EQ(world.store_trip(0, 0), 60ms);
}

TEST(Distances, NoRecordIsFreedSoonerThanTheyAllow) {
  World world({.hosts = 10,
               .sites = 5,
               .writers = 1,
               .weather = {.farthest_site = 50ms, .coordinators_apart = {10ms}}});
  const Measurement measured = measure(world, 2s);
  EXPECT_GT(measured.least_p50, 100ms);
  EXPECT_GE(std::ranges::min(world.retire_to_free), measured.least_p50);
}

}  // namespace
}  // namespace gracetree::sim
