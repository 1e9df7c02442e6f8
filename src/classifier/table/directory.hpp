// The tables of a cluster's member other than `main`. Only the member's agent writes here.
//
// Each has a slot, whose heap block holds its header. A slot keeps that for good, since any process may still
// have a handle. A later table may take the slot; TableHeader::occupant tells handles so. A placed table that
// leaves the host keeps its slot, which is vacant until it is back and whole.
//
// A table that was created below FeatureLevel::k0_8 has a *full* slot, as release 0.7.0 reads it, with long
// rings of its own. Any other has a *small* slot, and all those share one set of rings.
#pragma once

#include <functional>
#include <vector>

#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// The occupant of a header whose table has been deleted.
inline constexpr TableId kVacant = UINT32_MAX;

// The limit on named tables below FeatureLevel::k0_8.
inline constexpr std::size_t kMaxFullSlotTables = 256;

// Unless the slot has a block. `prepare` gets the block before anyone else can. Throws Error if memory is
// short.
void give_zeroed_block(const Domain& domain, Slot& slot, std::size_t bytes,
                       const std::function<void(std::byte*)>& prepare = {});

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

// What the blocks of both kinds of slot end with. The replica has the bytes before it too; see SharedState.
struct SlotBlock {
  static constexpr std::size_t kBytesBeforeFull = 322'304, kBytesBeforeSmall = 2880;
  static constexpr std::size_t kReplicaBytes = (320 << 10) - kBytesBeforeFull;

  std::array<std::byte, kReplicaBytes> replica;
  std::array<std::byte, 64> compact;  // on a coordinator, in place of the next two
  TableLocks locks;
  TableHeader header;  // with one workspace, since the table has one writer

  static SlotBlock& of(TableHeader& header) {
    return *reinterpret_cast<SlotBlock*>(reinterpret_cast<std::byte*>(&header) - offsetof(SlotBlock, header));
  }
};

// The rings of all the small slots of a host.
struct SharedRings {
  SharedUnlinkLog unlinked;
  alignas(64) std::array<std::byte, 448 << 10> replica;  // see RecentEdits
};

class TableSlot {
 public:
  struct Occupant {
    TableId id = kMainTable;  // which stands for none
    TableName name;
  };

  // Any thread may ask these three. The name is written only while there is no id, and no id has two names.
  TableId id() const {
    const TableId listed = listed_id_;
    return listed != kMainTable ? listed : unlisted_id_.load();
  }
  Occupant occupant() const;
  // Null until the slot has been furnished.
  SlotBlock* block(const Domain& domain) const;

  // Release 0.7.0 would show a vacant slot as an empty table. It takes an unlisted one for free.
  void unlist();
  void list() { listed_id_ = id(); }
  void free();

 private:
  friend struct TableDirectory;

  std::atomic<TableId> listed_id_, unlisted_id_;
  host::Racy<TableName> name_;
  Slot block_, unlink_log_;  // The second is only for a full slot.
};
static_assert(sizeof(TableSlot) == 88, "as in release 0.7.0");

struct TableDirectory {
  // What a small slot takes of the heap, beside its 88 bytes of a page.
  static constexpr std::size_t kSmallSlotBytes = 20 << 10;

  // Null until a table has been created.
  static TableDirectory* find(const Domain& domain);
  // Throws Error if memory is short.
  static TableDirectory& make(const Domain& domain);
  // The heap that the directory and so many full slots take. Stored records are judged by it, so it must
  // never change.
  static std::uint64_t footprint(std::uint32_t slots);

  // Those that have ever been in use, and perhaps some more.
  std::vector<std::reference_wrapper<TableSlot>> slots();
  // The slot's table, unless that is hidden or still being restored.
  TableSlot::Occupant shown_in(const TableSlot& slot) const;
  // These three give null if there is none. At the end of a restore two tables may have the name, and the
  // later one counts.
  TableSlot* slot_named(std::string_view name);
  TableSlot* slot_of(TableId id);
  TableSlot* slot_of_hidden_side(TableId shown);

  // The steps that give a table its slot. The first finds the table's own, or else a free one, and may be
  // repeated. It throws Error if memory is short.
  TableSlot& furnish(const Domain& domain, TableId id, std::string_view name, bool for_lookups);
  void assign(TableSlot& slot, TableId id, std::string_view name, bool is_listed);

  std::atomic<TableId> last_id;
  std::atomic<std::uint32_t> peak;  // the most tables that there have been at once
  // The position of the last creation or deletion that passed its conditions. Its steps can all be repeated.
  std::atomic<std::uint64_t> decided_at;
  std::array<TableSlot, kMaxFullSlotTables + 1> full_slots;  // A restored table is built beside its namesake.
  // The table that a restore has created and has yet to fill, or kMainTable. It is set before the slot's id.
  std::atomic<TableId> unfinished;

  // Release 0.7.0 leaves the rest zero.

  std::atomic<bool> may_have_placements;  // Spares others the reading of the layout.
  // The first table that was created at FeatureLevel::k0_8, or kMainTable. It follows from the log.
  std::atomic<TableId> first_small_id;
  std::atomic<std::uint64_t> forest_bytes_at_most;  // see allowance.cpp

 private:
  static constexpr std::size_t kSlotsInPage = kSmallSlotBytes / sizeof(TableSlot);
  static constexpr std::size_t kPages = kMaxNamedTables / kSlotsInPage + 1;

 public:
  // Small slots are numbered from 0, and lie in pages that are made as they are needed.
  struct SmallSlots {
    TableSlot& at(std::size_t number);

    std::atomic<std::uint32_t> count;  // raised once the last one's page exists
    std::atomic<std::uint64_t> own_offset;
    Slot rings;
    std::array<Slot, kPages> pages;
    // Both of these are written before the slot's id. A later id may take an earlier one's hint.
    std::array<std::atomic<std::uint16_t>, kPages * kSlotsInPage> name_hashes;
    std::array<std::atomic<std::uint16_t>, 1 << 15> number_hints;  // by the id's low bits
  } small;
};

// Whether any table has had a small slot here. The tables may then be many.
bool has_small_slots(const Domain& domain);

// As Table::open(), but gives nothing in place of NotHeld.
std::optional<Table> open_if_held(const Domain& domain, std::string_view name);

}  // namespace gracetree::classifier
