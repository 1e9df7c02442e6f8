#include "classifier/cluster/replica/lookup/mover.hpp"

#include "classifier/cluster/replica/capacity.hpp"
#include "classifier/forest/compiler.hpp"
#include "classifier/forest/forest.hpp"
#include "classifier/write/editor.hpp"

namespace gracetree::classifier {
namespace {

// A step ends after either, and so takes about a millisecond.
constexpr std::uint32_t kBucketsInStep = 1 << 13;
constexpr std::uint64_t kBytesInStep = 128 << 10;
// A step does the share of a rebuild that so many edits would.
constexpr std::uint64_t kEditsInStep = 2048;

// What fails is left to a later move.
void move_rules(const Table& table, Editor& editor, Structure structure, Move& move) {
  const Index index = table.index();
  if (std::exchange(move.index, index.id()) != index.id()) move.bucket = 0;
  const std::uint32_t end = std::min(move.bucket + kBucketsInStep, index.bucket_count);
  for (; move.bucket < end && move.bytes < kBytesInStep; ++move.bucket) {
    for (unsigned slot = 0; slot < Bucket::kSlots; ++slot) {
      const Ref held = index.buckets[move.bucket].slots[slot].load();
      if (!is_block(held) || !move.plan.is_closed(held)) continue;
      const std::size_t bytes = table.domain().block_bytes(held);
      if (move.lacking[host::class_of(bytes)]) continue;
      Draft draft = move.processor.allocate(bytes, structure);
      if (!draft) {
        move.lacking.set(host::class_of(bytes));
        continue;
      }
      if (editor.relocate({Index::position_of(move.bucket, slot), held}, draft,
                          local_retirement(table.domain()).disposal) != Status::ok)
        return;
      move.bytes += bytes;
    }
  }
  move.is_over = move.bucket == index.bucket_count;
}

// An index shrinks only by further edits, and a rebuild that edits have begun ends only by further ones.
bool wants_new_index(const Table& table, const TableRoot& root, const Move& move) {
  std::uint64_t bytes = 0;
  for (const Slot& slot : root.indexes) {
    const Ref index = slot.load();
    if (index && move.plan.is_closed(index)) return true;
    bytes += index ? table.domain().block_bytes(index) : 0;
  }
  const std::uint64_t rules = table.totals().rules;
  const std::uint64_t least = IndexShape::for_rules(rules + rules / 8).bytes();
  const std::uint64_t rounding = TableAccess::takes_extent(table, least) ? kExtentUnitBytes : least / 8;
  return bytes > std::max(rules * kIndexBytesOfRule + kBytesOfTable / 2, least + rounding);
}

bool has_closed_forest(const Table& table, const TableRoot& root, const Move& move) {
  const Ref forest = root.forest.load();
  return forest &&
         (move.plan.is_closed(forest) || move.plan.is_closed(table.domain().get<Forest>(forest)->log));
}

}  // namespace

bool move_blocks(const Table& table, Move& move) {
  move.is_over = true;
  if (!table.exists() || !table.index()) return false;
  const WriterLock lock(table, move.processor, Grip::kFirm, {}, 0);
  if (!lock) return false;
  const Guard guard(move.processor);
  const TableRoot& root = *TableAccess::header(table).root_in(table.domain().base());
  Editor editor(table, lock, move.processor);
  if (editor.settle({}) != Status::ok) return false;
  move.plan.prepare(root.structure);
  bool wants_compiling = false;
  if (!std::exchange(move.has_begun, true)) {
    wants_compiling = has_closed_forest(table, root, move);
    if (wants_compiling) drop_compiled_form(table, move.processor);
    if (wants_new_index(table, root, move)) move.old_index = table.index().id();
  }
  // The table's own edits may have finished the rebuild since the last step.
  if (const Index index = table.index(); move.old_index == index.id()) {
    Rebuilder rebuilder(table, lock, move.processor);
    move.is_over = false;
    // A full heap may have no span for a new index until the rules have moved, so they go on without it.
    if (rebuilder.renew(table.totals().rules, kEditsInStep) != Status::ok) move.old_index = {};
    if (!rebuilder.active()) move.bytes = index.shape().bytes();
    wants_compiling = wants_compiling || !rebuilder.active();
  } else if (move.plan.concerns(root.structure)) {
    move_rules(table, editor, root.structure, move);
  }
  if (wants_compiling) TableAccess::header(table).tail().wants_compiling = true;
  return wants_compiling;
}

}  // namespace gracetree::classifier
