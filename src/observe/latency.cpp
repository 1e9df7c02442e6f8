#include "observe/latency.hpp"

#include <numeric>

namespace gracetree::observe {

std::optional<std::chrono::nanoseconds> quantile(const LatencyBuckets& buckets, double fraction) {
  const auto total = static_cast<double>(std::accumulate(buckets.begin(), buckets.end(), std::uint64_t{0}));
  std::uint64_t below = 0;
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    below += buckets[bucket];
    if (below > 0 && static_cast<double>(below) >= fraction * total) return bucket_limit(bucket);
  }
  return std::nullopt;
}

LatencyBuckets difference(const LatencyBuckets& later, const LatencyBuckets& earlier) {
  LatencyBuckets between{};
  for (std::size_t bucket = 0; bucket < later.size(); ++bucket) {
    // A domain made anew under the same name counts from zero again.
    if (later[bucket] < earlier[bucket]) return later;
    between[bucket] = later[bucket] - earlier[bucket];
  }
  return between;
}

}  // namespace gracetree::observe
