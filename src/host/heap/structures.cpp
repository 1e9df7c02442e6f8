#include "host/heap/structures.hpp"

namespace gracetree::host {

Structure Structures::open(BlockVersion root, ActorId actor, Spans spans) noexcept {
  HoldingsHeader& header = *holdings_.header;
  if (spans == Spans::shared && allows_sharing())
    return open_among(more_records(), header.more_structures_used, kMaxStructures + 1, root, actor, spans);
  return open_among(header.structures, header.structures_used, 1, root, actor, Spans::own);
}

Structure Structures::open_among(std::span<StructureRecord> records, Word& used, std::uint64_t first_pool,
                                 BlockVersion root, ActorId actor, Spans spans) noexcept {
  for (std::size_t index = 0; index < records.size(); ++index) {
    StructureRecord& record = records[index];
    const std::uint64_t found = record.word.load();
    if ((found & kOpenerAndPhase) != 0 || (first_pool == 1 && record.shared_spans.load() != 0)) continue;
    raise(used, index + 1);
    const std::uint64_t pool = first_pool + index;
    const std::uint64_t vacant = (found + kGeneration) | (pool & kPoolMask);
    if (!swap_if(record.word, found, vacant | opening_by(actor))) continue;
    step("structure.opening");
    record.root.store(root);
    for (Word& classes : record.shared_classes) classes.store(spans == Spans::shared ? UINT64_MAX : 0);
    record.shared_spans.store(0);
    const std::uint64_t name = vacant | pool >> kPoolBits << kOpenerShift | kOpen;
    record.word.store(name);
    step("structure.open");
    return Structure{name};
  }
  return Structure::none;
}

void Structures::choose_spans(Structure structure, unsigned size_class, Spans spans) noexcept {
  Word& classes = record_of(structure)->shared_classes[size_class / 64];
  spans == Spans::shared ? classes.fetch_or(bit(size_class)) : classes.fetch_and(~bit(size_class));
}

// A root that is `freeing` may be under its handler, which can still read the structure. If that state
// belongs to a later use of the root's block, the sweep merely waits for that free.
//
// Release 0.7.0 vacates a record without looking into shared spans. So a vacant record of those that it sees
// is swept once more if it notes any such span, and is not opened until then.
bool Structures::has_ended(Structure structure) const noexcept {
  if (const auto word = static_cast<std::uint64_t>(structure); (word & kOpenerAndPhase) == 0) {
    const StructureRecord* const record = record_of(structure);
    return record != nullptr && record->shared_spans.load() != 0 && record->word.load() == word;
  }
  const std::optional<BlockVersion> root = root_of(structure);
  return root && !alive(structure) && heap_.state(root->block).use() != Use::freeing;
}

void Structures::vacate(Structure structure) noexcept {
  const auto word = static_cast<std::uint64_t>(structure);
  StructureRecord* const record = record_of(structure);
  if (record == nullptr) return;
  if ((word & kOpenerAndPhase) != 0) {
    swap_if(record->word, word, word & ~kOpenerAndPhase);
  } else if (const std::uint64_t noted = record->shared_spans.load(); record->word.load() == word) {
    swap_if(record->shared_spans, noted, 0);
  }
}

}  // namespace gracetree::host
