#include "classifier/table/directory.hpp"

#include <fmt/format.h>

#include <charconv>

#include "classifier/cluster/member_domains.hpp"
#include "classifier/table/heap_full.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kRoot = "classifier.tables";
// Sizes that the heap has, so that 3 and 7 fill a span. The directory takes a block of the second size.
constexpr std::size_t kSlotBytes = 640 << 10;
constexpr std::size_t kUnlinkLogBytes = 288 << 10;
static_assert(SlotBlock::bytes() <= kSlotBytes && sizeof(UnlinkLog) <= kUnlinkLogBytes &&
              sizeof(TableDirectory) <= kUnlinkLogBytes);

}  // namespace

void give_zeroed_block(const Domain& domain, Slot& slot, std::size_t bytes) {
  if (slot.load()) return;
  Processor processor(domain, "tables", Admission::exempt);
  Draft draft = processor.allocate(bytes);
  if (draft) std::memset(draft.data(), 0, bytes);
  const Status status = draft ? processor.replace(slot, std::move(draft)) : draft.status();
  if (status != Status::ok)
    throw_refusal(status, fmt::format("cannot take memory for a table: {}", to_string(status)));
}

bool TableName::is_valid(std::string_view name) {
  const auto is_alphanumeric = [](char c) {
    return (c >= '0' && c <= '9') || ((c | ' ') >= 'a' && (c | ' ') <= 'z');
  };
  const auto is_allowed = [&](char c) { return is_alphanumeric(c) || c == '.' || c == '_' || c == '-'; };
  return !name.empty() && name.size() <= kMaxTableNameBytes && is_alphanumeric(name.front()) &&
         std::ranges::all_of(name, is_allowed);
}

std::optional<TableId> TableName::shown_as(std::string_view name) {
  TableId id = kMainTable;
  if (!name.starts_with('~')) return std::nullopt;
  std::from_chars(name.data() + 1, name.data() + name.size(), id);
  return name == of_hidden_side(id) ? std::optional(id) : std::nullopt;
}

TableSlot::Occupant TableSlot::occupant() const {
  for (;;) {
    const Occupant seen{id.load(), name.load()};
    if (seen.id == kMainTable) return {};
    if (id.load() == seen.id) return seen;
  }
}

TableDirectory* TableDirectory::find(const Domain& domain) {
  return domain.get<TableDirectory>(domain.root(kRoot).load());
}

TableDirectory& TableDirectory::make(const Domain& domain) {
  give_zeroed_block(domain, domain.root(kRoot), kUnlinkLogBytes);
  return *find(domain);
}

void TableDirectory::furnish(const Domain& domain, TableSlot& slot) {
  give_zeroed_block(domain, slot.block, kSlotBytes);
  give_zeroed_block(domain, slot.unlink_log, kUnlinkLogBytes);
}

std::uint64_t TableDirectory::footprint(std::uint32_t slots) {
  const auto spans = [](std::uint64_t blocks, std::size_t bytes) {
    const std::uint64_t in_span = kExtentUnitBytes / bytes;
    return (blocks + in_span - 1) / in_span;
  };
  return slots == 0 ? 0 : (spans(slots, kSlotBytes) + spans(slots + 1, kUnlinkLogBytes)) * kExtentUnitBytes;
}

TableSlot::Occupant TableDirectory::shown_in(const TableSlot& slot) const {
  const TableSlot::Occupant table = slot.occupant();
  if (TableName::shown_as(table.name.view())) return {};
  // A table that could not be filled loses its id before it ceases to be the unfinished one.
  return table.id != unfinished && table.id == slot.id ? table : TableSlot::Occupant{};
}

TableSlot* TableDirectory::slot_named(std::string_view name) {
  for (;;) {
    const TableId before = unfinished;
    TableSlot* found = nullptr;
    for (TableId latest = kMainTable; TableSlot & slot : slots) {
      if (const auto table = shown_in(slot); table.id > latest && table.name.view() == name) {
        latest = table.id;
        found = &slot;
      }
    }
    // The name may have passed to a slot that the search had left behind.
    if (found != nullptr || unfinished == before) return found;
  }
}

TableSlot* TableDirectory::slot_of(TableId id) {
  for (TableSlot& slot : slots) {
    if (slot.id == id) return &slot;
  }
  return nullptr;
}

std::optional<Table> open_if_held(const Domain& domain, std::string_view name) {
  std::optional<Table> table = Table::open(domain);
  if (!table || name == kMainTableName) return table;
  TableDirectory* const directory = TableDirectory::find(domain);
  while (const TableSlot* const slot = directory != nullptr ? directory->slot_named(name) : nullptr) {
    if (const TableSlot::Occupant occupant = directory->shown_in(*slot); occupant.name.view() == name) {
      const Table named = TableAccess::in_slot(*std::move(table), *slot, occupant.id);
      return named.exists() ? std::optional(named) : std::nullopt;
    }
  }
  return std::nullopt;
}

std::optional<Table> Table::open(const Domain& domain, std::string_view name) {
  std::optional<Table> table = open_if_held(domain, name);
  if (!table && open(domain)) refuse_placed_table(domain, name);
  return table;
}

Table TableAccess::in_slot(Table main, const TableSlot& slot, TableId id) {
  SlotBlock& block = *main.domain_.get<SlotBlock>(slot.block.load());
  main.header_ = &block.header;
  main.locks_ = &block.locks;
  main.id_ = id;
  return main;
}

// No other writer can be alive, but in a copied segment the lock's dead holder might seem to be.
Table TableAccess::occupy(const Table& main, const TableSlot& slot, TableId id) {
  Table table = in_slot(main, slot, id);
  TableHeader& header = *table.header_;
  if (header.identity == 0) {
    header.workspaces_left_out = kWorkspaces - 1;
    header.unlink_log = slot.unlink_log.load().offset();
    header.identity = main.header_->identity >> 32 << 32;
  }
  table.locks_->lanes[0].unlock();
  table.locks_->forest.unlock();
  table.locks_->pruning.unlock();
  back_indexes(table);
  if (header.occupant != id) header.sets = header.earlier_sets_for = 0;
  header.occupant = id;
  return table;
}

Table TableAccess::vacate(Table table) {
  table.header_->occupant = table.id_ = kVacant;
  return table;
}

}  // namespace gracetree::classifier
