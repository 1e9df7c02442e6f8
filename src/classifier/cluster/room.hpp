// How much of the heap the rules may take.
//
// Heaps can differ between hosts and over time, so a replica never judges by its own. Each change that could
// add bytes carries the room that its writer saw, and is judged by that wherever and whenever it is applied.
#pragma once

#include <algorithm>

#include "classifier/cluster/record.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::classifier {

inline constexpr std::uint64_t kRoomUnit = 1 << 20;
inline constexpr std::uint64_t kSmallestTable = 8 * kRoomUnit;

// The room, and what is set aside for old versions. The rest of the heap is for the agent.
inline Conditions room_for(const Domain& domain, const cluster::Config& config) {
  const std::uint64_t heap = std::min<std::uint64_t>(config.heap_bytes, domain.counters().heap_bytes);
  const std::uint64_t cap = std::min(config.retired_limit_bytes, heap / 4);
  const std::uint64_t rest = std::max(cap, std::min(kSmallestTable, heap / 4)) + 3 * kRoomUnit + heap / 64;
  return {.room = (heap - std::min(heap, rest)) / kRoomUnit * kRoomUnit,
          .spare = (cap + kRoomUnit - 1) / kRoomUnit * kRoomUnit};
}

// What a load needs, from the two footprints, since both tables exist at its switch. The smallest fits in
// what is set aside, and so even beside a full table.
inline std::uint64_t needed_for_load(std::uint64_t live, std::uint64_t next) {
  return std::max(live, kSmallestTable) + std::max(next, kSmallestTable) - kSmallestTable;
}

inline bool has_room_for_load(std::uint64_t room, std::uint64_t live, std::uint64_t next) {
  return needed_for_load(live, next) <= std::max(room, live);
}

// See BlockSizes::leeway(). It is of the room that the two tables leave.
inline std::uint64_t leeway_after_load(const Conditions& load, std::uint64_t live, std::uint64_t next) {
  return std::min(load.spare.value_or(0) / 2, load.room - std::min(load.room, needed_for_load(live, next)));
}

// Records of format 3 are judged by these two, which count only the rules' own bytes.
inline std::uint64_t footprint_of(const Totals& table) { return Table::footprint(table.rules, table.bytes); }

inline std::uint64_t footprint_of_load(const Totals& live, const Totals& next) {
  return Table::footprint(live.rules + next.rules, live.bytes + next.bytes) - kRoomUnit;
}

}  // namespace gracetree::classifier
