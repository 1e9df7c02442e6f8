#include "classifier/cluster/replica/kept_sizes.hpp"

#include <algorithm>

#include "classifier/index/search.hpp"
#include "classifier/threads.hpp"
#include "host/heap/size_classes.hpp"

namespace gracetree::classifier {
namespace {

constexpr unsigned kCopy = 1;
constexpr unsigned kProposed = 2;

// The sizes of all the blocks in the index, or nothing if it holds more than the `rules` that are live. The
// applier waits meanwhile, so this reads no block: a cache miss for each would take seconds in a large table.
std::optional<BlockSizes> sizes_in_index(const Table& table, std::uint64_t rules) {
  constexpr std::uint64_t kBucketsWorthAThread = 1 << 18;
  const Index index = table.index();
  const CoreList cores = housekeeping_cores(table.domain());
  const unsigned parts = threads_for(0, index.bucket_count / kBucketsWorthAThread, cores);
  std::vector<std::array<std::uint32_t, host::kSizeClasses>> counts(parts);
  in_parallel(parts, cores, [&](unsigned part) {
    const std::uint64_t end = std::uint64_t{index.bucket_count} * (part + 1) / parts;
    for (std::uint64_t bucket = std::uint64_t{index.bucket_count} * part / parts; bucket < end; ++bucket) {
      for (const Slot& slot : index.buckets[bucket].slots) {
        if (const Ref block = slot.load(); is_block(block))
          ++counts[part].at(host::class_of(table.domain().block_bytes(block)));
      }
    }
  });
  BlockSizes sizes;
  std::uint64_t blocks = 0;
  for (const auto& part : counts) {
    for (unsigned size = 0; size < host::kSizeClasses; ++size) {
      sizes.add(host::kClasses[size].bytes, part[size]);
      blocks += part[size];
    }
  }
  return blocks == rules ? std::optional(sizes.rebuilt()) : std::nullopt;
}

}  // namespace

const std::optional<BlockSizes>& KeptSizes::get() {
  if (known_) [[likely]]
    return sizes_;
  const unsigned state = stored_.state;
  const unsigned other = (state & kCopy) ^ 1;
  use((state & kProposed) != 0 && stored_.copies[other].revision == table_.revision() ? other
                                                                                      : state & kCopy);
  return sizes_;
}

void KeptSizes::use(unsigned copy) {
  const StoredSizes::Copy& stored = stored_.copies[copy];
  sizes_ = stored.counting
               ? std::optional(BlockSizes(std::span(stored.sizes).first(stored.count), stored.leeway))
               : std::nullopt;
  stored_.footprint.store(sizes_ ? sizes_->footprint() : 0, std::memory_order_relaxed);
  stored_.state.store(copy, std::memory_order_release);
  known_ = true;
}

// No section is needed: only this thread retires rules.
void KeptSizes::begin_counting() {
  if (get()) return;
  const Totals totals = table_.totals();
  if (totals.bytes == totals.rules * Domain::rounded_bytes(shared_.largest_block))
    return set(BlockSizes::of(totals));
  if (const auto sizes = sizes_in_index(table_, totals.rules)) return set(sizes);
  BlockSizes sizes;
  table_.for_each([&](const Rule& rule, Ref) { sizes.add(table_.bytes_of(rule)); });
  set(sizes.rebuilt());
}

// Release, here and in use(): keeps the copy and the table in program order, for a successor.
void KeptSizes::propose(const std::optional<BlockSizes>& next, std::uint64_t revision) {
  get();
  const unsigned state = stored_.state;
  StoredSizes::Copy& copy = stored_.copies[state ^ 1];
  copy.revision = revision;
  copy.leeway = next ? next->leeway() : 0;
  copy.counting = next.has_value();
  copy.count = next ? static_cast<std::uint32_t>(next->sizes().size()) : 0;
  if (next) std::ranges::copy(next->sizes(), copy.sizes.begin());
  stored_.state.store(state | kProposed, std::memory_order_release);
  known_ = false;
}

void KeptSizes::commit() { use((stored_.state & kCopy) ^ 1); }

void KeptSizes::set(const std::optional<BlockSizes>& next) {
  propose(next, table_.revision());
  commit();
}

}  // namespace gracetree::classifier
