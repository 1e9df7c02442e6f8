// What a member's domain holds.
#pragma once

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// What the agent's region for the handlers of rejected records takes from the spans that its others leave.
inline constexpr std::uint64_t kBarredHandlersBytes = 4 << 20;

/// A host's domain has up to this much beside its heap, for what its replica makes only to be faster. The log
/// cannot count that, and a stalled reader keeps it from being freed when records need the heap.
constexpr std::uint64_t most_cache_bytes(std::uint64_t heap_bytes) {
  return heap_bytes >= std::uint64_t{1} << 30 ? heap_bytes / 4 : 0;
}

/// Tells a domain that a program has only opened from one that holds its data.
inline bool is_blank(const Domain& domain) {
  const HeapUsage usage = domain.heap_usage();
  return usage.region_bytes == 0 && usage.block_bytes == 0;
}

}  // namespace gracetree::cluster
