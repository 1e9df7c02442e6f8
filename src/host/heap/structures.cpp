#include "host/heap/structures.hpp"

namespace gracetree::host {

Structure Structures::open(BlockVersion root, ActorId actor) noexcept {
  for (std::uint64_t pool = 1; pool <= kMaxStructures; ++pool) {
    StructureRecord& record = holdings_.header->structures[pool - 1];
    const std::uint64_t found = record.word.load();
    if ((found & kOpenerAndPhase) != 0) continue;
    raise(holdings_.header->structures_used, pool);
    const std::uint64_t name = (found + kGeneration) | pool;
    if (!swap_if(record.word, found, name | opening_by(actor))) continue;
    step("structure.opening");
    record.root.store(root);
    record.word.store(name | kOpen);
    step("structure.open");
    return Structure{name | kOpen};
  }
  return Structure::none;
}

// A root that is `freeing` may be under its handler, which can still read the structure. If that state
// belongs to a later use of the root's block, the sweep merely waits for that free.
bool Structures::has_ended(Structure structure) const noexcept {
  const std::optional<BlockVersion> root = root_of(structure);
  return root && !alive(structure) && heap_.state(root->block).use() != Use::freeing;
}

void Structures::vacate(Structure structure) noexcept {
  const auto word = static_cast<std::uint64_t>(structure);
  swap_if(record_of(structure).word, word, word & ~kOpenerAndPhase);
}

}  // namespace gracetree::host
