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
  const std::uint64_t least = IndexShape::for_rules(rules).bytes();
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
  const bool is_first = move.index == 0;
  const bool drops_forest = is_first && has_closed_forest(table, root, move);
  if (drops_forest) drop_compiled_form(table, move.processor);
  const bool renews = is_first && wants_new_index(table, root, move);
  if (renews) {
    move.index = table.index().id();
    move.bytes = table.index().shape().bytes();
    (void)Rebuilder(table, lock, move.processor).renew(table.totals().rules);
    move.is_over = false;
  } else if (move.plan.concerns(root.structure)) {
    move_rules(table, editor, root.structure, move);
  }
  if (drops_forest || renews) TableAccess::header(table).tail().wants_compiling = true;
  return drops_forest || renews;
}

}  // namespace gracetree::classifier
