// The replica's place in the log. The table stores it with each change, so a successor knows what was done.
#pragma once

#include "gracetree/cluster_types.hpp"

namespace gracetree::classifier {

struct Mark {
  static constexpr std::uint16_t kWholeRecord = 0xFFFF;

  cluster::Position position{};
  std::uint16_t edits =
      kWholeRecord;  // of the record, that are behind; only a legacy record is made in parts

  std::uint64_t pack() const { return static_cast<std::uint64_t>(position) << 16 | edits; }
  static Mark unpack(std::uint64_t word) {
    return {cluster::Position{word >> 16}, static_cast<std::uint16_t>(word)};
  }
};

}  // namespace gracetree::classifier
