// Stored records are judged by these figures, so they must never change.
#include "classifier/cluster/replica/block_sizes.hpp"

#include <algorithm>

#include "classifier/counters/keeper.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kSpanBytes = 2 << 20;
static_assert(kSpanBytes == kExtentUnitBytes);

// For each rule, of the index and of the one that it grows into.
constexpr std::uint64_t kIndexBytes = 43;
constexpr std::uint64_t kNextIndexBytes = 53;
constexpr std::uint64_t kEmptyIndexBytes = 64 << 10;

std::uint64_t divide_up(std::uint64_t amount, std::uint64_t unit) { return (amount + unit - 1) / unit; }

}  // namespace

std::uint32_t share_of_span(std::uint32_t bytes) {
  return kSpanBytes / (kSpanBytes / static_cast<std::uint32_t>(Domain::rounded_bytes(bytes)));
}

std::uint64_t bytes_when_built(const Totals& totals) {
  return totals.bytes + totals.rules * kIndexBytes + kSpanBytes;
}

std::uint64_t footprint_of_counters(std::uint32_t counters) {
  static_assert(CounterSet::kHomePages == 6 && kCountersForPage == 1024);
  const std::uint64_t home_pages = std::min(counters, CounterSet::kHomePages);  // One counter keeps a page.
  return counters == 0 ? 0 : (1 + home_pages + divide_up(counters, kCountersForPage)) * kSpanBytes;
}

std::uint64_t bytes_held(std::span<const HeldSpans> held, cluster::Position reclaimed) {
  std::uint64_t spans = 0;
  for (const HeldSpans& each : held) spans += each.until > reclaimed ? each.spans : 0;
  return spans * kSpanBytes;
}

std::uint32_t BlockSizes::Size::spans() const {
  return std::min(static_cast<std::uint32_t>(divide_up(peak, kSpanBytes / bytes)), rules);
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

// New blocks go to the held spans of their size, so those count only beyond the size's live ones.
void BlockSizes::hold_spans(const BlockSizes& before, const BlockSizes& with_old, cluster::Position position,
                            cluster::Position reclaimed) {
  std::erase_if(held, [&](const HeldSpans& each) { return each.until <= reclaimed; });
  for (const Size& used : with_old.sizes_) {
    const auto spans_in = [&](const BlockSizes& table) {
      const auto size = std::ranges::lower_bound(table.sizes_, used.bytes, {}, &Size::bytes);
      return size != table.sizes_.end() && size->bytes == used.bytes ? size->spans() : 0;
    };
    const std::uint32_t had = spans_in(before), has = spans_in(*this);
    const std::uint32_t touched = std::max(had, std::min(used.rules, 1U));
    HeldSpans own{.block_bytes = used.bytes};
    if (const auto old = std::ranges::find(held, used.bytes, &HeldSpans::block_bytes); old != held.end()) {
      own = *old;
      held.erase(old);
    }
    own.spans = std::max({had + own.spans, touched, has}) - has;
    if (touched > has) own.until = position;
    if (own.spans != 0) held.push_back(own);
  }
}

BlockSizes BlockSizes::rebuilt() const {
  BlockSizes built(sizes_, 0);
  for (Size& size : built.sizes_) size.peak = 0;
  built.end_change();
  return built;
}

// An index shrinks only by further edits, so it counts for the peaks even when their rules have gone.
std::uint64_t BlockSizes::footprint() const {
  std::uint64_t spans = 1;  // the root's
  std::uint64_t indexed = 0;
  for (const Size& size : sizes_) {
    spans += size.spans();
    indexed += size.peak;
  }
  for (const std::uint64_t bytes : {kIndexBytes, kNextIndexBytes})
    spans += divide_up(kEmptyIndexBytes + indexed * bytes, kSpanBytes);
  return spans * kSpanBytes + footprint_of_counters(notes.counters);
}

}  // namespace gracetree::classifier
