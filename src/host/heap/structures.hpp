// The table of structures: sets of blocks that are freed when one block, the root, has been.
//
// A structure's blocks are those in the spans of its pool, and its life is read off its root's state. So no
// path that frees a block knows of structures, and there is no moment between a root's free and its
// structure's at which a kill could lose anything. Sweeper frees the blocks, and then vacates the record.
//
// A structure may also share spans with others, so that a small one takes little memory. There its blocks are
// those whose states name its pool. The swap that claims a block writes that name, and later ones keep it.
//
// An allocator claims a block, notes a shared span and then reads the root's state, and a builder stores its
// mark and then reads it. A sweeper reads the root's state and then the marks, the notes and the blocks. One
// of the two sees the other.
#pragma once

#include "host/heap/heap.hpp"
#include "host/recovery/roster.hpp"

namespace gracetree::host {

enum class Spans : std::uint8_t { own, shared };

class Structures {
 public:
  // The records for structures that share spans. Release 0.7.0 does not see these, and so leaves them alone.
  static constexpr std::size_t kMoreRecords = 16384;

  Structures(Segment& segment, Heap& heap)
      : holdings_(segment.holdings), base_(segment.base()), heap_(heap) {}

  static constexpr Pool pool_of(Structure structure) {
    const auto name = static_cast<std::uint64_t>(structure);
    return static_cast<Pool>((name & kPoolMask) | (name >> kOpenerShift & kHighPoolMask) << kPoolBits);
  }

  // Until this is called, with a region of kMoreRecords records, every structure has spans of its own.
  void allow_sharing(std::span<std::byte> region) noexcept {
    holdings_.header->more_structures.store(static_cast<std::uint64_t>(region.data() - base_));
  }
  bool allows_sharing() const noexcept { return holdings_.header->more_structures.load() != 0; }

  // `root` is a draft of the actor's. Structure::none if every record is in use.
  Structure open(BlockVersion root, ActorId actor, Spans spans = Spans::own) noexcept;
  // Whether the root is still a draft or live. Any value is safe.
  bool alive(Structure structure) const noexcept {
    const std::optional<BlockVersion> root = root_of(structure);
    if (!root) return false;
    const BlockState state = heap_.state(root->block);
    return state == root->state || state == root->state.then(Use::live);
  }
  // Vacates a record that the actor died in opening. `still_dead` is asked after each read.
  template <class Check>
  void abandon(ActorId opener, Check still_dead) noexcept {
    for (const std::span<StructureRecord> records : used()) {
      for (StructureRecord& record : records) {
        const std::uint64_t word = record.word.load();
        if ((word & kOpenerAndPhase) == opening_by(opener) && still_dead())
          swap_if(record.word, word, word & ~kOpenerAndPhase);
      }
    }
  }

  // The spans that the structure's next block of the class goes to. Any value is safe.
  Format format_for(Structure structure, unsigned size_class) const noexcept {
    const StructureRecord* const record = record_of(structure);
    if (record == nullptr) return {size_class, Pool::common};
    const bool shares = (record->shared_classes[size_class / 64].load(kRelaxed) & bit(size_class)) != 0;
    return {size_class, shares ? Pool::shared : pool_of(structure)};
  }
  // Follows the claim of a block in Pool::shared.
  void note_shared_span(Structure structure, std::uint32_t span) noexcept {
    Word& spans = record_of(structure)->shared_spans;
    if ((spans.load() & bit(span)) == 0) spans.fetch_or(bit(span));
  }
  // A bit for each shared span that may have the structure's blocks, by its number modulo 64.
  std::uint64_t shared_spans(Structure structure) const noexcept {
    return record_of(structure)->shared_spans.load();
  }
  // Chooses the spans for the structure's later blocks of one class. The caller keeps it from being swept.
  void choose_spans(Structure structure, unsigned size_class, Spans spans) noexcept;

  // Keeps sweepers away from the structure, if it is alive afterwards, until the place is left or dropped.
  void add_builder(Place place, Structure structure) noexcept {
    set_bit(holdings_.writers[index_of(place.id) / 64], index_of(place.id));
    holdings_.builders[index_of(place.id)].store(mark_of(place, structure));
  }
  void drop_builder(ActorId id) noexcept { holdings_.builders[index_of(id)].store(0); }
  bool has_builder(Place place, Structure structure) const noexcept {
    return holdings_.builders[index_of(place.id)].load() == mark_of(place, structure);
  }

  // Visits the structures whose root's free is over, and whose records are not yet vacant.
  template <class Visit>
  void for_each_ended(Visit visit) const {
    for (const std::span<StructureRecord> records : used()) {
      for (const StructureRecord& record : records) {
        if (const Structure structure{record.word.load()}; has_ended(structure)) visit(structure);
      }
    }
  }
  // Whether the record is still this structure's.
  bool current(Structure structure) const noexcept {
    return record_of(structure)->word.load() == static_cast<std::uint64_t>(structure);
  }
  void vacate(Structure structure) noexcept;

 private:
  bool has_ended(Structure structure) const noexcept;
  Structure open_among(std::span<StructureRecord> records, Word& used, std::uint64_t first_pool,
                       BlockVersion root, ActorId actor, Spans spans) noexcept;

  // A record's word, and an open structure's name: generation 63..29, opener 28..12, phase 11..10, pool 9..0.
  // A name has no opener, and has the higher bits of the pool there.
  static constexpr unsigned kPoolBits = 10;
  static constexpr std::uint64_t kPoolMask = bit(kPoolBits) - 1;
  static constexpr std::uint64_t kHighPoolMask = 31;
  static constexpr std::uint64_t kOpening = bit(10);
  static constexpr std::uint64_t kOpen = bit(11);
  static constexpr unsigned kOpenerShift = 12;
  static constexpr std::uint64_t kGeneration = bit(kOpenerShift + kActorBits);
  static constexpr std::uint64_t kOpenerAndPhase = (kGeneration - 1) & ~kPoolMask;
  static_assert(kMaxStructures == kPoolMask);
  static_assert(kMaxStructures + kMoreRecords < static_cast<std::size_t>(Pool::shared));

  static constexpr std::uint64_t opening_by(ActorId actor) {
    return std::uint64_t{index_of(actor)} << kOpenerShift | kOpening;
  }
  static constexpr std::uint64_t mark_of(Place place, Structure structure) {
    const auto pool = static_cast<std::uint64_t>(pool_of(structure));
    return (place.life.token(place.id) << kPoolBits | (pool & kPoolMask)) ^ (pool >> kPoolBits) << 59;
  }
  std::span<StructureRecord> more_records() const noexcept {
    const std::uint64_t offset = holdings_.header->more_structures.load();
    return {reinterpret_cast<StructureRecord*>(base_ + offset), offset != 0 ? kMoreRecords : 0};
  }
  // The count is read first: it rises only once there are such records.
  std::array<std::span<StructureRecord>, 2> used() const noexcept {
    const std::uint64_t more = holdings_.header->more_structures_used.load();
    return {std::span(holdings_.header->structures).first(holdings_.header->structures_used.load()),
            more_records().first(more)};
  }
  // Null if the name is no structure's.
  StructureRecord* record_of(Structure structure) const noexcept {
    const auto pool = static_cast<std::size_t>(pool_of(structure));
    if (pool <= kMaxStructures) return pool != 0 ? &holdings_.header->structures[pool - 1] : nullptr;
    const std::span<StructureRecord> more = more_records();
    return pool - kMaxStructures <= more.size() ? &more[pool - kMaxStructures - 1] : nullptr;
  }
  std::optional<BlockVersion> root_of(Structure structure) const noexcept {
    const auto name = static_cast<std::uint64_t>(structure);
    const StructureRecord* const record = (name & kOpen) != 0 ? record_of(structure) : nullptr;
    if (record == nullptr) return std::nullopt;
    const BlockVersion root = record->root.load();
    return record->word.load() == name ? std::optional(root) : std::nullopt;
  }

  const Holdings& holdings_;
  std::byte* const base_;
  Heap& heap_;
};

}  // namespace gracetree::host
