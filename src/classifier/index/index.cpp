#include "classifier/index/index.hpp"

#include "gracetree/classifier/table.hpp"

namespace gracetree::classifier {
namespace {

std::uint32_t prime_from(std::uint64_t number) {
  for (std::uint64_t divisor = 2; divisor * divisor <= number; ++divisor) {
    if (number % divisor != 0) continue;
    ++number;
    divisor = 1;
  }
  return static_cast<std::uint32_t>(number);
}

constexpr std::uint64_t kMostStrides = (1 << 19) - 1;

std::uint64_t name_of(Probe home) { return (std::uint64_t{home.bucket} << 16 | home.fingerprint) << 19; }

}  // namespace

std::uint32_t Crowds::stuck_steps(Probe home) const {
  std::uint64_t strides = 0;
  for (const std::uint64_t entry : entries_) {
    if ((entry & ~kMostStrides) == name_of(home)) strides = std::max(strides, entry & kMostStrides);
  }
  return static_cast<std::uint32_t>(strides * kStride);
}

// Takes the crowd's own entry, or that of the smallest crowd if this one is larger. Any entry may be lost.
void Crowds::note(Probe home, std::uint32_t steps) {
  const std::uint64_t strides = std::min<std::uint64_t>(steps / kStride, kMostStrides);
  auto& entry = *std::ranges::min_element(entries_, {}, [&](std::uint64_t bits) {
    return std::pair((bits & ~kMostStrides) != name_of(home), bits & kMostStrides);
  });
  if ((entry & kMostStrides) < strides) entry = name_of(home) | strides;
}

// The index by number has 5.4 entries for each bucket, which is more than rebuild.cpp lets a bucket hold.
IndexShape IndexShape::for_rules(std::uint64_t rules, bool is_named) {
  constexpr std::uint64_t kSpareBuckets = 128, kFewestBuckets = 16;
  const std::uint64_t spare = is_named ? std::clamp(rules / 2, kFewestBuckets, kSpareBuckets) : kSpareBuckets;
  const std::uint64_t buckets = std::min<std::uint64_t>(rules, Table::kMaxCapacity) * 3 / 8 + spare;
  // A crowd that is worth an entry has over 600 rules, so these are several times as many entries as crowds.
  constexpr std::uint64_t kBucketsForCrowds = 1024;
  return {prime_from(buckets), prime_from(buckets * 9 / 20),
          static_cast<std::uint32_t>(buckets / kBucketsForCrowds)};
}

void IndexShape::format(std::byte* block, std::uint32_t seed) const {
  auto& header = *reinterpret_cast<IndexHeader*>(block);
  header.seed = seed;
  header.bucket_count = buckets;
  header.number_bucket_count = number_buckets;
  header.more_crowds = more_crowds;
  for (std::uint32_t tuple = 0; tuple < kMaxTuples; ++tuple) header.tuples[tuple].age_rank = tuple;
}

}  // namespace gracetree::classifier
