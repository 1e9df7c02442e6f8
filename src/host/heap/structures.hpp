// The table of structures: sets of blocks that are freed when one block, the root, has been.
//
// A structure's blocks are those in the spans of its pool, and its life is read off its root's state. So no
// path that frees a block knows of structures, and there is no moment between a root's free and its
// structure's at which a kill could lose anything. Sweeper frees the blocks, and then vacates the record.
//
// An allocator claims a block and then reads the root's state, and a builder stores its mark and then reads
// it. A sweeper reads the root's state and then the marks and the blocks. One of the two sees the other.
#pragma once

#include "host/heap/heap.hpp"
#include "host/recovery/roster.hpp"

namespace gracetree::host {

class Structures {
 public:
  Structures(Segment& segment, Heap& heap) : holdings_(segment.holdings), heap_(heap) {}

  static constexpr Pool pool_of(Structure structure) {
    return static_cast<Pool>(static_cast<std::uint64_t>(structure) & kPoolMask);
  }

  // `root` is a draft of the actor's. Structure::none if every record is in use.
  Structure open(BlockVersion root, ActorId actor) noexcept;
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
    for (StructureRecord& record : used()) {
      const std::uint64_t word = record.word.load();
      if ((word & kOpenerAndPhase) == opening_by(opener) && still_dead())
        swap_if(record.word, word, word & ~kOpenerAndPhase);
    }
  }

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
    for (const StructureRecord& record : used()) {
      if (const Structure structure{record.word.load()}; has_ended(structure)) visit(structure);
    }
  }
  // Whether the record is still this structure's.
  bool current(Structure structure) const noexcept {
    return record_of(structure).word.load() == static_cast<std::uint64_t>(structure);
  }
  void vacate(Structure structure) noexcept;

 private:
  bool has_ended(Structure structure) const noexcept;

  // A record's word, and an open structure's name: generation 63..29, opener 28..12, phase 11..10, pool 9..0.
  static constexpr std::uint64_t kPoolMask = bit(10) - 1;
  static constexpr std::uint64_t kOpening = bit(10);
  static constexpr std::uint64_t kOpen = bit(11);
  static constexpr unsigned kOpenerShift = 12;
  static constexpr std::uint64_t kGeneration = bit(kOpenerShift + kActorBits);
  static constexpr std::uint64_t kOpenerAndPhase = (kGeneration - 1) & ~kPoolMask;
  static_assert(kMaxStructures == kPoolMask);

  static constexpr std::uint64_t opening_by(ActorId actor) {
    return std::uint64_t{index_of(actor)} << kOpenerShift | kOpening;
  }
  static constexpr std::uint64_t mark_of(Place place, Structure structure) {
    return place.life.token(place.id) * (kPoolMask + 1) | static_cast<std::uint64_t>(pool_of(structure));
  }
  std::span<StructureRecord> used() const noexcept {
    return std::span(holdings_.header->structures).first(holdings_.header->structures_used.load());
  }
  StructureRecord& record_of(Structure structure) const noexcept {
    return holdings_.header->structures[static_cast<std::size_t>(pool_of(structure)) - 1];
  }
  std::optional<BlockVersion> root_of(Structure structure) const noexcept {
    if (pool_of(structure) == Pool::common || (static_cast<std::uint64_t>(structure) & kOpen) == 0)
      return std::nullopt;
    const BlockVersion root = record_of(structure).root.load();
    return current(structure) ? std::optional(root) : std::nullopt;
  }

  const Holdings& holdings_;
  Heap& heap_;
};

}  // namespace gracetree::host
