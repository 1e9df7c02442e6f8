#include "host/heap/heap.hpp"

#include <algorithm>

namespace gracetree::host {
namespace {

constexpr std::uint64_t kLostShare = 16;  // one part in this many of the spans may be free and unhinted

}  // namespace

Heap::Heap(Segment& segment)
    : segment_(segment),
      base_(segment.base()),
      spans_(segment.spans.data()),
      states_(segment.side_table()),
      size_(segment.heap.size()),
      offset_(static_cast<std::uint64_t>(segment.heap.data() - segment.base())),
      class_words_(segment.class_spans.size() / kSizeClasses),
      extent_charge_(segment.shape().retired_limit / 4),
      slack_spans_(segment.holdings.header->slack_spans) {}

Status Heap::allocate(unsigned size_class, Allocator& allocator, Racy<BlockVersion>& record) noexcept {
  Request request{{size_class, allocator.pool}, allocator, record};
  while (!search_span(request.cursor().span(), request) && !search_hinted(request, frontier().spans) &&
         !search_hinted(request, annexed().end)) {
    if (const Status status = supply(request); status != Status::ok) return status;
  }
  return Status::ok;
}

std::span<const BlockVersion> Heap::look_ahead(unsigned size_class, Allocator& allocator,
                                               std::span<BlockVersion> found) noexcept {
  const SizeClass& sizes = kClasses[size_class];
  BlockId& cursor = allocator.cursors[size_class];
  const std::uint32_t span = cursor.span();
  std::uint32_t index = cursor.index();
  const std::uint32_t last =
      std::min((index / sizes.group_blocks + 1) * sizes.group_blocks, sizes.blocks) - 1;
  std::size_t count = 0;
  while (index < last && count < found.size()) {
    const BlockId block{span, ++index};
    const BlockState seen = state(block);
    found[count] = {block, seen};
    count += seen.use() == Use::free ? 1 : 0;
  }
  cursor = {span, index};
  return found.first(count);
}

// Cancels any draining. False if the span has been given another format.
bool Heap::keep_format(std::uint32_t span, Format format) noexcept {
  for (SpanWord word = span_word(span); word.format() == format; word = span_word(span)) {
    if (!word.draining()) return true;
    swap_if(spans_[span].word, word.bits(), word.formatted_as(format).bits());
  }
  return false;
}

// If the swap succeeds, the block has had this size throughout.
bool Heap::free_checked(BlockVersion claim) noexcept {
  return checks_.forbid_if(contents(claim.block), [&] {
    return swap_if(states_[claim.block], claim.state.bits(), claim.state.then(Use::free).bits());
  });
}

bool Heap::release(BlockVersion claim) noexcept {
  if (!advance(claim, Use::free)) return false;
  step("release.freed");
  hint(claim.block);
  return true;
}

void Heap::hint(BlockId block) noexcept {
  const Format found = format(block.span());
  const unsigned size_class = found.size_class();
  if (!found.cut_up()) [[unlikely]]
    return hint_span(block.span());
  if (block.index() >= kClasses[size_class].blocks) return;
  set_bit(spans_[block.span()].hints, block.index() / kClasses[size_class].group_blocks);
  set_bit(class_bits(size_class, block.span()), block.span());
}

void Heap::hint_span(std::uint32_t span) noexcept {
  const Format found = format(span);
  if (found.cut_up()) {
    spans_[span].hints.store(kClasses[found.size_class()].all_groups);
    set_bit(class_bits(found.size_class(), span), span);
    return;
  }
  const std::uint32_t length = found.size_class() == kExtentHead ? std::max(extent_spans(span), 1U) : 1;
  for (std::uint32_t part = span; part < span + length; ++part) set_bit(spare_bits(part), part);
}

// Hints are cleared before a last look, so that a free between the look and the clearing is not lost.
bool Heap::search_hinted(Request& request, std::uint32_t end) noexcept {
  const auto of_other_pool = [&](std::uint32_t span) {
    const Format found = format(span);
    return found.formatted() && found.size_class() == request.format.size_class() && found != request.format;
  };
  const Pool pool = request.format.pool();
  const Format orphaned{request.format.size_class(), Pool::orphaned};
  const std::uint32_t words = (end + 63) / 64;
  const std::uint32_t start = request.cursor().span() / 64;
  for (std::uint32_t i = 0; i < words; ++i) {
    const std::uint32_t first = (start + i) % words * 64;
    Word& bits = class_bits(request.format.size_class(), first);
    for (std::uint64_t left = bits.load(); left != 0; left &= left - 1) {
      const std::uint32_t span = first + static_cast<std::uint32_t>(std::countr_zero(left));
      if (const SpanWord word = span_word(span);
          word.format() == orphaned && pool != Pool::common && pool != Pool::shared)
        change_pool(span, word, pool);
      if (of_other_pool(span)) continue;
      if (search_span(span, request)) return true;
      bits.fetch_and(~bit(span));
      const bool found = search_span(span, request);
      if (found || of_other_pool(span)) set_bit(bits, span);
      if (found) return true;
    }
  }
  return false;
}

bool Heap::search_span(std::uint32_t span, Request& request) noexcept {
  const SizeClass& sizes = kClasses[request.format.size_class()];
  Word& hints = spans_[span].hints;
  while (format(span) == request.format) {
    const std::uint64_t groups = hints.load() & sizes.all_groups;
    if (groups == 0) break;
    // Allocators that share a span start in different groups.
    const BlockId cursor = request.cursor();
    const bool resuming = cursor.span() == span;
    const unsigned wanted =
        resuming ? cursor.index() / sizes.group_blocks : index_of(request.allocator.actor) * 23 % 64;
    const unsigned group =
        (wanted + static_cast<unsigned>(std::countr_zero(std::rotr(groups, static_cast<int>(wanted))))) % 64;
    const std::uint32_t first = group * sizes.group_blocks;
    const std::uint32_t end = std::min(first + sizes.group_blocks, sizes.blocks);
    if (search_blocks(span, resuming && group == wanted ? cursor.index() : first, end, request)) return true;
    hints.fetch_and(~bit(group));
    step("allocate.unhinted");
    const bool found = search_blocks(span, first, end, request);
    if (found || format(span) != request.format) set_bit(hints, group);
    if (found) return true;
  }
  return false;
}

bool Heap::search_blocks(std::uint32_t span, std::uint32_t first, std::uint32_t end,
                         Request& request) noexcept {
  for (std::uint32_t index = first; index < end; ++index) {
    const BlockId block{span, index};
    if (state(block).use() == Use::free && try_allocate(block, request.format, request.allocator.actor,
                                                        request.record, request.allocator.owner)) {
      request.cursor() = block;
      return true;
    }
  }
  return false;
}

void Heap::note_lost_hints(std::uint64_t bytes) noexcept {
  Word& lost = segment_.header->unhinted_bytes;
  if (bytes == 0 || lost.fetch_add(bytes) + bytes < frontier().bytes() / kLostShare) return;
  restore_hints(std::nullopt);
  lost.store(0);
}

bool Heap::restore_hints(std::optional<Format> only) noexcept {
  bool found = false;
  for (const std::uint32_t span : spans()) {
    const Format held = format(span);
    if (!held.cut_up() || held != only.value_or(held)) continue;
    for (std::uint32_t index = 0; index < kClasses[held.size_class()].blocks; ++index) {
      if (state({span, index}).use() != Use::free) continue;
      hint({span, index});
      found = true;
    }
  }
  return found;
}

Census Heap::census() const noexcept {
  std::array<std::uint64_t, 4> blocks{};
  std::uint64_t total = 0;
  for (const std::uint32_t span : spans()) {
    const Format found = format(span);
    if (!found.formatted() || found.size_class() == kHollow || found.in(Pool::ceded)) continue;
    const std::uint64_t each = bytes({span, 0});
    for (std::uint32_t index = 0; index < kClasses[found.size_class()].blocks; ++index) {
      const Use use = state({span, index}).use();
      ++blocks[static_cast<std::size_t>(use)];
      if (use != Use::free) total += each;
    }
  }
  const auto count = [&](Use use) { return blocks[static_cast<std::size_t>(use)]; };
  return {.live_blocks = count(Use::live),
          .draft_blocks = count(Use::draft),
          .freeing_blocks = count(Use::freeing),
          .bytes = total};
}

HeapUsage Heap::usage() const noexcept {
  HeapUsage usage{.capacity_bytes = capacity(),
                  .region_bytes = frontier().region_units * Frontier::kUnitBytes -
                                  std::uint64_t{annexed().size()} * kSpanBytes,
                  .block_bytes = census().bytes};
  std::uint64_t occupied = 0;
  for (const std::uint32_t span : spans()) {
    const Format found = format(span);
    if (found.size_class() != kHollow) (empty(span, found) ? usage.spare_bytes : occupied) += kSpanBytes;
  }
  usage.fragmented_bytes = occupied - std::min(occupied, usage.block_bytes);
  return usage;
}

}  // namespace gracetree::host
