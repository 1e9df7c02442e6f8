#pragma once

#include <span>

#include "classifier/index/index.hpp"
#include "gracetree/classifier/table.hpp"

namespace gracetree::classifier {

inline constexpr std::size_t kBatch = Table::kMaxBurst;

// Finds the winning rule of each of up to kBatch packets, among all that the index holds, visible or not.
// It searches `only` those tuples, or all if there are none.
void search_batch(const Index& index, std::span<const HashedTuple> only, std::span<const Packet> packets,
                  const Rule** answers);

}  // namespace gracetree::classifier
