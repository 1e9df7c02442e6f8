#pragma once

#include <span>

#include "classifier/index.hpp"
#include "classifier/stored_rule.hpp"

namespace gracetree::classifier {

inline constexpr std::size_t kBatch = 256;

// Finds the winning rule of each of up to kBatch packets.
void search_batch(const Index& index, std::span<const Packet> packets, const Rule** answers);

}  // namespace gracetree::classifier
