// What the log accepts while frees are held fits in an empty heap. A member's own may be taken up by
// scattered rules and dropped compiled forms, whose spans come back only once frees flow. So until then a
// record that finds the heap full may use the overdraft.
#pragma once

#include "classifier/cluster/replica/room.hpp"
#include "host/os/memory_limits.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::classifier {

// As Heap::allow_overdraft().
inline std::uint64_t allow_overdraft(const Domain& domain, std::uint64_t bytes) {
  return host::Attachment::of(domain).tracker.heap.allow_overdraft(bytes);
}

inline bool has_overdraft(const Domain& domain) {
  const host::Tracker& tracker = host::Attachment::of(domain).tracker;
  return tracker.heap.capacity() < tracker.segment.heap.size();
}

inline void open_overdraft(const Domain& domain) { allow_overdraft(domain, host::MemoryLimits().room() / 2); }

// A small load counts on a quarter of the heap being at least the smallest table. A lesser heap always
// borrows that much. The pages of LastEdits, which take `for_pages`, are borrowed for good, so that they cost
// the rules none of their room.
inline std::uint64_t close_overdraft(const Domain& domain, std::uint64_t for_pages = 0) {
  const bool is_tiny = host::Attachment::of(domain).tracker.heap.capacity() / 4 < kSmallestTable;
  // Each of their two sizes may leave a span partly empty.
  const std::uint64_t spans = for_pages != 0 ? for_pages / kExtentUnitBytes + 2 : 0;
  return allow_overdraft(domain, spans * kExtentUnitBytes + (is_tiny ? kSmallestTable : 0));
}

}  // namespace gracetree::classifier
