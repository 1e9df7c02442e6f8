// The replica's place in the log. The table stores it with each change, so a successor knows what was done.
#pragma once

#include "classifier/write/stamp.hpp"
#include "gracetree/cluster_types.hpp"

namespace gracetree::classifier {

struct AppliedPosition {
  cluster::Position position{};
  // For a legacy record, which is made in parts: how many of its edits are behind. Otherwise 0.
  std::uint16_t edits = 0;

  // Positions take up to 63 bits, since they jump to keep handlers' tickets unique. Legacy ones never jumped.
  std::uint64_t pack() const {
    const auto place = static_cast<std::uint64_t>(position);
    return edits == 0 ? place : kInParts | place << 16 | edits;
  }
  static AppliedPosition unpack(std::uint64_t word) {
    if ((word & kInParts) == 0) return {cluster::Position{word}};
    return {cluster::Position{(word ^ kInParts) >> 16}, static_cast<std::uint16_t>(word)};
  }

  static constexpr std::uint64_t kInParts = std::uint64_t{1} << 63;
};

// An unconfirmed record is never repeated, so the mark can be its gate, which a restore may open.
inline Stamp stamp_at(cluster::Position position, cluster::Position gate) {
  return {static_cast<std::uint64_t>(position), static_cast<std::uint64_t>(gate),
          AppliedPosition{gate}.pack()};
}

}  // namespace gracetree::classifier
