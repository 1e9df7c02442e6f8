// Stored records are judged by these figures, so they must never change.
#include "classifier/cluster/replica/block_sizes.hpp"

#include <algorithm>

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kSpanBytes = 2 << 20;
static_assert(kSpanBytes == kExtentUnitBytes);

}  // namespace

std::uint32_t share_of_span(std::uint32_t bytes) {
  return kSpanBytes / (kSpanBytes / static_cast<std::uint32_t>(Domain::rounded_bytes(bytes)));
}

std::uint64_t bytes_when_built(const Totals& totals) {
  constexpr std::uint64_t kIndexBytes = 43, kFixedBytes = 64 << 10;
  return totals.bytes + totals.rules * kIndexBytes + kFixedBytes;
}

std::uint64_t bytes_held(std::span<const HeldSpans> held, cluster::Position reclaimed) {
  std::uint64_t spans = 0;
  for (const HeldSpans& each : held) spans += each.until > reclaimed ? each.spans : 0;
  return spans * kSpanBytes;
}

BlockSizes BlockSizes::of(const Totals& totals) {
  BlockSizes sizes;
  if (totals.rules == 0) return sizes;
  const auto mean = std::clamp<std::uint64_t>(totals.bytes / totals.rules, kMinRuleBytes, kMaxRuleBytes);
  sizes.add(static_cast<std::uint32_t>(Domain::rounded_bytes(mean)),
            static_cast<std::uint32_t>(totals.rules));
  return sizes.rebuilt();
}

BlockSizes::Size& BlockSizes::find(std::uint32_t bytes) {
  const auto found = std::ranges::lower_bound(sizes_, bytes, {}, &Size::bytes);
  return found != sizes_.end() && found->bytes == bytes ? *found : *sizes_.insert(found, {bytes});
}

void BlockSizes::add(std::uint32_t bytes, std::uint32_t rules) { find(bytes).rules += rules; }

void BlockSizes::end_change() {
  for (Size& size : sizes_) size.peak = std::max(size.peak, size.rules);
  std::erase_if(sizes_, [](const Size& size) { return size.peak == 0; });
}

BlockSizes BlockSizes::rebuilt() const {
  BlockSizes built(sizes_, 0);
  for (Size& size : built.sizes_) size.peak = 0;
  built.end_change();
  return built;
}

}  // namespace gracetree::classifier
