#include "harness/runner/histogram.hpp"

#include <cmath>
#include <numeric>

namespace gracetree::workload {

void Histogram::merge(const Histogram& other) {
  for (std::size_t bucket = 0; bucket < kBuckets; ++bucket) counts_[bucket] += other.counts_[bucket];
  max_ = std::max(max_, other.max_);
}

std::uint64_t Histogram::count() const {
  return std::accumulate(counts_.begin(), counts_.end(), std::uint64_t{0});
}

std::vector<std::uint64_t> Histogram::pack() const {
  std::vector<std::uint64_t> packed = {max_};
  for (std::size_t bucket = 0; bucket < kBuckets; ++bucket) {
    if (counts_[bucket] != 0) packed.insert(packed.end(), {bucket, counts_[bucket]});
  }
  return packed;
}

Histogram Histogram::unpack(const std::vector<std::uint64_t>& packed) {
  Histogram histogram;
  histogram.max_ = packed.at(0);
  for (std::size_t i = 1; i < packed.size(); i += 2) histogram.counts_.at(packed[i]) = packed.at(i + 1);
  return histogram;
}

std::uint64_t Histogram::value_at(double fraction, std::uint64_t total) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(total)));
  std::uint64_t seen = 0;
  for (std::size_t bucket = 0; bucket < kBuckets; ++bucket) {
    seen += counts_[bucket];
    if (seen < rank) continue;
    const std::size_t shift = std::max<std::size_t>(bucket >> kSubBits, 1) - 1;
    const std::uint64_t top = ((bucket - (shift << kSubBits) + 1) << shift) - 1;
    return std::min(top, max_);
  }
  return max_;
}

Percentiles Histogram::percentiles() const {
  const std::uint64_t total = count();
  if (total == 0) return {};
  const auto microseconds = [](std::uint64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e3; };
  return {.p50 = microseconds(value_at(0.5, total)),
          .p99 = microseconds(value_at(0.99, total)),
          .p999 = microseconds(value_at(0.999, total)),
          .max = microseconds(max_),
          .count = total};
}

}  // namespace gracetree::workload
