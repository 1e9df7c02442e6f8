// A histogram of durations that can live in shared memory or cross a network as its bytes.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

namespace gracetree::workload {

struct Percentiles {
  double p50 = 0;  // all in microseconds
  double p99 = 0;
  double p999 = 0;
  double max = 0;
  std::uint64_t count = 0;
};

// Nanoseconds up to 73 minutes, to within 1.6%; percentiles round up. All-zero bytes are an empty histogram.
class Histogram {
 public:
  static constexpr int kSubBits = 6;
  static constexpr int kValueBits = 42;
  static constexpr std::size_t kBuckets = std::size_t{kValueBits - kSubBits + 1} << kSubBits;

  // For a histogram that one thread writes.
  void record(std::int64_t nanoseconds, std::uint64_t times = 1) {
    const std::uint64_t value = clamp(nanoseconds);
    counts_[bucket_of(value)] += times;
    max_ = std::max(max_, value);
  }

  // For one that several threads or processes write.
  void record_shared(std::int64_t nanoseconds) {
    const std::uint64_t value = clamp(nanoseconds);
    const std::atomic_ref max(max_);
    for (auto seen = max.load(std::memory_order_relaxed); seen < value;) {
      if (max.compare_exchange_weak(seen, value, std::memory_order_relaxed)) break;
    }
    std::atomic_ref(counts_[bucket_of(value)]).fetch_add(1, std::memory_order_relaxed);
  }

  void merge(const Histogram& other);
  std::uint64_t count() const;
  Percentiles percentiles() const;

  // A short form for sending: the maximum, then each bucket that is in use and its count.
  std::vector<std::uint64_t> pack() const;
  static Histogram unpack(const std::vector<std::uint64_t>& packed);

 private:
  static std::uint64_t clamp(std::int64_t nanoseconds) {
    return std::clamp<std::int64_t>(nanoseconds, 0, (std::int64_t{1} << kValueBits) - 1);
  }
  static std::size_t bucket_of(std::uint64_t value) {
    const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kSubBits - 1);
    return (static_cast<std::size_t>(shift) << kSubBits) + (value >> shift);
  }
  std::uint64_t value_at(double fraction, std::uint64_t total) const;

  std::array<std::uint64_t, kBuckets> counts_{};
  std::uint64_t max_ = 0;
};

}  // namespace gracetree::workload
