// How much of the heap the rules may take.
//
// Heaps can differ between hosts and over time, so a replica never judges by its own. Each change that could
// add bytes carries the room that its writer saw, and is judged by that wherever and whenever it is applied.
#pragma once

#include <algorithm>

#include "gracetree/classifier/table.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::classifier {

inline constexpr std::uint64_t kRoomUnit = 1 << 20;

// The rest of the heap is for old versions, the agent and partly used spans.
inline std::uint64_t room_for(const Domain& domain, const cluster::Config& config) {
  const std::uint64_t heap = std::min<std::uint64_t>(config.heap_bytes, domain.counters().heap_bytes);
  const std::uint64_t rest = std::min(config.retired_limit_bytes, heap / 4) + 3 * kRoomUnit + heap / 64;
  return (heap - std::min(heap, rest)) / kRoomUnit * kRoomUnit;
}

inline std::uint64_t footprint_of(const Totals& table) { return Table::footprint(table.rules, table.bytes); }

// What a load needs, since both tables exist at its switch. A small one fits even beside a full table.
inline std::uint64_t footprint_of_load(const Totals& live, const Totals& next) {
  return Table::footprint(live.rules + next.rules, live.bytes + next.bytes) - kRoomUnit;
}

}  // namespace gracetree::classifier
