#include "classifier/cluster/replica/span_rule.hpp"

#include <algorithm>

namespace gracetree::classifier::span_rule {
namespace {

constexpr std::uint32_t kSpanBytes = 2 << 20;

// For each rule, of the index and of the one that it grows into.
constexpr std::uint64_t kIndexBytes = 43;
constexpr std::uint64_t kNextIndexBytes = 53;
constexpr std::uint64_t kEmptyIndexBytes = 64 << 10;

std::uint64_t divide_up(std::uint64_t amount, std::uint64_t unit) { return (amount + unit - 1) / unit; }

std::uint32_t spans_of(const BlockSizes::Size& size) {
  return std::min(static_cast<std::uint32_t>(divide_up(size.peak, kSpanBytes / size.bytes)), size.rules);
}

std::uint32_t spans_in(const BlockSizes& table, std::uint32_t block_bytes) {
  const std::span<const BlockSizes::Size> sizes = table.sizes();
  const auto size = std::ranges::lower_bound(sizes, block_bytes, {}, &BlockSizes::Size::bytes);
  return size != sizes.end() && size->bytes == block_bytes ? spans_of(*size) : 0;
}

}  // namespace

// An index shrinks only by further edits, so it counts for the peaks even when their rules have gone.
std::uint64_t footprint(const BlockSizes& sizes) {
  std::uint64_t spans = 1;  // the root's
  std::uint64_t indexed = 0;
  for (const BlockSizes::Size& size : sizes.sizes()) {
    spans += spans_of(size);
    indexed += size.peak;
  }
  for (const std::uint64_t bytes : {kIndexBytes, kNextIndexBytes})
    spans += divide_up(kEmptyIndexBytes + indexed * bytes, kSpanBytes);
  return spans * kSpanBytes + footprint_of_counters(sizes.notes.counters);
}

std::uint64_t footprint_of_counters(std::uint32_t counters) {
  constexpr std::uint32_t kHomePages = 6, kCountersForPage = 1024;
  return counters == 0
             ? 0
             : (1 + std::min(counters, kHomePages) + divide_up(counters, kCountersForPage)) * kSpanBytes;
}

// A change's old versions are freed only after it, so all its new blocks must also fit beside them.
bool fits(const Conditions& share, const Change& change) {
  if (!share.retired_reserve || !change.before || !change.after || !change.with_old) {
    const auto footprint_of = [](const Totals& table) { return Table::footprint(table.rules, table.bytes); };
    return footprint_of(change.totals_after) <= std::max(share.room, footprint_of(change.totals_before));
  }
  // A table of an earlier release may be past the room already.
  const std::uint64_t before = footprint(*change.before);
  return footprint(*change.after) <= std::max(share.room, before) &&
         footprint(*change.with_old) <= std::max(share.room + *share.retired_reserve, before);
}

// New blocks go to the held spans of their size, so those count only beyond the size's live ones.
void hold_spans(const BlockSizes& before, const BlockSizes& with_old, BlockSizes& after,
                const cluster::Record& record) {
  std::vector<HeldSpans>& held = after.held;
  std::erase_if(held, [&](const HeldSpans& each) { return each.until <= record.reclaimed; });
  for (const BlockSizes::Size& used : with_old.sizes()) {
    const std::uint32_t had = spans_in(before, used.bytes), has = spans_in(after, used.bytes);
    const std::uint32_t touched = std::max(had, std::min(used.rules, 1U));
    HeldSpans own{.block_bytes = used.bytes};
    if (const auto old = std::ranges::find(held, used.bytes, &HeldSpans::block_bytes); old != held.end()) {
      own = *old;
      held.erase(old);
    }
    own.spans = std::max({had + own.spans, touched, has}) - has;
    if (touched > has) own.until = record.position;
    if (own.spans != 0) held.push_back(own);
  }
}

// Ordinary changes leave some room for emergencies. A load does not, and may even pass the room, so an
// emergency can borrow from the unused cap. With nothing held, fits() has seen to the rest.
bool fits_beside_held(const Conditions& conditions, std::uint64_t used, std::uint64_t held,
                      std::uint64_t more) {
  if (conditions.held_rule == HeldRule::kIgnored || more == 0 || held == 0) return true;
  const std::uint64_t most =
      conditions.held_rule == HeldRule::kOrdinary
          ? conditions.room - std::min(conditions.room / 16, held)
          : conditions.room + std::min(conditions.retired_reserve.value_or(0) / 2, 2 * kSmallestTable);
  return used + held + more <= most;
}

std::uint64_t needed_for_load(std::uint64_t live, std::uint64_t next) {
  return std::max(live, kSmallestTable) + std::max(next, kSmallestTable) - kSmallestTable;
}

std::uint64_t footprint_of_load(const Totals& live, const Totals& next) {
  return Table::footprint(live.rules + next.rules, live.bytes + next.bytes) - (1 << 20);
}

}  // namespace gracetree::classifier::span_rule
