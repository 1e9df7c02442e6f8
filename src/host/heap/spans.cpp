// Where the heap's spans come from, and how they change format. heap.hpp has the argument for safety.
#include <algorithm>
#include <utility>

#include "host/heap/heap.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint32_t kNearbySpans = 256;  // looked at for an empty one before the heap grows

// Joins the range to the last one, if they meet.
void add_range(std::vector<std::span<std::byte>>& ranges, std::span<std::byte> range) {
  if (ranges.empty() || std::to_address(ranges.back().end()) != range.data()) return ranges.push_back(range);
  ranges.back() = {ranges.back().data(), ranges.back().size() + range.size()};
}

}  // namespace

SpanRun Heap::withheld(Frontier frontier, bool takes_slack) const noexcept {
  const std::uint32_t end = spans_beside(frontier.region_units);
  return {takes_slack ? end : end - slack_spans_, end};
}

bool Heap::is_withheld(std::uint32_t span, const Request& request) const noexcept {
  const SpanRun run = withheld(frontier(), request.takes_slack);
  return span >= run.first && span < run.end;
}

// Finds the request more room, trying the cheap ways first.
Status Heap::supply(Request& request) noexcept {
  if (take_spare(request) || reclaim(request, Reach::nearby)) return Status::ok;
  const Status status = grow(request);
  if (status == Status::ok || reclaim(request, Reach::all_hinted)) return Status::ok;
  if (status == Status::heap_full && allows_slack_ && !std::exchange(request.takes_slack, true))
    return supply(request);
  // Kills and races lose hints. Searching without them is slow on a large heap, so there it is rationed.
  const Instant start = now();
  if (start >= request.allocator.next_search) {
    if (restore_hints(request.format) || reclaim(request, Reach::all)) return Status::ok;
    const Duration spent = now() - start;
    if (spent > 5ms) request.allocator.next_search = start + 10 * spent;
  }
  if (!request.unbacked && status != Status::memory_full) return status;
  return give_up_reserve(request) ? Status::ok : Status::memory_full;
}

// Small blocks need more of the side table than reserve() commits, and the reserve itself may have the room
// for that. So this gives back the memory of the highest reserved span. Only a span below the frontier can be
// held for that, so the frontier first passes them all.
bool Heap::give_up_reserve(Request& request) noexcept {
  Word& reserved = segment_.holdings.header->reserved_spans;
  for (std::uint64_t end = 0; (end = reserved.load()) != 0;) {
    const Frontier before = frontier();
    const std::uint32_t top = std::min(static_cast<std::uint32_t>(end), spans_beside(before.region_units));
    if (top > before.spans && !move_frontier(before, {top, before.region_units})) continue;
    for (std::uint32_t span = before.spans; span < top; ++span) hint_span(span);
    const bool unused = top != 0 && !format(top - 1).cut_up() && empty(top - 1, format(top - 1));
    if (swap_if(reserved, end, unused ? top - 1 : 0) && unused &&
        hollow(top - 1, request.allocator.actor, request.record))
      return true;
  }
  return false;
}

// The lowest first, which is the order in which reserve() commits them.
bool Heap::take_spare(Request& request) noexcept {
  const std::uint32_t end = spans().bound();
  for (std::uint32_t first = 0; first < end; first += 64) {
    for (std::uint64_t left = spare_bits(first).load(); left != 0; left &= left - 1) {
      const std::uint32_t span = first + static_cast<std::uint32_t>(std::countr_zero(left));
      if (is_withheld(span, request)) continue;
      if ((spare_bits(span).fetch_and(~bit(span)) & bit(span)) == 0) continue;
      const SpanWord word = span_word(span);
      if (word.format().cut_up() || !empty(span, word.format())) continue;
      if (cut_up(span, word, request)) return true;
      if (format(span) != word.format()) continue;
      hint_span(span);
      if (errno == ENOSPC) return false;
    }
  }
  return false;
}

// Memory is committed before the span is taken. So allocators that run out together all help with one span,
// and a full file system leaves the frontier where it is.
Status Heap::grow(Request& request) noexcept {
  const Frontier before = frontier();
  const Frontier after{before.spans + 1, before.region_units};
  if (after.spans > withheld(before, request.takes_slack).first) return Status::heap_full;
  if (!commit(before.spans, request.format)) return Status::memory_full;
  if (move_frontier(before, after)) {
    step("grow.reserved");
    cut_up(before.spans, SpanWord{0}, request);
  }
  return Status::ok;
}

bool Heap::move_frontier(Frontier before, Frontier after) noexcept {
  const bool moved = swap_if(segment_.header->frontier, std::bit_cast<std::uint64_t>(before),
                             std::bit_cast<std::uint64_t>(after));
  segment_.show_in_core_dump();
  return moved;
}

bool Heap::reclaim(Request& request, Reach reach) noexcept {
  Header& header = *segment_.header;
  const SpanList all = spans();
  const std::uint32_t total = all.size();
  const std::uint32_t count = reach == Reach::nearby ? std::min(total, kNearbySpans) : total;
  const std::uint64_t start = header.reclaim_cursor.load(kRelaxed);
  for (std::uint32_t i = 1; i <= count; ++i) {
    const auto place = static_cast<std::uint32_t>((start + i) % total);
    const std::uint32_t span = all[place];
    const SpanWord word = span_word(span);
    const Format found = word.format();
    if (found == request.format || is_withheld(span, request)) continue;
    if (found.cut_up() && reach != Reach::all) {
      const std::uint64_t all_groups = kClasses[found.size_class()].all_groups;
      if ((spans_[span].hints.load(kRelaxed) & all_groups) != all_groups) continue;
    }
    // While there is room to grow, leave alone a span that another is formatting, and each class's newest,
    // which two quiet classes would otherwise take from each other for ever.
    if (reach == Reach::nearby &&
        (!found.cut_up() || header.newest_span[found.size_class()].load(kRelaxed) == span))
      continue;
    if (cut_up(span, word, request)) {
      header.reclaim_cursor.store(place, kRelaxed);
      return true;
    }
  }
  header.reclaim_cursor.store(start + count, kRelaxed);
  return false;
}

// Gives the span to the request's class and pool, if it is empty.
bool Heap::cut_up(std::uint32_t span, SpanWord word, Request& request) noexcept {
  if (!reformat(span, word, request.format)) {
    request.unbacked = request.unbacked || errno == ENOSPC;
    return false;
  }
  hint_span(span);
  segment_.header->newest_span[request.format.size_class()].store(span, kRelaxed);
  request.cursor() = {span, 0};
  return true;
}

// False if the span is not empty or its word has changed, or with errno ENOSPC if it cannot be backed.
bool Heap::reformat(std::uint32_t span, SpanWord word, Format format) noexcept {
  Word& shared = spans_[span].word;
  errno = 0;
  if (!empty(span, word.format())) return false;
  if (word.format().formatted() && word.format().size_class() != kExtentTail) {
    if (!swap_if(shared, word.bits(), word.drained().bits())) return false;
    word = word.drained();
    step("reformat.draining");
    // Sequentially consistent loads after the mark: they pair with keep_format().
    if (!empty(span, word.format())) return false;
    step("reformat.empty");
  }
  // Only now, since hollow() must change the word before it can take this memory away again.
  if (!commit(span, format) || !swap_if(shared, word.bits(), word.formatted_as(format).bits())) return false;
  step("reformat.done");
  if ((spare_bits(span).load() & bit(span)) != 0) spare_bits(span).fetch_and(~bit(span));
  return true;
}

// An extent's memory is committed by its allocator, once it has every span. A tail has no block, but gets a
// state all the same, so that hollow() needs no new memory to give its memory back.
bool Heap::commit(std::uint32_t span, Format format) const noexcept {
  const std::uint32_t blocks = format.formatted() ? std::max(kClasses[format.size_class()].blocks, 1U) : 0;
  if (format.cut_up() && !segment_.commit(memory(span).data(), kSpanBytes)) return false;
  for (std::uint32_t first = 0; first < blocks; first += SideTable::kSliceBlocks) {
    const std::uint32_t count = std::min(blocks - first, SideTable::kSliceBlocks);
    if (!segment_.commit(&states_[{span, first}], count * sizeof(Word))) return false;
  }
  return true;
}

bool Heap::commit_spans() const {
  std::vector<std::span<std::byte>> backed;
  for (const std::uint32_t span : spans()) {
    const Format found = format(span);
    if (found.cut_up()) {
      backed.push_back(memory(span));
    } else if (!commit(span, found)) {
      return false;
    } else if (found.size_class() == kExtentHead && found.pool() != Pool::ceded && !empty(span, found) &&
               !backed_later(span)) {
      const std::uint32_t end = span < frontier().spans ? frontier().spans : annexed().end;
      backed.push_back(memory(span, std::min(extent_spans(span), end - span)));
    }
  }
  if (!segment_.has_room(backed)) return false;
  for (const std::uint32_t span : spans()) {
    if (format(span).cut_up() && !commit(span, format(span))) return false;
  }
  return std::ranges::all_of(
      backed, [&](std::span<std::byte> run) { return segment_.commit(run.data(), run.size()); });
}

bool Heap::empty(std::uint32_t span, Format format, std::uint32_t& last_in_use) const noexcept {
  if (!format.formatted()) return true;
  if (format.size_class() == kExtentTail) {
    const std::uint32_t head = format.head();
    return this->format(head).size_class() != kExtentHead || state({head, 0}).use() == Use::free ||
           head + extent_spans(head) <= span;
  }
  const std::uint32_t blocks = kClasses[format.size_class()].blocks;
  if (last_in_use < blocks && state({span, last_in_use}).use() != Use::free) return false;
  for (last_in_use = 0; last_in_use < blocks; ++last_in_use) {
    if (state({span, last_in_use}).use() != Use::free) return false;
  }
  return true;
}

void Heap::disown(std::uint32_t span) noexcept {
  if (reformat(span, span_word(span), Format{})) hint_span(span);
}

bool Heap::hollow(std::uint32_t span, ActorId actor, Racy<BlockVersion>& record) noexcept {
  const Format format{kHollow, Pool::common};
  if (!reformat(span, span_word(span), format) || !try_allocate({span, 0}, format, actor, record))
    return false;
  step("hollow.claimed");
  segment_.give_back(memory(span));
  release(record.load());
  return true;
}

bool Heap::extend_regions(std::uint32_t units) noexcept {
  for (Frontier before = frontier(); before.region_units < units; before = frontier()) {
    if (units * Frontier::kUnitBytes > capacity()) return false;
    const Frontier after{std::min(before.spans, spans_beside(units)), units};
    for (std::uint32_t span = after.spans; span < before.spans; ++span) {
      if (cession_of(span) != Use::live && frontier().region_units < units) return false;
    }
    move_frontier(before, after);
  }
  return true;
}

// In order, so that the spans are one run after a kill too.
void Heap::annex(std::span<const std::byte> region) noexcept {
  const std::size_t start = segment_.offset_of(region.data()) - offset_;
  for (auto span = static_cast<std::uint32_t>(divide_up(start, kSpanBytes));
       span < (start + region.size()) / kSpanBytes; ++span) {
    swap_if(spans_[span].word, 0, SpanWord{0}.formatted_as(Format{}).bits());
    hint_span(span);
  }
}

SpanRun Heap::annexed() const noexcept {
  const auto is_annexed = [&](std::uint32_t span) {
    return span_word(span).bits() != 0 && !cession_of(span);
  };
  const std::uint32_t top = spans_beside(0);
  std::uint32_t first = spans_beside(frontier().region_units);
  while (first < top && !is_annexed(first)) ++first;
  std::uint32_t end = first;
  while (end < top && is_annexed(end)) ++end;
  return first < end ? SpanRun{first, end} : SpanRun{};
}

// Committing changes no contents, so it needs no claim on the spans.
bool Heap::reserve(std::size_t bytes) const {
  const Frontier used = frontier();
  const std::uint32_t end = withheld(used, false).first;
  const auto takeable = [&](std::uint32_t span) {
    return span >= used.spans || (spare_bits(span).load() & bit(span)) != 0;
  };
  std::vector<std::span<std::byte>> slices;
  std::vector<std::span<std::byte>> runs;
  std::size_t left = bytes / kSpanBytes + (bytes % kSpanBytes != 0 ? 1 : 0);
  std::uint32_t top = 0;
  for (std::uint32_t span = 0; span < end && left > 0; ++span) {
    if (!takeable(span)) continue;
    add_range(slices, states_.first_slice(span));
    add_range(runs, memory(span));
    --left;
    top = span + 1;
  }
  // A heap that grows by small reserves fills a huge page of the side table only with the last of them.
  for (const std::span<std::byte> range : slices) {
    const std::size_t offset = segment_.offset_of(range.data());
    const std::size_t before = offset % kSpanBytes;
    const bool completes = states_.first_slices_meet() && before + range.size() >= kSpanBytes &&
                           offset - before >= segment_.offset_of(segment_.block_states.data());
    runs.push_back(completes ? std::span(range.data() - before, before + range.size()) : range);
  }
  if (!segment_.has_room(runs)) return false;
  raise(segment_.holdings.header->reserved_spans, top);
  return std::ranges::all_of(runs, [&](std::span<std::byte> run) { return segment_.commit_huge(run); });
}

}  // namespace gracetree::host
