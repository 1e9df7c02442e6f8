#include "host/heap/heap.hpp"

#include <algorithm>

namespace gracetree::host {
namespace {

constexpr std::uint32_t kNearbySpans = 256;  // looked at for an empty one before the heap grows
constexpr std::uint64_t kLostShare = 16;     // one part in this many of the spans may be free and unhinted

}  // namespace

struct Heap::Request {
  unsigned size_class;
  Allocator& allocator;
  Racy<Claim>& record;

  BlockId& cursor() const { return allocator.cursors[size_class]; }
};

Heap::Heap(Segment& segment)
    : segment_(segment),
      base_(segment.base()),
      spans_(segment.spans.data()),
      states_(segment.block_states.data()),
      size_(segment.heap.size()),
      offset_(static_cast<std::uint64_t>(segment.heap.data() - segment.base())),
      class_words_(segment.class_spans.size() / kSizeClasses) {}

Status Heap::allocate(unsigned size_class, Allocator& allocator, Racy<Claim>& record) noexcept {
  Request request{size_class, allocator, record};
  while (!search_span(request.cursor().span(), request) && !search_hinted(request)) {
    if (const Status status = supply(request); status != Status::ok) return status;
  }
  return Status::ok;
}

std::span<const Claim> Heap::look_ahead(unsigned size_class, Allocator& allocator,
                                        std::span<Claim> found) noexcept {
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

// Cancels any draining. False if the span has gone to another class.
bool Heap::keep_class(std::uint32_t span, unsigned size_class) noexcept {
  for (SpanWord word = span_word(span); word.holds(size_class); word = span_word(span)) {
    if (!word.draining()) return true;
    swap_if(spans_[span].word, word.bits(), word.formatted_as(size_class).bits());
  }
  return false;
}

bool Heap::release(Claim claim) noexcept {
  if (!advance(claim, Use::free)) return false;
  step("release.freed");
  hint(claim.block);
  return true;
}

void Heap::hint(BlockId block) noexcept {
  const unsigned size_class = span_word(block.span()).size_class();
  if (block.index() >= kClasses[size_class].blocks) return;
  set_bit(spans_[block.span()].hints, block.index() / kClasses[size_class].group_blocks);
  set_bit(class_bits(size_class, block.span()), block.span());
}

// Hints are cleared before a last look, so that a free between the look and the clearing is not lost.
bool Heap::search_hinted(Request& request) noexcept {
  const std::uint32_t words = (frontier().spans + 63) / 64;
  const std::uint32_t start = request.cursor().span() / 64;
  for (std::uint32_t i = 0; i < words; ++i) {
    const std::uint32_t first = (start + i) % words * 64;
    Word& bits = class_bits(request.size_class, first);
    for (std::uint64_t left = bits.load(); left != 0; left &= left - 1) {
      const std::uint32_t span = first + static_cast<std::uint32_t>(std::countr_zero(left));
      if (search_span(span, request)) return true;
      bits.fetch_and(~bit(span));
      if (search_span(span, request)) {
        set_bit(bits, span);
        return true;
      }
    }
  }
  return false;
}

bool Heap::search_span(std::uint32_t span, Request& request) noexcept {
  const SizeClass& sizes = kClasses[request.size_class];
  Word& hints = spans_[span].hints;
  while (span_word(span).holds(request.size_class)) {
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
    if (found || !span_word(span).holds(request.size_class)) set_bit(hints, group);
    if (found) return true;
  }
  return false;
}

bool Heap::search_blocks(std::uint32_t span, std::uint32_t first, std::uint32_t end,
                         Request& request) noexcept {
  for (std::uint32_t index = first; index < end; ++index) {
    const BlockId block{span, index};
    if (state(block).use() == Use::free &&
        try_allocate(block, request.size_class, request.allocator.actor, request.record)) {
      request.cursor() = block;
      return true;
    }
  }
  return false;
}

// Finds the class more room, trying the cheap ways first.
Status Heap::supply(Request& request) noexcept {
  if (reclaim(request, Reach::nearby)) return Status::ok;
  const Status status = grow(request);
  if (status == Status::ok || reclaim(request, Reach::all_hinted)) return Status::ok;
  // Kills and races lose hints. Searching without them is slow on a large heap, so there it is rationed.
  const Instant start = now();
  if (start < request.allocator.next_search) return status;
  if (restore_hints(request.size_class) || reclaim(request, Reach::all)) return Status::ok;
  const Duration spent = now() - start;
  if (spent > 5ms) request.allocator.next_search = start + 10 * spent;
  return status;
}

// Memory is committed before the span is taken. So allocators that run out together all help with one span,
// and a full file system leaves the frontier where it is.
Status Heap::grow(Request& request) noexcept {
  const Frontier before = frontier();
  const Frontier after{before.spans + 1, before.region_units};
  if (after.bytes() > size_) return Status::heap_full;
  if (!segment_.commit(&segment_.heap[std::size_t{before.spans} * kSpanBytes], kSpanBytes) ||
      !commit_states(before.spans, request.size_class)) {
    return Status::memory_full;
  }
  if (swap_if(segment_.header->frontier, std::bit_cast<std::uint64_t>(before),
              std::bit_cast<std::uint64_t>(after))) {
    step("grow.reserved");
    format(before.spans, SpanWord{0}, request);
  }
  return Status::ok;
}

bool Heap::commit_states(std::uint32_t span, unsigned size_class) const noexcept {
  return segment_.commit(&states_[BlockId{span, 0}.bits()], kClasses[size_class].blocks * sizeof(Word));
}

bool Heap::reclaim(Request& request, Reach reach) noexcept {
  Header& header = *segment_.header;
  const std::uint32_t spans = frontier().spans;
  const std::uint32_t count = reach == Reach::nearby ? std::min(spans, kNearbySpans) : spans;
  const std::uint64_t start = header.reclaim_cursor.load(kRelaxed);
  for (std::uint32_t i = 1; i <= count; ++i) {
    const auto span = static_cast<std::uint32_t>((start + i) % spans);
    const SpanWord word = span_word(span);
    if (word.holds(request.size_class)) continue;
    if (word.formatted() && reach != Reach::all) {
      const std::uint64_t all_groups = kClasses[word.size_class()].all_groups;
      if ((spans_[span].hints.load(kRelaxed) & all_groups) != all_groups) continue;
    }
    // While there is room to grow, leave alone a span that another is formatting, and each class's newest,
    // which two quiet classes would otherwise take from each other for ever.
    if (reach == Reach::nearby &&
        (!word.formatted() || header.newest_span[word.size_class()].load(kRelaxed) == span))
      continue;
    if (reformat(span, request)) {
      header.reclaim_cursor.store(span, kRelaxed);
      return true;
    }
  }
  header.reclaim_cursor.store(start + count, kRelaxed);
  return false;
}

// Gives an unformatted or empty span to the request's class.
bool Heap::reformat(std::uint32_t span, Request& request) noexcept {
  Span& record = spans_[span];
  SpanWord word = span_word(span);
  if (word.formatted() && !all_free(span, word.size_class())) return false;
  if (!commit_states(span, request.size_class)) return false;
  if (word.formatted()) {
    if (!swap_if(record.word, word.bits(), word.drained().bits())) return false;
    word = word.drained();
    step("reformat.draining");
    // Sequentially consistent loads after the mark: they pair with keep_class().
    if (!all_free(span, word.size_class())) return false;
    step("reformat.empty");
  }
  return format(span, word, request);
}

bool Heap::format(std::uint32_t span, SpanWord word, Request& request) noexcept {
  Span& record = spans_[span];
  if (!swap_if(record.word, word.bits(), word.formatted_as(request.size_class).bits())) return false;
  step("reformat.done");
  record.hints.store(kClasses[request.size_class].all_groups);
  set_bit(class_bits(request.size_class, span), span);
  segment_.header->newest_span[request.size_class].store(span, kRelaxed);
  request.cursor() = {span, 0};
  return true;
}

bool Heap::all_free(std::uint32_t span, unsigned size_class) const noexcept {
  for (std::uint32_t index = 0; index < kClasses[size_class].blocks; ++index) {
    if (state({span, index}).use() != Use::free) return false;
  }
  return true;
}

void Heap::note_lost_hints(std::uint64_t bytes) noexcept {
  Word& lost = segment_.header->unhinted_bytes;
  if (bytes == 0 || lost.fetch_add(bytes) + bytes < frontier().bytes() / kLostShare) return;
  restore_hints(std::nullopt);
  lost.store(0);
}

bool Heap::restore_hints(std::optional<unsigned> only_class) noexcept {
  bool found = false;
  for (std::uint32_t span = 0; span < frontier().spans; ++span) {
    const SpanWord word = span_word(span);
    if (!word.holds(only_class.value_or(word.size_class()))) continue;
    for (std::uint32_t index = 0; index < kClasses[word.size_class()].blocks; ++index) {
      if (state({span, index}).use() != Use::free) continue;
      hint({span, index});
      found = true;
    }
  }
  return found;
}

bool Heap::extend_regions(std::uint32_t units) noexcept {
  for (Frontier before = frontier(); before.region_units < units; before = frontier()) {
    const Frontier after{before.spans, units};
    if (after.bytes() > size_) return false;
    swap_if(segment_.header->frontier, std::bit_cast<std::uint64_t>(before),
            std::bit_cast<std::uint64_t>(after));
  }
  return true;
}

bool Heap::reserve(std::size_t bytes) const {
  const Frontier used = frontier();
  const std::size_t room = (size_ - used.bytes()) / kSpanBytes;
  const std::size_t spans = std::min(room, bytes / kSpanBytes + (bytes % kSpanBytes != 0 ? 1 : 0));
  return segment_.commit_huge(
      segment_.heap.subspan(std::size_t{used.spans} * kSpanBytes, spans * kSpanBytes));
}

Census Heap::census() const noexcept {
  std::array<std::uint64_t, 4> blocks{};
  std::uint64_t bytes = 0;
  for (std::uint32_t span = 0; span < frontier().spans; ++span) {
    const SpanWord word = span_word(span);
    if (!word.formatted()) continue;
    const SizeClass& sizes = kClasses[word.size_class()];
    for (std::uint32_t index = 0; index < sizes.blocks; ++index) {
      const Use use = state({span, index}).use();
      ++blocks[static_cast<std::size_t>(use)];
      if (use != Use::free) bytes += sizes.bytes;
    }
  }
  const auto count = [&](Use use) { return blocks[static_cast<std::size_t>(use)]; };
  return {.live_blocks = count(Use::live),
          .draft_blocks = count(Use::draft),
          .freeing_blocks = count(Use::freeing),
          .bytes = bytes};
}

}  // namespace gracetree::host
