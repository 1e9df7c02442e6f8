// A processor's write side: drafts, replace and retire. intent.hpp has the argument for crash safety.
#pragma once

#include "gracetree/processor.hpp"
#include "host/read/sections.hpp"
#include "host/write/appender.hpp"
#include "host/write/collector.hpp"

namespace gracetree::host {

class Writer {
 public:
  Writer(Tracker& tracker, Place place, Sections& sections);

  Draft allocate(std::size_t bytes, Structure structure = Structure::none) noexcept;
  Draft allocate_extent(std::size_t bytes, Structure structure, Backing backing) noexcept;
  Status begin_structure(const Draft& root, Structure& structure, Spans spans = Spans::own) noexcept;
  // Keeps the structure's blocks until end_building(), which only Status::ok needs.
  Status begin_building(Structure structure) noexcept;
  void end_building() noexcept;
  // Follows each block that a builder adds to the structure.
  void note_built(Structure structure, std::size_t bytes) noexcept;
  void drop(Draft& draft) noexcept;
  Ref keep(Draft& draft) noexcept;
  // The same, for a block that is unknown to others, or that this writer's section keeps from being freed. A
  // rival may have made it live already.
  void make_live(Draft& draft) noexcept {
    if (draft.writer_ != this) return;  // it was given twice
    tracker_.heap.move(actor_.drafts[draft.index_].load(), Use::live);
    forget(draft);
  }

  // With no `expected`, replaces whatever is there. With no `draft`, erases.
  Status replace(Slot& slot, const Ref* expected, Draft* draft, const Change& change) noexcept;
  BatchResult replace(std::span<Swap> swaps, const Disposal& disposal) noexcept;
  void prefetch(Ref block) const noexcept {
    if (const std::optional<BlockId> id = tracker_.heap.locate(block)) tracker_.heap.prefetch_state(*id);
  }
  void prepare_to_retire(std::size_t bytes) noexcept;
  Status retire(Ref block, const Disposal& disposal) noexcept;
  Status defer(std::span<const std::byte> payload, const Disposal& disposal) noexcept;

  std::size_t collect() noexcept;
  void offer_frees() noexcept { collector_.offer(); }
  // Waits for this writer's ungated heap frees and runs them. Returns what is left of the limit.
  Duration finish_frees(Duration limit) noexcept;
  void open_gate(std::uint64_t gate) noexcept;

  // Also gives up the cached blocks.
  void release_queues() noexcept;
  void drop_drafts() noexcept;

 private:
  friend class Series;

  // One public call that retires, or a Series.
  struct Call {
    FreeParams terms;
    std::size_t more = 0;            // swaps that are to follow the present one
    Appender::Lane* lane = nullptr;  // that has bytes set aside, or entries to announce
    std::uint64_t appended = 0;      // to that lane
    Queue* announced = nullptr;      // the last that got entries
    std::uint64_t retired = 0;       // to the queues that have been announced
  };
  enum class Rivals : std::uint8_t { none, any };

  template <class Try>
  Status held_at_cap(Call& call, Try attempt) noexcept;
  bool wait_at_cap(std::optional<Instant>& since) noexcept;
  Status swap_in_series(Slot& slot, Ref expected, Draft* draft, const Disposal& disposal) noexcept;
  // Comes before any other use of the queues.
  void end_series() noexcept {
    if (series_gate_ != 0) [[unlikely]]
      announce_series();
  }
  void announce_series() noexcept;
  Status swap_in(Slot& slot, const Ref* expected, Draft* draft, const Change& change, Call& call,
                 Rivals rivals = Rivals::any) noexcept;
  bool swap(Slot& slot, Ref old, Draft* draft, const Change& change, std::span<const BlockVersion> retiring,
            Call& call, Rivals rivals) noexcept;
  Status reserve(std::span<const BlockVersion> blocks, Call& call) noexcept;
  void enqueue(std::span<const BlockVersion> blocks, std::uint64_t operation, Call& call) noexcept;
  void settle(Call& call) noexcept;
  // Another writer has usually had those lines since this one's last start.
  void prefetch_early_start() const noexcept {
    if (collector_.waiting() == 0) tracker_.grace.prefetch_start();
  }
  void start_early(const FreeParams& terms) noexcept;
  void after_retiring(Queue& queue, std::uint64_t count) noexcept;
  void collect_at(Instant time, std::uint64_t enough) noexcept;

  bool published(Ref block, BlockVersion& claim) noexcept;
  void confirm_erase(Slot& slot, std::uint64_t tombstone) noexcept;
  std::uint64_t offset_of(const Slot& slot) const noexcept;
  std::uint64_t next_operation(std::size_t frees) noexcept;
  bool valid(const Disposal& disposal) const noexcept;
  Status check(const Draft& draft) const noexcept;
  template <class Claimer>
  Draft make_draft(bool valid, Structure structure, Claimer claim) noexcept;
  Status claim_block(unsigned size_class, Structure structure, Racy<BlockVersion>& record,
                     BlockId& block) noexcept;
  void hand_out(Draft& draft, unsigned index, Ref block) noexcept;
  void allocate(std::span<const std::uint32_t> bytes, Structure structure, std::span<Draft> drafts) noexcept;
  void forget(Draft& draft) noexcept {
    drafts_held_ &= ~bit(draft.index_);
    draft.writer_ = nullptr;
  }

  Tracker& tracker_;
  ActorId id_;
  Actor& actor_;
  Sections& sections_;
  std::uint64_t drafts_held_ = 0;   // a bit for each of Actor::drafts
  Ticket newest_;                   // of this writer's latest retirement
  std::uint64_t until_stride_ = 0;  // retirements
  Appender appender_;
  BlockCache cache_;
  Collector collector_;
  Waiter waiter_{true};
  std::array<BlockVersion, kMaxAlsoRetired + 1> retiring_{};  // by the current swap
  Call series_{};
  std::uint64_t series_gate_ = 0;  // the lowest of its frees', or 0 if it has none to announce
  Life life_;
  bool building_ = false;
  std::array<std::uint32_t, kSizeClasses> built_bytes_{};  // since begin_building(), modulo 2^32
};

}  // namespace gracetree::host
