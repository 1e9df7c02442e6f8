// A day of a large fleet, pressed into a short run: hosts that are away, failures, reboots and bursts of
// changes.
#pragma once

#include "harness/sim/wait_meter.hpp"
#include "harness/sim/world.hpp"

namespace gracetree::sim {

/// One-core machines in 30 sites up to 250 ms apart, with distant coordinators, that reclaim by host.
Setup distant_fleet(std::uint32_t hosts);

struct FleetDay {
  Duration joined{};
  unsigned away = 0, failures = 0, reboots = 0;
  std::uint64_t accepted = 0, refused = 0;
  Waits readers;  ///< Until every host without a fault has applied a change,
  Waits healthy;  ///< and until a healthy wait for it would end on every writer's host.
  /// The share of the time in which such a wait left out a host without a fault.
  double wronged = 0;
  std::size_t false_alerts = 0;  ///< About hosts that never had a fault.
  Duration slowest_return{};     ///< From the end of a fault until its host was level again.
};

/// Starts the world. A hundredth of the hosts are away throughout. For each 10,000, 75 fail and 350 reboot
/// during `span`, and gateways have more than their share of the failures. For one second in ten, the rate is
/// tenfold.
FleetDay run_fleet_day(World& world, Duration span);
/// Throws a Violation if it misses a target.
void check(const FleetDay& day);

std::ostream& operator<<(std::ostream& out, const FleetDay& day);

}  // namespace gracetree::sim
