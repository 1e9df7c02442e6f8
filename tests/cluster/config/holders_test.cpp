// Which holders of the log let `down` remove a replica.
#include <gtest/gtest.h>

#include "cluster/local/spare_replicas.hpp"

namespace gracetree::cluster {
namespace {

TEST(Holders, CountWithNoFolderOnlyIfTheyRanOnAnotherMachine) {
  for (const std::size_t coordinators : {1U, 3U}) {
    Config config;
    config.state_directory = "/proc/self/missing";
    config.members.assign(coordinators, {.name = "coordinator", .role = Role::kCoordinator});
    Confirmation confirmed{.replicas = {0}, .batches = 1, .holders = {0}};
    confirmed.check_files(config);
    EXPECT_FALSE(confirmed.replicas.empty());
    confirmed.extents[0].emplace().batches = 1;
    confirmed.check_files(config);
    EXPECT_TRUE(confirmed.replicas.empty()) << coordinators << " coordinators";
  }
}

}  // namespace
}  // namespace gracetree::cluster
