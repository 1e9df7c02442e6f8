// Guards that another would stand in for, each met alone. planted_bugs.cmake removes them.
#include <gmock/gmock.h>

#include "cluster/protocol/scenarios.hpp"

namespace gracetree::sim {
namespace {

std::size_t logged_checkpoints(World& world) { return world.host(0).ledger().files().checkpoints().size(); }

TEST(ProtocolTrimming, ACheckpointThatOneCoordinatorHasIsNotLogged) {
  World world(with_small_log());
  world.machine(1).disk_full = world.machine(2).disk_full = true;
  world.start();
  world.run_for(15s);
  EXPECT_EQ(logged_checkpoints(world), 0U);
  world.machine(1).disk_full = false;
  EXPECT_TRUE(world.run_until([&] { return logged_checkpoints(world) > 0; }, 10s));
}

TEST(ProtocolTrimming, ALoggedCheckpointIsNotTrimmedToOnceItsOtherCopiesAreLost) {
  World world(with_small_log());
  world.start();
  world.host(5).pause();
  world.run_for(30s);
  ASSERT_GT(logged_checkpoints(world), 0U);
  const Machine* root = world.root();
  const Position trimmed = root->cluster_status().trimmed_through;
  for (const Address standby : world.setup.config.coordinators.all()) {
    if (standby == root->address()) continue;
    world.machine(standby).crash();
    world.machine(standby).disk_full = true;
    world.machine(standby).boot(Disk::kEmpty);
    world.run_for(3s);
  }
  world.host(5).resume();
  world.run_for(10s);
  EXPECT_EQ(world.root()->cluster_status().trimmed_through, trimmed);
  world.machine((root->address() + 1) % world.setup.config.coordinators.founders()).disk_full = false;
  EXPECT_TRUE(world.run_until([&] { return world.root()->cluster_status().trimmed_through > trimmed; }, 10s));
}

TEST(ProtocolSwitch, WaitsForASecondFlushOfAFileThatEveryCoordinatorHasBuilt) {
  World world(small());
  world.start();
  world.machine(1).loads().flush_stalls = world.machine(2).loads().flush_stalls = true;
  world.host(3).loads().begin();
  world.run_for(10s);
  EXPECT_EQ(world.oracle.switches(), 0U);
  world.machine(2).loads().flush_stalls = false;
  EXPECT_TRUE(world.run_until([&] { return world.oracle.switches() == 1; }, 1s));
}

}  // namespace
}  // namespace gracetree::sim
