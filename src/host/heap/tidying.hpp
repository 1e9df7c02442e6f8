// Empties the spans that structures' blocks are scattered over.
//
// A span holds blocks of one size, and one block keeps it from all other sizes. So the sparsest spans are
// closed to new blocks, as many as the holes of the rest can make up for. The structures' writers then copy
// their blocks out of closed spans, in the usual way, and each such span is reused once it is empty.
//
// Closing only steers allocators. A kill leaves closed spans, which the next plan takes over.
#pragma once

#include <map>
#include <set>

#include "host/segment/tracker.hpp"

namespace gracetree::host {

class Tidying {
 public:
  // kRun also closes the highest spans, so that the empty ones come to lie together, as an extent needs them.
  enum class Aim : std::uint8_t { kFewestSpans, kRun };

  // The bytes of the regions and of the spans that are not empty.
  static std::uint64_t occupied_bytes(const Heap& heap);

  // Closes shared spans, and those of the structures. Only one thread in a domain may do that at a time.
  Tidying(Tracker& tracker, std::span<const Structure> structures, Aim aim);

  // Whether the structure had a block in a span that was closed.
  bool concerns(Structure structure) const { return owners_.contains(Structures::pool_of(structure)); }
  bool is_closed(Ref block) const;
  // Comes before the structure's blocks are copied, while the caller keeps it from being swept.
  void prepare(Structure structure) const;

 private:
  struct Candidate {
    std::uint32_t span;
    std::uint32_t blocks;  // that are not free
  };
  using Group = std::pair<Pool, unsigned>;  // with a size class

  void choose(Group group, std::vector<Candidate>& spans, std::uint64_t arriving);
  void set_closed(std::uint32_t span, Group group, bool closes);

  Tracker& tracker_;
  Heap& heap_;
  std::uint32_t line_ = UINT32_MAX;                    // the spans from here up are closed in any case
  std::array<std::uint64_t, kSizeClasses> leaving_{};  // blocks that go from own spans to shared ones
  std::set<Group> shrunk_;                             // those blocks' groups
  std::set<Pool> owners_;
};

}  // namespace gracetree::host
