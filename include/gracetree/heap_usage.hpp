// Where a domain's heap has gone.
#pragma once

#include <cstdint>

namespace gracetree {

// The figures are exact while nobody writes. What the last four leave of the capacity takes no memory.
struct HeapUsage {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t region_bytes = 0;
  std::uint64_t block_bytes = 0;  // as Census::bytes
  // Free, but in spans of 2 MiB that also hold blocks, so it serves only those blocks' size and structure.
  std::uint64_t fragmented_bytes = 0;
  // In empty spans, which serve any size. Most of it goes back to the system at up to 100 MB a second.
  std::uint64_t spare_bytes = 0;
};

}  // namespace gracetree
