// Tells a domain that a program has only opened from one that holds its data.
#pragma once

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

inline bool is_blank(const Domain& domain) {
  const HeapUsage usage = domain.heap_usage();
  return usage.region_bytes == 0 && usage.block_bytes == 0;
}

}  // namespace gracetree::cluster
