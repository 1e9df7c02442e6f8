#pragma once

#include <span>

#include "classifier/forest/prefix_sieve.hpp"
#include "classifier/index/index.hpp"
#include "gracetree/classifier/table.hpp"

namespace gracetree::classifier {

inline constexpr std::size_t kBatch = Table::kMaxBurst;
inline constexpr std::size_t kSiftedBatch = 64;

// Finds the winning rule of each of up to kBatch packets, among all that the index holds, visible or not.
// It searches `only` those tuples, or all if there are none. With a sieve, it takes up to kSiftedBatch.
void search_batch(const Index& index, std::span<const HashedTuple> only, PrefixSieve sieve,
                  std::span<const Packet> packets, const Rule** answers);

// As Packet::has_icmp_type() of each, with no branch.
bool any_has_icmp_type(std::span<const Packet> packets);

}  // namespace gracetree::classifier
