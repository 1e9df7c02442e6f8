// What the sets take of the room that they share with the tables. Stored records are judged by these figures,
// so they must never change.
#pragma once

#include "classifier/sets/layout.hpp"

namespace gracetree::classifier::sets {

// A change may copy every block of a set before the old ones are free.
constexpr std::uint64_t room_of_set(std::uint64_t bytes) { return 2 * (bytes + sizeof(Ipv6Leaf)); }

// The first set also pays for the store, a partly used chunk of each size, and one more for the copies of
// small changes.
constexpr std::uint64_t footprint(const Root& root) {
  constexpr std::uint64_t kLeastSpans = 5;
  const std::uint64_t room = 2 * root.bytes + root.sets * room_of_set(0);
  return root.last_id == 0 ? 0 : (kLeastSpans + room / kExtentUnitBytes) * kExtentUnitBytes;
}

// Edges can name no more.
inline constexpr std::uint64_t kLargestFootprint = SetStore::kMostChunks * kExtentUnitBytes / 4 * 3;

}  // namespace gracetree::classifier::sets
