// One rule's share of TableSummary::digest.
#pragma once

#include "classifier/index/number_index.hpp"
#include "gracetree/classifier/details.hpp"

namespace gracetree::classifier {

inline std::uint64_t digest_of(const Rule& rule, const PackedDetails* details) {
  std::uint64_t digest = mix(hash_of(rule.key) ^ rule.action ^ std::uint64_t{rule.version} << 32);
  if (details == nullptr) return digest;
  for (const std::uint8_t byte : std::span(reinterpret_cast<const std::uint8_t*>(details), details->size()))
    digest = mix(digest + byte);
  return digest;
}

}  // namespace gracetree::classifier
