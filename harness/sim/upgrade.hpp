// A rolling upgrade, in which members also go back, and the operator keeps trying to finish it.
#pragma once

#include "harness/sim/world.hpp"

namespace gracetree::sim {

/// A cluster whose log an earlier release began.
Setup upgrade_setup(std::uint64_t seed, std::uint32_t hosts);

/// Runs until the feature level has risen. Every machine runs today's code, and the campaign only notes which
/// release each agent stands for. Throws Violation if:
/// - the level rises while the log's latest session of a host is of the earlier release;
/// - the level falls, changes with no entry, or differs between a load's Stage and its Switch;
/// - the level does not rise once every member is upgraded and the faults have ended.
void run_upgrade(World& world, Duration span);

}  // namespace gracetree::sim
