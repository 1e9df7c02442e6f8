// Reads a domain's histogram of retire-to-free times.
#pragma once

#include <chrono>
#include <optional>

#include "gracetree/snapshot.hpp"

namespace gracetree::observe {

using LatencyBuckets = decltype(Counters::latency_buckets);

constexpr std::chrono::nanoseconds bucket_limit(std::size_t bucket) {
  return std::chrono::nanoseconds{std::int64_t{1} << bucket};
}

// The upper limit of the bucket that holds the quantile, so at most twice the true time. Empty with no
// samples.
std::optional<std::chrono::nanoseconds> quantile(const LatencyBuckets& buckets, double fraction);

// The samples taken between two readings.
LatencyBuckets difference(const LatencyBuckets& later, const LatencyBuckets& earlier);

}  // namespace gracetree::observe
