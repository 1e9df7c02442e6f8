#include "classifier/cluster/replica/stored_tables.hpp"

#include "classifier/cluster/replica/compact/compact_store.hpp"
#include "classifier/cluster/replica/lookup/lookup_store.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"

namespace gracetree::classifier {
namespace {

bool is_compact(const Domain& domain) { return compact::Header::find(domain) != nullptr; }

SlotBlock& block_of(const Domain& domain, const TableSlot& slot) { return *slot.block(domain); }

compact::Header& compact_header(SlotBlock& block) {
  static_assert(sizeof(compact::Header) <= sizeof block.compact);
  return *reinterpret_cast<compact::Header*>(block.compact.data());
}

StoredTable with_lookups(TableId id, const Table& table, const ReplicaOptions& options) {
  SharedState& shared = SharedState::of(table);
  // An earlier release kept no history. A first change that was interrupted has yet to be recorded.
  if (shared.recorded_revision == 0 && table.revision() > 1) shared.recorded_revision = table.revision();
  return {id, std::make_unique<LookupStore>(table, shared, options), shared, table};
}

// Null if there is none, as for kMainTable.
const TableSlot* slot_of(const Domain& domain, TableId id) {
  TableDirectory* const directory = id != kMainTable ? TableDirectory::find(domain) : nullptr;
  return directory != nullptr ? directory->slot_of(id) : nullptr;
}

std::uint64_t size_in(const SharedState* shared, const Totals& table) {
  return (shared != nullptr ? shared->size.get() : std::nullopt).value_or(size_of(table, 0));
}

void add_layout(const Domain& domain, std::vector<TableInfo>& tables) {
  const Layout layout = StoredLayout::read(domain);
  for (const auto& [id, rollout] : layout.rollouts) {
    const auto table = std::ranges::find(tables, id, &TableInfo::id);
    const TableSlot* const hidden = slot_of(domain, rollout.second);
    if (table == tables.end() || hidden == nullptr) continue;
    table->staged_on = rollout.selector_texts();
    table->used_bytes += SharedState::of(block_of(domain, *hidden)).size.get().value_or(0);
  }
  for (const auto& [id, placement] : layout.placements) {
    auto table = std::ranges::find(tables, id, &TableInfo::id);
    if (table == tables.end()) {
      table = tables.insert(table, {.name = placement.name,
                                    .id = id,
                                    .unfinished_restore = tables.front().unfinished_restore,
                                    .is_held = false});
    }
    table->placed_on = placement.selector_texts();
    table->used_bytes = placement.allotted.bytes;
  }
}

}  // namespace

std::shared_ptr<Processor> replica_processor(const Domain& domain) {
  thread_local std::map<const std::byte*, std::weak_ptr<Processor>> processors;
  if (auto known = processors[domain.base()].lock()) return known;
  std::erase_if(processors, [](const auto& each) { return each.second.expired(); });
  auto made = std::make_shared<Processor>(domain, kReplicaProcessorName, Admission::exempt);
  processors[domain.base()] = made;
  return made;
}

StoredTable open_main_table(const Domain& domain, const ReplicaOptions& options) {
  if (!is_compact(domain) && (!options.compact || TableAccess::open(domain)))
    return with_lookups(kMainTable, TableAccess::create(domain), options);
  return {kMainTable, std::make_unique<compact::Store>(domain, compact::Header::of(domain), options),
          SharedState::of(domain), std::nullopt};
}

StoredTable open_named_table(const Domain& domain, const TableSlot& slot, const ReplicaOptions& options) {
  SlotBlock& block = block_of(domain, slot);
  const TableId shown_as = TableName::shown_as(slot.occupant().name.view()).value_or(slot.id());
  if (is_compact(domain)) {
    return {slot.id(), std::make_unique<compact::Store>(domain, compact_header(block), options),
            SharedState::of(block), std::nullopt, shown_as};
  }
  // A table whose deletion was interrupted stays vacant.
  StoredTable table = with_lookups(
      slot.id(), TableAccess::occupy(TableAccess::create(domain), slot, block.header.occupant), options);
  table.shown_as = shown_as;
  return table;
}

TableSlot& make_named_table(const Domain& domain, TableId id, std::string_view name, bool stays_vacant) {
  TableDirectory& directory = TableDirectory::make(domain);
  const bool for_lookups = !is_compact(domain);
  TableSlot& slot = directory.furnish(domain, id, name, for_lookups);
  SlotBlock& block = block_of(domain, slot);
  SharedState::of(block).reset(block.header.has_small_slot());
  if (for_lookups) TableAccess::occupy(TableAccess::create(domain), slot, stays_vacant ? kVacant : id);
  directory.assign(slot, id, name, !(for_lookups && stays_vacant));
  return slot;
}

bool is_vacant(const Domain& domain, const TableSlot& slot) {
  return !is_compact(domain) && block_of(domain, slot).header.occupant == kVacant;
}

void reveal(const Domain& domain, TableSlot& slot) {
  block_of(domain, slot).header.occupant = slot.id();
  slot.list();
}

std::optional<Table> open_hidden_side(const Table& table) {
  const TableId id = SharedState::of(table).hidden_side;
  const TableSlot* const slot = slot_of(table.domain(), id);
  return slot != nullptr ? std::optional(TableAccess::in_slot(table, *slot, id)) : std::nullopt;
}

compact::Header* find_compact_table(const Domain& domain, TableId id) {
  if (!is_compact(domain) || id == kMainTable) return compact::Header::find(domain);
  const TableSlot* const slot = slot_of(domain, id);
  return slot != nullptr ? &compact_header(block_of(domain, *slot)) : nullptr;
}

compact::Header* find_compact_table(const Domain& domain, std::string_view name) {
  if (!is_compact(domain) || name == kMainTableName) return compact::Header::find(domain);
  TableDirectory* const directory = TableDirectory::find(domain);
  const TableSlot* const slot = directory != nullptr ? directory->slot_named(name) : nullptr;
  return slot != nullptr ? &compact_header(block_of(domain, *slot)) : nullptr;
}

std::vector<TableInfo> list_tables(const Domain& domain) {
  const compact::Header* const compact = compact::Header::find(domain);
  const std::optional<Table> main = compact == nullptr ? TableAccess::open(domain) : std::nullopt;
  std::vector<TableInfo> tables;
  if (compact == nullptr && !main) return tables;
  const Totals totals = main ? main->totals() : compact->totals(domain);
  const SharedState* const shared = SharedState::find(domain);
  tables.push_back({std::string(kMainTableName), kMainTable, totals.revision, totals.rules,
                    shared != nullptr ? shared->footprint(totals) : size_of(totals, 0),
                    size_in(shared, totals), shared != nullptr ? shared->limits.quota.get() : std::nullopt});
  tables.front().unfinished_restore = shared != nullptr && shared->restore_mark != 0;
  TableDirectory* const directory = TableDirectory::find(domain);
  if (directory == nullptr) return tables;
  bool has_hidden = false;
  for (const TableSlot& slot : directory->slots()) {
    const auto [id, name] = directory->shown_in(slot);
    has_hidden = has_hidden || id != slot.id();
    if (id == kMainTable || is_vacant(domain, slot)) continue;
    SlotBlock& block = block_of(domain, slot);
    const Totals own =
        main ? TableAccess::in_slot(*main, slot, id).totals() : compact_header(block).totals(domain);
    tables.push_back({std::string(name.view()), id, own.revision, own.rules,
                      own.revision != 0 ? SharedState::of(block).footprint(own) : 0,
                      size_in(&SharedState::of(block), own), SharedState::of(block).limits.quota.get()});
    tables.back().unfinished_restore = tables.front().unfinished_restore;
  }
  if (has_hidden || directory->may_have_placements) add_layout(domain, tables);
  // As in TableDirectory::slot_named(), the later of two namesakes counts.
  std::sort(tables.begin() + 1, tables.end(), [](const TableInfo& a, const TableInfo& b) {
    return std::tie(a.name, b.id) < std::tie(b.name, a.id);
  });
  const auto are_namesakes = [](const TableInfo& a, const TableInfo& b) { return a.name == b.name; };
  tables.erase(std::unique(tables.begin(), tables.end(), are_namesakes), tables.end());
  return tables;
}

std::optional<TableStatus> table_status(const Domain& domain, const cluster::Config& config) {
  const std::vector<TableInfo> tables = list_tables(domain);
  if (tables.empty()) return std::nullopt;
  const SharedState* const shared = SharedState::find(domain);
  const TableInfo& main = tables.front();
  const std::uint64_t own = shared != nullptr && !main.staged_on.empty() ? main.size_bytes : main.used_bytes;
  return TableStatus{main.revision, main.rules, own + (shared != nullptr ? shared->named_bytes.load() : 0),
                     room_for(domain, config).room};
}

}  // namespace gracetree::classifier
