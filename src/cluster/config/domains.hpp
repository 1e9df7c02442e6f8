// What a member's domain holds.
#pragma once

#include <sys/sysinfo.h>

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// What the agent's region for the handlers of rejected records takes from the spans that its others leave.
inline constexpr std::uint64_t kBarredHandlersBytes = 4 << 20;

/// A host's domain has up to this much beside its heap, for what its replica makes only to be faster. The log
/// cannot count that, and a stalled reader keeps it from being freed when records need the heap.
constexpr std::uint64_t most_cache_bytes(std::uint64_t heap_bytes) {
  return heap_bytes >= std::uint64_t{1} << 30 ? heap_bytes / 4 : 0;
}

/// A host's domain has this much more for what its readers count on each core. The log counts that as for a
/// host of up to 127 cores, since no verdict may depend on one host's.
inline std::uint64_t most_tally_bytes() {
  static const auto cores = static_cast<std::uint64_t>(get_nprocs_conf());
  return cores > 127 ? cores * (2 << 20) : 0;
}

/// Tells a domain that a program has only opened from one that holds its data.
inline bool is_blank(const Domain& domain) {
  const HeapUsage usage = domain.heap_usage();
  return usage.region_bytes == 0 && usage.block_bytes == 0;
}

}  // namespace gracetree::cluster
