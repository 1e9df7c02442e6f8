// What one fault or restart costs the hosts that it spares.
#pragma once

#include "harness/sim/wait_meter.hpp"
#include "harness/sim/world.hpp"

namespace gracetree::sim {

enum class Setback : std::uint8_t {
  kNone,
  kPauseLeaf,
  kPauseRelay,
  kPauseTopRelay,
  kPowerOffRelay,
  kCutOffRelay,
  kKillRelay,
  kStallRelaysReader,
  kPauseRelayAndBackup,
  kPauseTwoLeaves,
  kPowerOffRack,   ///< A fifth of the hosts: a leaf's parent, backups and top relay, and then the highest
                   ///< seats.
  kRestartInTurn,  ///< Each agent but the writers' stops cleanly, and starts again.
  kCount,
};

std::string_view name_of(Setback setback);
/// In one site.
Duration longest_healthy_wait(Setback setback);

struct SetbackTimes {
  Waits readers;  ///< Until every host without a fault has applied a change,
  Waits healthy;  ///< and until each writer's healthy wait ends.
  /// The share of the time in which the first host's wait left out a host without a fault.
  double wronged = 0;
  double frames_per_second = 0;  ///< Of each host, sent and received.
};

/// The world has started. The fault spares the writers, lasts for `span`, and is then repaired.
SetbackTimes run_setback(World& world, Setback setback, Duration span);
/// The same with victims of the caller's choice.
SetbackTimes run_setback(World& world, Setback setback, Duration span, std::vector<Machine*> victims);
/// Runs each setback, and checks the times that the manual gives.
void run_setbacks(World& world, std::ostream& out);

}  // namespace gracetree::sim
