// The tables of a cluster's member other than `main`. Only the member's agent writes here.
//
// Each has a slot, whose two heap blocks hold its header and its unlink log. A slot keeps them for good,
// since any process may still have a handle. A later table may take the slot; TableHeader::occupant tells
// handles so. A placed table that leaves the host keeps its slot, which is vacant until it is back and whole.
#pragma once

#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// The occupant of a header whose table has been deleted.
inline constexpr TableId kVacant = UINT32_MAX;

// Unless the slot has a block. Throws Error if memory is short.
void give_zeroed_block(const Domain& domain, Slot& slot, std::size_t bytes);

class TableName {
 public:
  static bool is_valid(std::string_view name);
  // A rollout's hidden table has a name that no other can have, and that gives the id of the rollout's table.
  static std::string of_hidden_side(TableId shown) { return '~' + std::to_string(shown); }
  static std::optional<TableId> shown_as(std::string_view name);

  TableName() = default;
  explicit TableName(std::string_view name) { name.copy(text_.data(), kMaxTableNameBytes); }
  std::string_view view() const { return text_.data(); }

 private:
  std::array<char, kMaxTableNameBytes + 1> text_{};
};

// What a slot's first block holds.
struct SlotBlock {
  static constexpr std::size_t kReplicaBytes = 320 << 10;

  std::array<std::byte, kReplicaBytes> replica;
  std::array<std::byte, 64> compact;  // on a coordinator, in place of the next two
  TableLocks locks;
  TableHeader header;  // with one workspace, since the table has one writer

  static constexpr std::size_t bytes() { return sizeof(SlotBlock) - (kWorkspaces - 1) * sizeof(Workspace); }
  static SlotBlock& of(TableHeader& header) {
    return *reinterpret_cast<SlotBlock*>(reinterpret_cast<std::byte*>(&header) - offsetof(SlotBlock, header));
  }
};

struct TableSlot {
  struct Occupant {
    TableId id = kMainTable;  // which stands for none
    TableName name;
  };

  // Any thread may ask. The name is written only while the id is kMainTable, and no id comes twice.
  Occupant occupant() const;

  std::atomic<TableId> id;
  host::Racy<TableName> name;
  Slot block, unlink_log;
};

struct TableDirectory {
  // Null until a table has been created.
  static TableDirectory* find(const Domain& domain);
  // These two throw Error if memory is short.
  static TableDirectory& make(const Domain& domain);
  static void furnish(const Domain& domain, TableSlot& slot);
  // The heap that the directory and so many slots take. Stored records are judged by it, so it must never
  // change.
  static std::uint64_t footprint(std::uint32_t slots);

  // The slot's table, unless that is hidden or still being restored.
  TableSlot::Occupant shown_in(const TableSlot& slot) const;
  // Null if there is none. At the end of a restore two tables may have the name, and the later one counts.
  TableSlot* slot_named(std::string_view name);
  // Null if there is none. The id kMainTable gives the first free slot.
  TableSlot* slot_of(TableId id);

  std::atomic<TableId> last_id;
  std::atomic<std::uint32_t> peak;  // the most tables that there have been at once
  // The position of the last creation or deletion that passed its conditions. Its steps can all be repeated.
  std::atomic<std::uint64_t> decided_at;
  std::array<TableSlot, kMaxNamedTables + 1> slots;  // A restored table is built beside its namesake.
  // The table that a restore has created and has yet to fill, or kMainTable. It is set before the slot's id.
  std::atomic<TableId> unfinished;
  std::atomic<bool> may_have_placements;  // Spares others the reading of the layout.
};

// As Table::open(), but gives nothing in place of NotHeld.
std::optional<Table> open_if_held(const Domain& domain, std::string_view name);

}  // namespace gracetree::classifier
