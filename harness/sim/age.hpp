// Whether a simulated cluster is as good after many clients and restarts as it was when new.
#pragma once

#include <iosfwd>

#include "harness/sim/world.hpp"

namespace gracetree::sim {

struct Condition {
  Duration p99{};       ///< Retire-to-free.
  Duration takeover{};  ///< From the death of the root's agent until frees flow; the mean of several.
  std::uint64_t ledger_bytes = 0;  ///< The most that each machine held, and a new agent was sent.
  std::uint64_t store_bytes = 0;   ///< The most that the store held.
};

struct Ageing {
  Condition young, old;
  std::uint64_t clients = 0;
  std::uint64_t restarts = 0;
};

/// Each record comes from a client of its own, and the log is short.
Setup ageing_setup(std::uint32_t hosts);

/// Starts the cluster, and restarts agents, hosts and roots under load until that many clients have written.
/// Throws Violation if a record's fate is forgotten, or a measure has grown by more than a fifth.
Ageing run_ageing(World& world, std::uint64_t clients);

std::ostream& operator<<(std::ostream& out, const Ageing& ageing);

}  // namespace gracetree::sim
