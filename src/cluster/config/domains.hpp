// What a member's domain holds.
#pragma once

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// What the agent's region for the handlers of rejected records takes from the spans that its others leave.
inline constexpr std::uint64_t kBarredHandlersBytes = 4 << 20;

/// Tells a domain that a program has only opened from one that holds its data.
inline bool is_blank(const Domain& domain) {
  const HeapUsage usage = domain.heap_usage();
  return usage.region_bytes == 0 && usage.block_bytes == 0;
}

}  // namespace gracetree::cluster
