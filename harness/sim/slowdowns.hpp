// Hosts that share their machines with other tenants, and one after another lose much of their time.
#pragma once

#include <iosfwd>

#include "harness/sim/wait_meter.hpp"
#include "harness/sim/world.hpp"

namespace gracetree::sim {

struct Tenants {
  double usual_share = 0;    ///< Of every host's time.
  Duration usual_slice{};    ///< The mean length of one such loss.
  Duration victim_for = 3s;  ///< A victim loses 40 to 70% of this time,
  Duration victim_every{};   ///< and the next one follows after this. Zero is never.
  /// A victim's readers make up for lost time, so this many threads share what is left.
  double threads = 10;
};

struct Slowdowns {
  std::uint64_t accepted = 0;
  std::uint64_t refused = 0;
  Waits accept;   ///< From when a change was due until it was accepted,
  Waits spared;   ///< until every host but the recent victims had applied it,
  Waits healthy;  ///< and until a wait for the healthy hosts would have ended.
  std::size_t alerts = 0;
};

/// loaded_fleet() at 50,000 replacements a second, with `reclaim = "host"`.
Setup shared_fleet(std::uint32_t hosts);
/// The world has started. No victim is a writer.
Slowdowns run_slowdowns(World& world, const Tenants& tenants, Duration span);
std::ostream& operator<<(std::ostream& out, const Slowdowns& slowdowns);

}  // namespace gracetree::sim
