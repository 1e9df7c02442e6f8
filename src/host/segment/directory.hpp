// Names for regions, roots and kinds.
//
// A table fills in order, and one swap binds a name's hash together with its region's size. A region's
// place follows from the sizes before it, so every process works out the same one, and any of them can
// finish what a killed one began.
#pragma once

#include "host/heap/heap.hpp"
#include "host/recovery/roster.hpp"

namespace gracetree::host {

// With the domain's id, this names the region of a table's locks. A copy must not inherit their holders.
inline constexpr std::string_view kLocksRegion = "classifier.locks.";

class Directory {
 public:
  Directory(Segment& segment, Heap& heap) : segment_(segment), heap_(heap) {}

  // The call may take a place in the roster for a moment.
  std::span<std::byte> region(std::string_view name, std::size_t bytes, Roster& roster);
  std::span<std::byte> find_region(std::string_view name) const;
  // Hides a region from all who look for it later. It keeps its place.
  void forget_region(std::string_view name);
  // Gives the heap the spans of a region and of the forgotten ones just above it; see Heap::annex().
  void annex_region(std::string_view name);
  // For a copy with a new id, which nobody else has open. Clears the earlier id's region of locks, and binds
  // the new id's name to it, since the heap may have no room for another.
  void reuse_locks_region();
  // For an upgrade: places or drops each region that its maker left without room.
  void settle_old_regions() noexcept;
  // As Heap::commit_spans().
  bool commit_regions() const noexcept;
  Slot& root(std::string_view name);
  Kind kind(std::string_view name);
  std::string kind_name(Kind kind) const;

 private:
  Segment& segment_;
  Heap& heap_;
};

}  // namespace gracetree::host
