// The shared heap: spans of 2 MiB, each holding blocks of one size class.
//
// The only truth about a block is its word in the side table, which changes by compare-and-swap with a
// version. Everything else (the hint bits, allocators' cursors) says only where to look, so there is no
// list for a killed thread to break and nothing for a paused one to hold. The side table is never reused
// for anything else, so a late swap fails and cannot hit a user's data.
//
// An empty span changes class in three steps: mark it draining, see that every block is free, and swap in
// the new class. An allocator claims a block and then reads the span's word, and cancels any draining that
// it finds. One of the two sees the other.
#pragma once

#include <optional>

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

// What one allocating thread remembers between calls.
struct Allocator {
  ActorId actor;
  std::array<BlockId, kSizeClasses> cursors{};
  Instant next_search{};  // of the whole side table
};

class Heap {
 public:
  explicit Heap(Segment& segment);

  // Claims a free block as a draft. `record` gets each claim before it is tried, for an adopter to find.
  Status allocate(unsigned size_class, Allocator& allocator, Racy<Claim>& record) noexcept;
  // After allocate(): lists free blocks that follow in the same group, and moves the allocator past them.
  // They stay free and hinted.
  std::span<const Claim> look_ahead(unsigned size_class, Allocator& allocator,
                                    std::span<Claim> found) noexcept;
  // Claims one particular block as allocate() does, if it is free and of that class.
  bool try_allocate(BlockId block, unsigned size_class, ActorId actor, Racy<Claim>& record) noexcept;

  BlockState state(BlockId block) const noexcept { return BlockState{states_[block.bits()].load()}; }
  // Moves the block on from the claim's state. False if it has moved on already.
  bool advance(Claim claim, Use use, ActorId holder = {}) noexcept {
    return swap_if(states_[claim.block.bits()], claim.state.bits(), claim.state.then(use, holder).bits());
  }
  // The same without a swap, if nobody else can move the block anywhere else meanwhile.
  // Release: pairs with the swap in try_allocate().
  void move(Claim held, Use use) noexcept {
    states_[held.block.bits()].store(held.state.then(use).bits(), kRelease);
  }
  void prefetch_state(BlockId block) const noexcept { prefetch_to_write(&states_[block.bits()]); }
  // Frees the block and hints it.
  bool release(Claim claim) noexcept;
  // Tells allocators that the block may be free.
  void hint(BlockId block) noexcept;
  // Counts free bytes that nobody will hint. Once they come to a set share of the heap, finds them all.
  void note_lost_hints(std::uint64_t bytes) noexcept;

  // Nothing unless the reference is to the start of a block.
  std::optional<BlockId> locate(Ref ref) const noexcept;
  // For a block that is not free.
  unsigned size_class(BlockId block) const noexcept { return span_word(block.span()).size_class(); }
  std::uint32_t bytes(BlockId block) const noexcept { return kClasses[size_class(block)].bytes; }
  Ref ref(BlockId block) const noexcept { return ref(block, size_class(block)); }
  Ref ref(BlockId block, unsigned size_class) const noexcept {
    return Ref::from_offset(offset_ + std::uint64_t{block.span()} * kSpanBytes +
                            std::uint64_t{block.index()} * kClasses[size_class].bytes);
  }
  std::byte* data(Ref block) const noexcept { return base_ + block.offset(); }

  Frontier frontier() const noexcept { return std::bit_cast<Frontier>(segment_.header->frontier.load()); }
  // Extends the regions to this many units from the top. False if the spans are in the way.
  bool extend_regions(std::uint32_t units) noexcept;
  // Commits the memory that the spans will grow into next. False if the file system is full.
  bool reserve(std::size_t bytes) const;
  Census census() const noexcept;

 private:
  // Epoch 63..9, draining 8, formatted 7, size class 6..0.
  class SpanWord {
   public:
    constexpr explicit SpanWord(std::uint64_t bits) : bits_(bits) {}
    constexpr std::uint64_t bits() const { return bits_; }
    constexpr unsigned size_class() const { return bits_ & (kFormatted - 1); }
    constexpr bool formatted() const { return (bits_ & kFormatted) != 0; }
    constexpr bool holds(unsigned wanted) const { return formatted() && size_class() == wanted; }
    constexpr bool draining() const { return (bits_ & kDraining) != 0; }
    constexpr SpanWord formatted_as(unsigned size_class) const {
      return SpanWord{next_epoch() | kFormatted | size_class};
    }
    constexpr SpanWord drained() const { return SpanWord{formatted_as(size_class()).bits_ | kDraining}; }

   private:
    static constexpr std::uint64_t kFormatted = 128;
    static constexpr std::uint64_t kDraining = 256;
    constexpr std::uint64_t next_epoch() const { return (bits_ | (2 * kDraining - 1)) + 1; }
    std::uint64_t bits_;
  };

  struct Request;
  enum class Reach : std::uint8_t { nearby, all_hinted, all };

  SpanWord span_word(std::uint32_t span) const noexcept { return SpanWord{spans_[span].word.load()}; }
  Word& class_bits(unsigned size_class, std::uint32_t span) const noexcept {
    return segment_.class_spans[size_class * class_words_ + span / 64];
  }
  bool keep_class(std::uint32_t span, unsigned size_class) noexcept;
  bool search_hinted(Request& request) noexcept;
  bool search_span(std::uint32_t span, Request& request) noexcept;
  bool search_blocks(std::uint32_t span, std::uint32_t first, std::uint32_t end, Request& request) noexcept;
  Status supply(Request& request) noexcept;
  Status grow(Request& request) noexcept;
  bool reclaim(Request& request, Reach reach) noexcept;
  bool reformat(std::uint32_t span, Request& request) noexcept;
  bool format(std::uint32_t span, SpanWord word, Request& request) noexcept;
  bool commit_states(std::uint32_t span, unsigned size_class) const noexcept;
  bool all_free(std::uint32_t span, unsigned size_class) const noexcept;
  bool restore_hints(std::optional<unsigned> only_class) noexcept;

  Segment& segment_;
  std::byte* base_;
  Span* spans_;
  Word* states_;
  std::uint64_t size_;
  std::uint64_t offset_;
  std::size_t class_words_;
};

inline bool Heap::try_allocate(BlockId block, unsigned size_class, ActorId actor,
                               Racy<Claim>& record) noexcept {
  const Claim found{block, state(block)};
  if (found.state.use() != Use::free) return false;
  const SpanWord word = span_word(block.span());
  if (!word.holds(size_class) || block.index() >= kClasses[size_class].blocks) return false;
  const Claim claim{block, found.state.then(Use::draft, actor)};
  record.store(claim);
  step("allocate.recorded");
  if (!advance(found, Use::draft, actor)) return false;
  step("allocate.claimed");
  // The load is sequentially consistent and follows the claim: it pairs with the scan in reformat().
  if ((span_word(block.span()).bits() == word.bits() && !word.draining()) ||
      keep_class(block.span(), size_class))
    return true;
  release(claim);
  return false;
}

inline std::optional<BlockId> Heap::locate(Ref ref) const noexcept {
  const std::uint64_t offset = ref.offset() - offset_;
  if (!ref || offset >= size_) return std::nullopt;
  const auto span = static_cast<std::uint32_t>(offset / kSpanBytes);
  const auto within = static_cast<std::uint32_t>(offset % kSpanBytes);
  const SpanWord word = span_word(span);
  const SizeClass& sizes = kClasses[word.size_class()];
  const std::uint32_t index = sizes.index_at(within);
  if (!word.formatted() || index * sizes.bytes != within || index >= sizes.blocks) return std::nullopt;
  return BlockId{span, index};
}

}  // namespace gracetree::host
