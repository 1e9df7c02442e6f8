// The relays that lead into distant sites fail together.
#include <gmock/gmock.h>

#include "cluster/protocol/backup_cost.hpp"
#include "cluster/protocol/scenarios.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "harness/sim/measure.hpp"
#include "harness/sim/setbacks.hpp"

namespace gracetree::sim {
namespace {

using testing::Contains;
using testing::Not;

/// Each site has a writer.
Setup five_sites() {
  Setup setup = modelled_fleet(60);
  setup.sites = setup.writers = 5;
  setup.update_bytes = 40;
  setup.weather.farthest_site = 125ms;
  setup.weather.handshakes = true;
  setup.config.adopt({{"fanout", 0}});
  return setup;
}

/// The site's last member takes the host's seat, and the host takes the last.
void reseat(World& world, Machine& host) {
  host.leave();
  ASSERT_TRUE(world.run_until([&] { return host.state() == HostState::kLeft; }, 10s));
  host.rejoin();
  ASSERT_TRUE(world.run_until([&] { return world.all_joined(); }, 30s));
}

/// Each writer takes its site's last seat but one. It then neither fails nor is a spare gateway, whose link
/// to the root it would keep open. The links that were made at the start close.
void settle(World& world) {
  world.start();
  for (std::uint32_t index = 0; index < world.setup.writers; ++index) {
    reseat(world, world.host(index));
    const Ledger& ledger = world.host(index).ledger();
    const auto seats = ledger.seating().seats_of(ledger.find(world.host(index).incarnation())->identity.site);
    reseat(world, world.machine(ledger.in_slot(seats[seats.size() - 2]).identity.address));
  }
  world.run_for(kSeatingTime + 11s);
}

/// The first seats of every site, or of one.
std::vector<Machine*> top_of_sites(World& world, std::size_t seats, std::string_view name = {}) {
  const Ledger& ledger = world.host(0).ledger();
  std::vector<Machine*> hosts;
  for (const Seating::Site& site : ledger.seating().sites()) {
    if (!name.empty() && site.name != name) continue;
    for (const MemberBit slot : std::span(site.seats).first(seats))
      hosts.push_back(&world.machine(ledger.in_slot(slot).identity.address));
  }
  return hosts;
}

std::vector<std::optional<Address>> parents_of(World& world) {
  std::vector<std::optional<Address>> parents;
  for (std::uint32_t index = 0; index < world.setup.hosts; ++index)
    parents.push_back(world.host(index).running() ? world.host(index).host_status().parent : std::nullopt);
  return parents;
}

void expect_hidden(World& world, Setback setback, const std::vector<Machine*>& victims,
                   Duration longest_wait = 1s) {
  const auto parents = parents_of(world);
  const SetbackTimes times = run_setback(world, setback, 3s, victims);
  EXPECT_LT(times.readers.longest, 1s);
  EXPECT_LT(times.healthy.longest, longest_wait);
  for (const TimedAlert& each : world.alerts) {
    EXPECT_NE(std::ranges::count(victims, each.alert.host, &Machine::name), 0)
        << each.alert.kind << ' ' << each.alert.host;
  }
  EXPECT_TRUE(world.run_until([&] { return world.all_joined() && parents_of(world) == parents; }, 30s));
  world.drain(30s);
}

class ProtocolSpareGatewaysOfOneSite : public testing::TestWithParam<int> {};

TEST_P(ProtocolSpareGatewaysOfOneSite, KeepEveryWaitUnderASecondWhenBothGatewaysPause) {
  World world(five_sites());
  settle(world);
  const std::string site = world.host(0).ledger().seating().sites().at(GetParam()).name;
  expect_hidden(world, Setback::kPauseRelay, top_of_sites(world, 2, site));
}

INSTANTIATE_TEST_SUITE_P(Sites, ProtocolSpareGatewaysOfOneSite, testing::Values(0, 3, 4));

// Most hosts are late at once, so the healthy wait gives the failed ones half as long again.
TEST(ProtocolSpareGateways, KeepEveryWaitNearASecondWhenTheTopQuarterOfEverySitePauses) {
  World world(five_sites());
  settle(world);
  expect_hidden(world, Setback::kPauseRelay, top_of_sites(world, 3), 1100ms);
}

TEST(ProtocolSpareGateways, KeepEveryWaitUnderASecondWhenEveryGatewayIsKilled) {
  World world(five_sites());
  settle(world);
  expect_hidden(world, Setback::kKillRelay, top_of_sites(world, 2));
}

TEST(ProtocolSpareGateways, TakeOverInAnIdleClusterAndStayUnderTheRootWhileTheyAreNeeded) {
  sim::Setup setup = five_sites();
  // With four levels, a spare gateway could take a caller's child for its parent.
  setup.hosts = 80;
  setup.config = {.fanout = 2};
  World world(setup);
  settle(world);
  world.writing = false;
  world.run_for(2s);
  for (Machine* gateway : top_of_sites(world, 2)) gateway->pause();
  const auto all_reach_the_root = [&] {
    const auto parents = parents_of(world);
    for (std::uint32_t index = 0; index < parents.size(); ++index) {
      std::optional<Address> above = parents[index];
      for (int hops = 0; hops < 8 && above && !world.machine(*above).is_coordinator(); ++hops)
        above = parents[*above - world.host(0).address()];
      if (world.host(index).running() && !(above && world.machine(*above).is_coordinator())) return false;
    }
    return true;
  };
  world.run_for(500ms);
  for (const Time end = world.now() + 5s; world.now() < end; world.run_for(1ms))
    ASSERT_TRUE(all_reach_the_root());
}

TEST(ProtocolSpareGateways, KeepTheirCallersWhenAGatewayResumesAndAnswersOldRequests) {
  World world(five_sites());
  settle(world);
  const std::vector<Machine*> gateways = top_of_sites(world, 2);
  world.writing = false;
  world.run_for(1s);
  for (Machine* gateway : gateways) gateway->pause();
  world.run_for(1s);
  world.writing = true;
  world.run_for(2s);
  for (Machine* gateway : gateways) gateway->resume();
  world.run_for(20ms);
  auto parents = parents_of(world);
  for (const Machine* gateway : gateways) parents.at(gateway->address() - world.host(0).address()).reset();
  for (const Machine* gateway : gateways) EXPECT_THAT(parents, Not(Contains(gateway->address())));
}

TEST(ProtocolSpareGateways, GoOnUnderANewRoot) {
  World world(five_sites());
  settle(world);
  const std::vector<Machine*> gateways = top_of_sites(world, 2);
  for (Machine* gateway : gateways) gateway->pause();
  world.run_for(3s);
  Machine& root = *world.root();
  root.kill_agent();
  world.run_for(3s);
  EXPECT_LT(run_setback(world, Setback::kPauseRelay, 1s, gateways).readers.p50, 300ms);
  root.start_agent();
  world.drain(30s);
}

TEST(ProtocolSpareGateways, AreNotCalledWhileOneGatewayOfEachSiteIsLeft) {
  World world(five_sites());
  settle(world);
  world.drops = [](const Frame& frame) {
    const Message message = from_frame(frame);
    EXPECT_FALSE(std::holds_alternative<Attach>(message) && std::get<Attach>(message).insist);
    return false;
  };
  run_setback(world, Setback::kPauseRelay, 2s, top_of_sites(world, 1));
}

TEST(ProtocolSpareGateways, CostAtMostAFifthMoreMessagesTogetherWithTheBackups) {
  World world(five_sites());
  settle(world);
  expect_cheap_and_calm_backups(world, {800, 10, 0}, 6s);
}

}  // namespace
}  // namespace gracetree::sim
