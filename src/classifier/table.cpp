#include "classifier/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "classifier/placement.hpp"
#include "classifier/search.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kHeaderRegion = "classifier.header";
constexpr std::string_view kSieveRegion = "classifier.sieve";
constexpr std::string_view kBucketRegion = "classifier.buckets";

bool is_prime(std::uint64_t number) {
  for (std::uint64_t divisor = 2; divisor * divisor <= number; ++divisor) {
    if (number % divisor == 0) return false;
  }
  return true;
}

// A full table has 8 rules for every 3 buckets. Then fewer than 1 rule in 200 lies outside its first bucket.
std::uint32_t buckets_for(std::uint32_t capacity) {
  auto count = static_cast<std::uint32_t>(std::uint64_t{capacity} * 3 / 8 + 3);
  while (!is_prime(count)) ++count;
  return count;
}

std::uint64_t digest_of(const Rule& rule) {
  std::uint64_t digest = 0;
  for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, 4>>(rule))
    digest = mix(digest ^ word);
  return digest;
}

// Calls `visit(ref)` for each block that the index points to, having prefetched it.
template <typename Visit>
void for_each_block(const Index& index, Visit visit) {
  constexpr std::uint32_t kAhead = 8;
  for (std::uint32_t bucket = 0; bucket < index.bucket_count; ++bucket) {
    for (const Slot& slot : index.buckets[std::min(bucket + kAhead, index.bucket_count - 1)].slots) {
      __builtin_prefetch(index.rule(slot.load()));
    }
    for (const Slot& slot : index.buckets[bucket].slots) {
      if (const Ref ref = slot.load()) visit(ref);
    }
  }
}

}  // namespace

Table::Table(Domain domain, TableHeader& header) : domain_(std::move(domain)) {
  const std::uint64_t identity = header.identity.load();
  const std::uint64_t format = identity >> 56;
  const auto in_format = [identity](std::uint64_t other) { return other << 56 | identity << 8 >> 8; };
  if (format > TableHeader::kFormat) {
    throw Error(fmt::format("the rule table has format {}, and this release reads up to format {}", format,
                            TableHeader::kFormat));
  }
  capacity_ = static_cast<std::uint32_t>(identity);
  index_.header = &header;
  index_.bucket_count = buckets_for(capacity_);
  index_.buckets = reinterpret_cast<Bucket*>(domain_.region(kBucketRegion, index_bytes(capacity_)).data());
  index_.sieve = reinterpret_cast<Sieve*>(domain_.region(kSieveRegion, sizeof(Sieve)).data());
  index_.heap = domain_.base();
  index_.seed = static_cast<std::uint32_t>(mix(in_format(1)));
  if (format == TableHeader::kFormat) return;
  open_sieve(index_);
  header.identity.store(in_format(TableHeader::kFormat));
}

Table Table::create(const Domain& domain, std::uint32_t capacity) {
  if (capacity > kMaxCapacity) throw Error(fmt::format("a table holds at most {} rules", kMaxCapacity));
  auto& header = *reinterpret_cast<TableHeader*>(domain.region(kHeaderRegion, sizeof(TableHeader)).data());
  const std::uint64_t seed = std::random_device{}() & 0xFF'FFFF;
  std::uint64_t unset = 0;
  header.identity.compare_exchange_strong(unset, TableHeader::kFormat << 56 | seed << 32 | capacity);
  return {domain, header};
}

std::optional<Table> Table::open(const Domain& domain) {
  auto* header = reinterpret_cast<TableHeader*>(domain.find_region(kHeaderRegion).data());
  if (header == nullptr || header->identity.load() == 0) return std::nullopt;
  return Table(domain, *header);
}

std::uint64_t Table::index_bytes(std::uint32_t capacity) { return buckets_for(capacity) * sizeof(Bucket); }

const Rule* Table::find(const RuleKey& key) const noexcept {
  const auto place = locate(index_, key.canonical());
  return place ? index_.rule(place->held) : nullptr;
}

void Table::for_each(const std::function<void(const Rule&, Ref)>& visit) const {
  for_each_block(index_, [&](Ref block) {
    if (block.tag() != kHidden) visit(*index_.rule(block), block);
  });
}

TableSummary Table::summary() const {
  TableSummary summary;
  for_each_block(index_, [&](Ref block) {
    ++summary.blocks;
    if (block.tag() == kHidden) return;
    ++summary.rules;
    summary.digest += digest_of(*index_.rule(block));
  });
  for (const TupleEntry& entry : index_.header->tuples) summary.tuples += entry.bound() != kNoNumber ? 1 : 0;
  return summary;
}

}  // namespace gracetree::classifier
