// Load that rises past a simulated cluster's capacity and falls back.
#pragma once

#include <iosfwd>

#include "harness/sim/world.hpp"

namespace gracetree::sim {

/// The machines of the published measurements: one core each, shared with readers, at speeds that differ by a
/// factor of two. Frames, bytes, commits and applying all take their time, and each record is a replacement.
Setup loaded_fleet(std::uint32_t hosts);

/// What happened during one stretch of steady offered load.
struct Step {
  double offered_per_second = 0;
  double accepted_per_second = 0;
  double least_share = 0;  ///< The least served writer's part of an equal share.
  std::uint64_t refused = 0;
  Duration p50{};  ///< Retire-to-free, of the records that were freed in the stretch.
  Duration p99{};
  Duration slowest_answer{};       ///< From a record's offer to its acceptance or refusal.
  double root_bytes_per_byte = 0;  ///< Received by the root, for each byte that the log grew.
  double batches_per_second = 0;
  std::uint64_t epoch = 0;  ///< At the end; 0 without a root.
  std::size_t alerts = 0;
};

/// The cluster must have been started.
Step run_step(World& world, double records_per_second, Duration span);

struct Growth {
  Step before, during, after;
};

/// The last hosts of a started world leave, and then come as new machines within 2 s. Each step lasts `span`.
Growth run_growth(World& world, std::uint32_t newcomers, Duration span);
std::ostream& operator<<(std::ostream& out, const Step& step);

}  // namespace gracetree::sim
