// Where a segment's pages lie, on a machine with several memory nodes.
//
// Every processor reads the heap, so its pages are interleaved. Otherwise they would all lie on the node of
// whoever loaded the table. A processor's own records, and the tree's nodes above it, lie on its core's node.
#include <sys/mman.h>
#include <unistd.h>

#include "host/segment/segment.hpp"

namespace gracetree::host {

// The kernel keeps the policies with the file. Setting one splits a mapping, which would undo
// stop_locking_early(), so they are set through a second mapping.
void Segment::place_on_nodes(const Shape& shape) const {
  const std::span<const unsigned> nodes = memory_nodes_of_cores();
  if (nodes.empty() || has_own_memory_policy()) return;
  void* const address = mremap(base_, 0, bytes_, MREMAP_MAYMOVE);
  if (address == MAP_FAILED) return;
  const Mapping second(address, Unmap{bytes_});
  const auto page = static_cast<std::size_t>(getpagesize());
  const auto pages_of = [&](auto records) {
    const std::size_t first = round_up(offset_of(records.data()), page);
    return std::span(static_cast<std::byte*>(address) + first,
                     round_up(offset_of(records.data()) + records.size_bytes(), page) - first);
  };
  // Each core has an equal share of the places, in topology order; see Roster::join().
  const auto divide = [&](auto records) {
    for (std::size_t first = 0, end = 0; first < nodes.size(); first = end) {
      while (end < nodes.size() && nodes[end] == nodes[first]) ++end;
      prefer_memory_node(pages_of(records.first(end * records.size() / nodes.size())
                                      .subspan(first * records.size() / nodes.size())),
                         nodes[first]);
    }
  };
  interleave_over_memory_nodes(pages_of(heap));
  divide(actors.first(shape.processors));
  divide(tracking.places.first(shape.processors));
  std::size_t level = 0;
  for (const std::uint32_t width : tree_widths(shape))
    divide(tracking.nodes.subspan(std::exchange(level, level + width), width));
}

}  // namespace gracetree::host
