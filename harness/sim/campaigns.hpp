// Seeded runs of many faults. Each throws Violation at the first broken promise.
#pragma once

#include "harness/sim/world.hpp"

namespace gracetree::sim {

/// Tiny fanouts, caches, caps and logs, drawn from the seed, so that a short run meets every limit.
Setup cramped_setup(std::uint64_t seed, std::uint32_t hosts);
/// The same with three or five coordinators, far enough apart that their commits overlap.
Setup distant_setup(std::uint64_t seed, std::uint32_t hosts);

/// Overlapping faults of every kind on a bad network. Checks safety throughout, and recovery at the end.
void run_chaos(World& world, Duration span);

enum class Drill : std::uint8_t {
  kPauseHost,
  kKillAgent,
  kRebootHost,
  kDestroyHost,
  kPartition,
  kPartitionWithRoot,
  kMute,
  kDeafen,
  kCutAbove,  ///< A relay loses its ancestors and the coordinators, but not its children.
  kStallReader,
  kLeave,
  kKillRoot,
  kPauseRoot,
  kIsolateRoot,
  kWipeRoot,
  kCount,
};

std::string_view name_of(Drill drill);

struct DrillTimes {
  Duration named{};    ///< From the fault until its last victim was named.
  Duration flowing{};  ///< From the repair, or the root's loss, until a new record was freed.
};

/// One fault in a healthy cluster. Also checks the 2 s bounds, that exactly the victims are named, and that
/// everyone else keeps getting updates.
DrillTimes run_drill(World& world, Drill drill);

/// A host's fault, with the root lost shortly before it, during it, or shortly after its repair. Checks that
/// frees flow within 2 s of the later of the repair and that loss, and that the victims are named within 2 s
/// of the later of their fault and the takeover.
void run_double_drill(World& world, Drill of_host, Drill of_root);

}  // namespace gracetree::sim
