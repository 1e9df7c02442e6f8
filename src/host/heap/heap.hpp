// The shared heap: spans of 2 MiB, each holding blocks of one size class and one pool.
//
// The only truth about a block is its word in the side table, which changes by compare-and-swap with a
// version. Everything else (the hint bits, allocators' cursors) says only where to look, so there is no
// list for a killed thread to break and nothing for a paused one to hold. The side table is never reused
// for anything else, so a late swap fails and cannot hit a user's data.
//
// An empty span changes format in three steps: mark it draining, see that every block is free, and swap in
// the new format. An allocator claims a block and then reads the span's word, and cancels any draining that
// it finds. One of the two sees the other.
//
// An extent is a run of spans with one block, in the first. Each later span names that head, and is in use
// exactly while the head's block is not free and its length reaches that far. So one swap frees an extent,
// whole or half made. The allocator claims the head, stores the length, and then swaps every tail's word. A
// rival reads a tail's word and then the head: it sees the tail in use, or its swap of that word fails.
//
// A span's memory goes back to the system under a draft of the whole span. A thread that is paused there
// keeps everybody out, and one that dies is adopted, so the call can never zero another's data.
//
// Regions that need the room of empty spans claim them as one extent, which then stays live for good. Its
// spans are ceded, and the frontier may fall past them.
//
// A region that is no longer read can be annexed: the spans that lie wholly in it get a word, as if they had
// been emptied. Any other span among the regions has no word or is ceded, so nothing else need record this.
//
// A cluster member's heap has slack: spans just below the regions that are no part of its capacity. Only the
// agent takes them, and only when no other span is empty. No argument for safety depends on that limit.
#pragma once

#include <algorithm>
#include <optional>

#include "host/heap/address_checks.hpp"
#include "host/heap/span_word.hpp"
#include "host/os/steps.hpp"
#include "host/segment/segment.hpp"

namespace gracetree::host {

// Spans grow from the bottom of the heap and regions from the top. One word holds both, so they cannot cross.
struct Frontier {
  static constexpr std::uint64_t kUnitBytes = 64 << 10;

  std::uint32_t spans;
  std::uint32_t region_units;

  std::uint64_t bytes() const { return std::uint64_t{spans} * kSpanBytes + region_units * kUnitBytes; }
};

struct SpanRun {
  std::uint32_t first = 0;
  std::uint32_t end = 0;

  std::uint32_t size() const { return end - first; }
};

// The numbers of the spans below the frontier and of those annexed, in order.
struct SpanList {
  struct Iterator {
    const SpanList* list;
    std::uint32_t place;

    std::uint32_t operator*() const { return (*list)[place]; }
    void operator++() { ++place; }
    bool operator==(const Iterator&) const = default;
  };

  std::uint32_t below;
  SpanRun annexed;

  std::uint32_t size() const { return below + annexed.size(); }
  // Above every number.
  std::uint32_t bound() const { return std::max(below, annexed.end); }
  std::uint32_t operator[](std::uint32_t place) const {
    return place < below ? place : annexed.first + (place - below);
  }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }
};

// What one thread remembers between its allocations in one pool.
struct Allocator {
  ActorId actor;
  Pool pool;
  Pool owner = Pool::common;  // of the block in hand, if `pool` is Pool::shared
  std::array<BlockId, kSizeClasses> cursors{};
  Instant next_search{};  // of the whole side table
};

class Heap {
 public:
  explicit Heap(Segment& segment);

  // Claims a free block as a draft. `record` gets each claim before it is tried, for an adopter to find.
  Status allocate(unsigned size_class, Allocator& allocator, Racy<BlockVersion>& record) noexcept;
  // After allocate(): lists free blocks that follow in the same group, and moves the allocator past them.
  // They stay free and hinted.
  std::span<const BlockVersion> look_ahead(unsigned size_class, Allocator& allocator,
                                           std::span<BlockVersion> found) noexcept;
  // Claims one particular block as allocate() does, if it is free and its span has that format.
  bool try_allocate(BlockId block, Format format, ActorId actor, Racy<BlockVersion>& record,
                    Pool owner = Pool::common) noexcept;
  // Claims a zeroed extent as allocate() does a block.
  Status allocate_extent(std::size_t bytes, Pool pool, Backing backing, ActorId actor,
                         Racy<BlockVersion>& record) noexcept;

  BlockState state(BlockId block) const noexcept { return BlockState{states_[block].load()}; }
  // Moves the block on from the claim's state. False if it has moved on already.
  bool advance(BlockVersion claim, Use use, ActorId holder = {}) noexcept {
    if (use == Use::free && checks_.on()) [[unlikely]]
      return free_checked(claim);
    return swap_if(states_[claim.block], claim.state.bits(), claim.state.then(use, holder).bits());
  }
  // The same without a swap, if nobody else can move the block anywhere else meanwhile.
  // Release: pairs with the swap in try_allocate().
  void move(BlockVersion held, Use use) noexcept {
    if (use == Use::free && checks_.on()) [[unlikely]]
      return static_cast<void>(free_checked(held));
    states_[held.block].store(held.state.then(use).bits(), kRelease);
  }
  const Word* word_of(BlockId block) const noexcept { return &states_[block]; }
  void prefetch_state(BlockId block) const noexcept { prefetch_to_write(word_of(block)); }
  // Frees the block and hints it.
  bool release(BlockVersion claim) noexcept;
  // Tells allocators that the block may be free.
  void hint(BlockId block) noexcept;
  // Tells them the same of every block of the span.
  void hint_span(std::uint32_t span) noexcept;
  // Counts free bytes that nobody will hint. Once they come to a set share of the heap, finds them all.
  void note_lost_hints(std::uint64_t bytes) noexcept;

  // Nothing unless the reference is to the start of a block.
  std::optional<BlockId> locate(Ref ref) const noexcept;
  SpanWord span_word(std::uint32_t span) const noexcept { return SpanWord{spans_[span].word.load()}; }
  // The format cannot change while a block of the span is not free, except by change_pool() and set_closed().
  Format format(std::uint32_t span) const noexcept { return span_word(span).format(); }
  // These are for a block that is not free.
  std::uint64_t bytes(BlockId block) const noexcept {
    const unsigned size_class = format(block.span()).size_class();
    return size_class == kExtentHead ? std::uint64_t{extent_spans(block.span())} * kSpanBytes
                                     : kClasses[size_class].bytes;
  }
  // What the block counts for under the cap: at least its entry in a queue, and for an extent at most a
  // quarter of the cap, so that one of any size can be retired. So too for a moved block that exceeds the
  // cap.
  std::uint64_t charge(BlockId block, FreeTarget target) const noexcept {
    const std::uint64_t own = bytes(block);
    const bool as_extent = own > kMaxBlockBytes || (target.bytes() == FreeTarget::kMovedBlock &&
                                                    own > segment_.shape().retired_limit);
    return as_extent ? std::min(own, extent_charge_) : std::max<std::uint64_t>(own, sizeof(Entry));
  }
  Ref ref(BlockId block) const noexcept { return ref(block, format(block.span()).size_class()); }
  Ref ref(BlockId block, unsigned size_class) const noexcept {
    return Ref::from_offset(offset_ + std::uint64_t{block.span()} * kSpanBytes +
                            std::uint64_t{block.index()} * kClasses[size_class].bytes);
  }
  std::byte* data(Ref block) const noexcept { return base_ + block.offset(); }
  std::span<std::byte> contents(BlockId block) const noexcept { return {data(ref(block)), bytes(block)}; }
  AddressChecks& checks() noexcept { return checks_; }

  // Whether nothing in the span is in use. `last_in_use` is where to look first, and gets a block that is in
  // use.
  bool empty(std::uint32_t span, Format format, std::uint32_t& last_in_use) const noexcept;
  // Takes an empty span from its pool, and offers it to all.
  void disown(std::uint32_t span) noexcept;
  // Moves a span that is cut up, with its blocks, to another pool. False if its word has changed.
  bool change_pool(std::uint32_t span, SpanWord word, Pool pool) noexcept {
    return relabel(span, word, {word.format().size_class(), pool});
  }
  // Closes such a span to new blocks, or opens it again. False if its word has changed.
  bool set_closed(std::uint32_t span, SpanWord word, bool closes) noexcept {
    return relabel(span, word, word.format().closed(closes));
  }
  // Gives an empty span's memory back to the system. `record` is as in allocate(). False if it cannot.
  bool hollow(std::uint32_t span, ActorId actor, Racy<BlockVersion>& record) noexcept;

  std::uint64_t capacity() const noexcept { return size_ - std::uint64_t{slack_spans_} * kSpanBytes; }
  bool has_slack() const noexcept { return slack_spans_ != 0; }
  // Whether this process may take the slack. At first it may not.
  void allow_slack(bool allows) noexcept {
    if (allows_slack_.load(kRelaxed) != allows) allows_slack_ = allows;
  }
  Frontier frontier() const noexcept { return std::bit_cast<Frontier>(segment_.header->frontier.load()); }
  // Takes the spans that lie wholly in a region. A later call must give the same bytes, or more.
  void annex(std::span<const std::byte> region) noexcept;
  SpanRun annexed() const noexcept;
  SpanList spans() const noexcept { return {frontier().spans, annexed()}; }
  // Extends the regions to this many units from the top. False if the spans are in the way.
  bool extend_regions(std::uint32_t units) noexcept;
  // The same, but first takes the spans that are in the way, if all are empty. `record` is as in allocate().
  enum class Cession : std::uint8_t { made, contended, refused };
  Cession cede(std::uint32_t units, ActorId actor, Racy<BlockVersion>& record) noexcept;
  // Commits the memory of the spans that will be taken next, and their first slices of the side table. False
  // if the file system is full.
  bool reserve(std::size_t bytes) const;
  // Commits all that is taken to be committed already, as in a copy it may not be. False as above.
  bool commit_spans() const;
  Census census() const noexcept;
  HeapUsage usage() const noexcept;

 private:
  struct Request {
    Format format;
    Allocator& allocator;
    Racy<BlockVersion>& record;
    bool takes_slack = false;
    bool unbacked = false;  // there was an empty span, but the file system could not back it

    BlockId& cursor() const { return allocator.cursors[format.size_class()]; }
  };
  enum class Reach : std::uint8_t { nearby, all_hinted, all };

  std::uint32_t extent_spans(std::uint32_t head) const noexcept {
    return segment_.holdings.extent_spans[head].load();
  }
  Word& class_bits(unsigned size_class, std::uint32_t span) const noexcept {
    return segment_.class_spans[size_class * class_words_ + span / 64];
  }
  Word& spare_bits(std::uint32_t span) const noexcept { return segment_.holdings.spare_spans[span / 64]; }
  std::span<std::byte> memory(std::uint32_t span, std::size_t count = 1) const noexcept {
    return segment_.heap.subspan(std::size_t{span} * kSpanBytes, count * kSpanBytes);
  }
  bool empty(std::uint32_t span, Format format) const noexcept {
    std::uint32_t last_in_use = 0;
    return empty(span, format, last_in_use);
  }

  // heap.cpp: finding a free block.
  bool keep_format(std::uint32_t span, Format format) noexcept;
  bool search_hinted(Request& request, std::uint32_t end) noexcept;
  bool search_span(std::uint32_t span, Request& request) noexcept;
  bool search_blocks(std::uint32_t span, std::uint32_t first, std::uint32_t end, Request& request) noexcept;
  bool restore_hints(std::optional<Format> only) noexcept;

  // spans.cpp: finding a span.
  Status supply(Request& request) noexcept;
  bool take_spare(Request& request) noexcept;
  Status grow(Request& request) noexcept;
  bool give_up_reserve(Request& request) noexcept;
  bool move_frontier(Frontier before, Frontier after) noexcept;
  bool reclaim(Request& request, Reach reach) noexcept;
  bool cut_up(std::uint32_t span, SpanWord word, Request& request) noexcept;
  bool reformat(std::uint32_t span, SpanWord word, Format format) noexcept;
  bool commit(std::uint32_t span, Format format) const noexcept;
  // How many spans fit below so many units of regions.
  std::uint32_t spans_beside(std::uint32_t units) const noexcept {
    return static_cast<std::uint32_t>((size_ - units * Frontier::kUnitBytes) / kSpanBytes);
  }
  // The slack, or else no spans, just below the regions.
  SpanRun withheld(Frontier frontier, bool takes_slack) const noexcept;
  bool is_withheld(std::uint32_t span, const Request& request) const noexcept;

  bool free_checked(BlockVersion claim) noexcept;
  bool relabel(std::uint32_t span, SpanWord word, Format next) noexcept {
    return swap_if(spans_[span].word, word.bits(), word.formatted_as(next).bits());
  }

  // extents.cpp
  std::optional<Use> cession_of(std::uint32_t span) const noexcept;
  bool backed_later(std::uint32_t head) const noexcept;
  std::uint32_t find_run(std::uint32_t length, SpanRun within) const noexcept;
  bool claim_run(std::uint32_t head, std::uint32_t length, Pool pool, ActorId actor,
                 Racy<BlockVersion>& record) noexcept;

  Segment& segment_;
  std::byte* base_;
  Span* spans_;
  SideTable states_;
  std::uint64_t size_;
  std::uint64_t offset_;
  std::size_t class_words_;
  std::uint64_t extent_charge_;
  std::uint32_t slack_spans_;
  std::atomic<bool> allows_slack_ = false;
  AddressChecks checks_{segment_.heap, segment_.anonymous()};
};

inline bool Heap::try_allocate(BlockId block, Format format, ActorId actor, Racy<BlockVersion>& record,
                               Pool owner) noexcept {
  const BlockVersion found{block, state(block)};
  if (found.state.use() != Use::free) return false;
  const SpanWord word = span_word(block.span());
  if (word.format() != format || block.index() >= kClasses[format.size_class()].blocks) return false;
  BlockVersion claim{block, found.state.then(Use::draft, actor)};
  if (format.pool() == Pool::shared) claim.state = claim.state.owned_by(static_cast<std::uint32_t>(owner));
  record.store(claim);
  step("allocate.recorded");
  if (!swap_if(states_[block], found.state.bits(), claim.state.bits())) return false;
  step("allocate.claimed");
  // The load is sequentially consistent and follows the claim: it pairs with the scan in reformat().
  if ((span_word(block.span()).bits() == word.bits() && !word.draining()) ||
      keep_format(block.span(), format))
    return true;
  release(claim);
  return false;
}

inline std::optional<BlockId> Heap::locate(Ref ref) const noexcept {
  const std::uint64_t offset = ref.offset() - offset_;
  if (!ref || offset >= size_) return std::nullopt;
  const auto span = static_cast<std::uint32_t>(offset / kSpanBytes);
  const auto within = static_cast<std::uint32_t>(offset % kSpanBytes);
  const Format found = format(span);
  const SizeClass& sizes = kClasses[found.size_class()];
  const std::uint32_t index = sizes.index_at(within);
  if (!found.formatted() || index * sizes.bytes != within || index >= sizes.blocks ||
      found.size_class() == kHollow || found == Format{kExtentHead, Pool::ceded})
    return std::nullopt;
  return BlockId{span, index};
}

}  // namespace gracetree::host
