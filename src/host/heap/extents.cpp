// Blocks that are whole runs of spans. heap.hpp has the argument for safety.
#include <algorithm>

#include "host/heap/heap.hpp"

namespace gracetree::host {

Status Heap::allocate_extent(std::size_t bytes, Pool pool, Backing backing, ActorId actor,
                             Racy<BlockVersion>& record) noexcept {
  if (bytes > capacity()) return Status::heap_full;
  const auto length = static_cast<std::uint32_t>((bytes - 1) / kSpanBytes + 1);
  for (const Instant begin = now();; back_off(now() - begin, 10ms)) {
    const Frontier before = frontier();
    std::uint32_t head = find_run(length, {0, before.spans});
    Frontier after{std::max(before.spans, head + length), before.region_units};
    if (head + length > withheld(before, false).first) {
      const SpanRun annex = annexed();
      if (const std::uint32_t in_annex = find_run(length, annex); in_annex + length <= annex.end) {
        head = in_annex;
        after = before;
      } else if (head + length > withheld(before, allows_slack_).first) {
        return Status::heap_full;
      }
    }
    // Moving the frontier for good would take room from regions, so first see that the memory may be had.
    const std::span<std::byte> whole = memory(head, length);
    if (!segment_.has_room({&whole, 1})) return Status::memory_full;
    if (!move_frontier(before, after)) continue;
    step("extent.reserved");
    if (!claim_run(head, length, pool, actor, record)) {
      const bool no_memory = errno == ENOSPC;
      for (std::uint32_t span = before.spans; span < after.spans; ++span) hint_span(span);
      if (no_memory) return Status::memory_full;
      continue;
    }
    if (length > 1) segment_.holdings.extent_spans[head + 1].store(backing == Backing::later ? 1 : 0);
    step("extent.claimed");
    if (segment_.give_back(whole) && (backing == Backing::later || segment_.commit_huge(whole)))
      return Status::ok;
    segment_.give_back(whole);
    release(record.load());
    return Status::memory_full;
  }
}

bool Heap::backed_later(std::uint32_t head) const noexcept {
  return extent_spans(head) > 1 && head + 1 < frontier().spans && extent_spans(head + 1) == 1;
}

// The state of the extent of Pool::ceded that has the span, if one has. The rest is read between two looks at
// the state, since only a block that is not free keeps its span's format.
std::optional<Use> Heap::cession_of(std::uint32_t span) const noexcept {
  const Format own = format(span);
  const std::uint32_t head = own.size_class() == kExtentTail ? own.head() : span;
  const Format ceded{kExtentHead, Pool::ceded};
  if (format(head) != ceded) return std::nullopt;
  const BlockState found = state({head, 0});
  if (found.use() == Use::free || format(head) != ceded || head + extent_spans(head) <= span ||
      state({head, 0}) != found)
    return std::nullopt;
  return found.use();
}

// Nothing is given up until the extent has every span up to the regions, and from then on nothing can fail.
Heap::Cession Heap::cede(std::uint32_t units, ActorId actor, Racy<BlockVersion>& record) noexcept {
  if (extend_regions(units)) return Cession::made;
  if (units * Frontier::kUnitBytes > capacity()) return Cession::refused;
  const Frontier before = frontier();
  const Frontier after{spans_beside(before.region_units), before.region_units};
  const std::uint32_t first = spans_beside(units);
  std::uint32_t end = after.spans;
  while (end > first && cession_of(end - 1) == Use::live) --end;
  if (end <= first) return Cession::contended;
  for (std::uint32_t span = first; span < std::min(end, before.spans); ++span) {
    const Format found = format(span);
    if (empty(span, found)) continue;
    const bool passing = found.size_class() == kHollow || cession_of(span) || empty(span, format(span));
    return passing ? Cession::contended : Cession::refused;
  }
  if (!move_frontier(before, after)) return Cession::contended;
  if (!claim_run(first, end - first, Pool::ceded, actor, record)) {
    const bool no_memory = errno == ENOSPC;
    for (std::uint32_t span = before.spans; span < after.spans; ++span) hint_span(span);
    return no_memory ? Cession::refused : Cession::contended;
  }
  if (!segment_.give_back(memory(first, end - first))) {
    release(record.load());
    return Cession::refused;
  }
  advance(record.load(), Use::live);
  return extend_regions(units) ? Cession::made : Cession::contended;
}

// The start of the lowest run of empty spans that is long enough or reaches the end.
std::uint32_t Heap::find_run(std::uint32_t length, SpanRun within) const noexcept {
  std::uint32_t head = within.first;
  for (std::uint32_t span = head; span < within.end && span < head + length; ++span) {
    if (!empty(span, format(span))) head = span + 1;
  }
  return head;
}

// False if another took one of the spans first, or with errno ENOSPC.
bool Heap::claim_run(std::uint32_t head, std::uint32_t length, Pool pool, ActorId actor,
                     Racy<BlockVersion>& record) noexcept {
  const Format first{kExtentHead, pool};
  if (!reformat(head, span_word(head), first) || !try_allocate({head, 0}, first, actor, record)) return false;
  segment_.holdings.extent_spans[head].store(length);
  const Format tail = Format::tail_of(head);
  for (std::uint32_t span = head + 1; span < head + length; ++span) {
    step("extent.growing");
    const SpanWord word = span_word(span);
    // A tail of an earlier extent with this head now looks in use, but a rival may have seen it empty.
    const bool taken = word.format() == tail
                           ? swap_if(spans_[span].word, word.bits(), word.formatted_as(tail).bits())
                           : reformat(span, word, tail);
    if (!taken) {
      release(record.load());
      return false;
    }
  }
  return true;
}

}  // namespace gracetree::host
