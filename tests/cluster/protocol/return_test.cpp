// What the root reports of a host that returns from silence with a backlog.
#include <gmock/gmock.h>

#include "cluster/protocol/scenarios.hpp"

namespace gracetree::sim {
namespace {

using testing::ElementsAre;

/// The alerts once a host whose replica is so many times slower than the others has been back for `span`.
std::vector<std::string> alerts_after_return(double apply_slowness, Duration span) {
  World world({.hosts = 6,
               .writers = 1,
               .writers_near_root = true,
               .records_per_second = 50'000,
               .update_bytes = 14,
               .handler_share = 0,
               .record_cost = 500ns});
  world.start();
  world.run_for(1s);
  Machine& host = world.host(4);
  host.kill_agent();
  world.run_for(4s);
  host.apply_slowness = apply_slowness;
  host.start_agent();
  world.run_for(span);
  return alerts_of(world);
}

TEST(ProtocolReturn, AHostThatWorksOffWhatItMissedIsNotNamedSlow) {
  EXPECT_THAT(alerts_after_return(12, 5s), ElementsAre("silent-host host4"));
}

TEST(ProtocolReturn, AHostThatReturnsTooSlowToKeepUpIsNamedDespiteItsBacklog) {
  EXPECT_THAT(alerts_after_return(100, 3s), ElementsAre("silent-host host4", "slow-host host4"));
}

}  // namespace
}  // namespace gracetree::sim
