#include "classifier/table/directory.hpp"

#include <fmt/format.h>

#include <charconv>
#include <mutex>

#include "classifier/cluster/member_domains.hpp"
#include "classifier/table/heap_full.hpp"
#include "cluster/protocol/invariant.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kRoot = "classifier.tables";
// Sizes that the heap has, so that 3 and 7 fill a span. The directory takes a block of the second size.
constexpr std::size_t kSlotBytes = 640 << 10;
constexpr std::size_t kUnlinkLogBytes = 288 << 10;
constexpr std::size_t kFirstWorkspace = offsetof(SlotBlock, header) + offsetof(TableHeader, workspaces);
static_assert(SlotBlock::kBytesBeforeFull + kFirstWorkspace + sizeof(Workspace) + sizeof(TableHeader::Tail) <=
                  kSlotBytes &&
              sizeof(UnlinkLog) <= kUnlinkLogBytes && sizeof(TableDirectory) <= kUnlinkLogBytes);
static_assert(SlotBlock::kBytesBeforeSmall + kFirstWorkspace + offsetof(Workspace, journal) +
                  offsetof(Journal, touches) + Journal::kTouchesInSmallSlot * sizeof(Journal::Touch) +
                  sizeof(TableHeader::Tail) <=
              TableDirectory::kSmallSlotBytes);

std::uint16_t hash_of_name(std::string_view name) {
  std::uint64_t hash = 0;
  for (const char letter : name) hash = mix(hash + static_cast<unsigned char>(letter));
  return static_cast<std::uint16_t>(hash);
}

// Calls `visit` for each slot whose table has the name, and for some others.
template <typename Visit>
void for_each_candidate(TableDirectory& directory, std::string_view name, Visit visit) {
  for (TableSlot& slot : directory.full_slots) visit(slot);
  const std::uint16_t hash = hash_of_name(name);
  for (std::size_t number = 0, count = directory.small.count; number < count; ++number) {
    if (directory.small.name_hashes[number] == hash) visit(directory.small.at(number));
  }
}

}  // namespace

// Sequentially consistent: pairs with the loads in LongView::follow().
void SharedUnlinkLog::add(Entry entry, std::uint16_t tag) {
  static std::mutex adding;
  const std::lock_guard lock(adding);
  const std::uint64_t place = count.load(std::memory_order_relaxed);
  tags[place % kSize].store(tag, std::memory_order_release);
  entries[place % kSize].store(entry, std::memory_order_release);
  count.store(place + 1);
}

void give_zeroed_block(const Domain& domain, Slot& slot, std::size_t bytes,
                       const std::function<void(std::byte*)>& prepare) {
  if (slot.load()) return;
  Processor processor(domain, "tables", Admission::exempt);
  Draft draft = processor.allocate(bytes);
  if (draft) std::memset(draft.data(), 0, bytes);
  if (draft && prepare) prepare(draft.data());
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
    const TableId seen = id();
    if (seen == kMainTable) return {};
    const TableName name = name_.load();
    if (id() == seen) return {seen, name};
  }
}

SlotBlock* TableSlot::block(const Domain& domain) const {
  const Ref block = block_.load();
  if (!block) return nullptr;
  const bool is_full = domain.block_bytes(block) == kSlotBytes;
  return reinterpret_cast<SlotBlock*>(domain.get<std::byte>(block) +
                                      (is_full ? SlotBlock::kBytesBeforeFull : SlotBlock::kBytesBeforeSmall));
}

void TableSlot::unlist() {
  unlisted_id_ = id();
  listed_id_ = kMainTable;
}

void TableSlot::free() {
  unlisted_id_ = kMainTable;
  listed_id_ = kMainTable;
}

TableSlot& TableDirectory::SmallSlots::at(std::size_t number) {
  std::byte* const heap = reinterpret_cast<std::byte*>(this) - own_offset;
  return reinterpret_cast<TableSlot*>(heap +
                                      pages[number / kSlotsInPage].load().offset())[number % kSlotsInPage];
}

TableDirectory* TableDirectory::find(const Domain& domain) {
  return domain.get<TableDirectory>(domain.root(kRoot).load());
}

TableDirectory& TableDirectory::make(const Domain& domain) {
  give_zeroed_block(domain, domain.root(kRoot), kUnlinkLogBytes);
  return *find(domain);
}

TableSlot& TableDirectory::furnish(const Domain& domain, TableId id, std::string_view name,
                                   bool for_lookups) {
  if (TableSlot* const own = slot_of(id)) return *own;
  const auto prepare = [](std::byte* block, Ref unlink_log, std::uint16_t ring_tag) {
    TableHeader& header = reinterpret_cast<SlotBlock*>(block)->header;
    if (header.identity != 0) return;
    header.workspaces_left_out = kWorkspaces - 1;
    header.unlink_log = unlink_log.offset();
    header.ring_tag = ring_tag;
  };
  if (!TableName::shown_as(name) && (first_small_id == kMainTable || id < first_small_id)) {
    auto* const slot = std::ranges::find(full_slots, kMainTable, &TableSlot::id);
    protocol::ensure(slot != full_slots.end(), "the log admits no more tables than there are full slots");
    give_zeroed_block(domain, slot->unlink_log_, kUnlinkLogBytes);
    give_zeroed_block(domain, slot->block_, kSlotBytes);
    prepare(reinterpret_cast<std::byte*>(slot->block(domain)), slot->unlink_log_.load(), 0);
    return *slot;
  }
  small.own_offset = static_cast<std::uint64_t>(reinterpret_cast<std::byte*>(&small) - domain.base());
  if (for_lookups) give_zeroed_block(domain, small.rings, sizeof(SharedRings));
  std::size_t number = 0;
  while (number < small.count && small.at(number).id() != kMainTable) ++number;
  protocol::ensure(number < small.name_hashes.size(), "the log admits no more tables than there are slots");
  give_zeroed_block(domain, small.pages[number / kSlotsInPage], kSmallSlotBytes);
  TableSlot& slot = small.at(number);
  give_zeroed_block(domain, slot.block_, kSmallSlotBytes, [&](std::byte* block) {
    prepare(block + SlotBlock::kBytesBeforeSmall, small.rings.load(), static_cast<std::uint16_t>(number + 1));
  });
  small.name_hashes[number] = hash_of_name(name);
  small.number_hints[id % small.number_hints.size()] = static_cast<std::uint16_t>(number);
  if (number == small.count) ++small.count;
  return slot;
}

void TableDirectory::assign(TableSlot& slot, TableId id, std::string_view name, bool is_listed) {
  if (slot.id() == id) return;
  slot.name_.store(TableName(name));
  (is_listed ? slot.listed_id_ : slot.unlisted_id_) = id;
}

std::vector<std::reference_wrapper<TableSlot>> TableDirectory::slots() {
  std::vector<std::reference_wrapper<TableSlot>> all(full_slots.begin(), full_slots.end());
  for (std::size_t number = 0, count = small.count; number < count; ++number)
    all.emplace_back(small.at(number));
  return all;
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
  return table.id != unfinished && table.id == slot.id() ? table : TableSlot::Occupant{};
}

TableSlot* TableDirectory::slot_named(std::string_view name) {
  for (;;) {
    const TableId before = unfinished;
    TableSlot* found = nullptr;
    TableId latest = kMainTable;
    for_each_candidate(*this, name, [&](TableSlot& slot) {
      if (const auto table = shown_in(slot); table.id > latest && table.name.view() == name) {
        latest = table.id;
        found = &slot;
      }
    });
    // The name may have passed to a slot that the search had left behind.
    if (found != nullptr || unfinished == before) return found;
  }
}

TableSlot* TableDirectory::slot_of(TableId id) {
  if (id == kMainTable) return nullptr;
  const std::size_t count = small.count, hint = small.number_hints[id % small.number_hints.size()];
  if (hint < count && small.at(hint).id() == id) return &small.at(hint);
  if (auto* const full = std::ranges::find(full_slots, id, &TableSlot::id); full != full_slots.end())
    return full;
  for (std::size_t number = 0; number < count; ++number) {
    if (small.at(number).id() == id) return &small.at(number);
  }
  return nullptr;
}

TableSlot* TableDirectory::slot_of_hidden_side(TableId shown) {
  const std::string name = TableName::of_hidden_side(shown);
  TableSlot* found = nullptr;
  for_each_candidate(*this, name, [&](TableSlot& slot) {
    if (slot.occupant().name.view() == name) found = &slot;
  });
  return found;
}

bool has_small_slots(const Domain& domain) {
  const TableDirectory* const directory = TableDirectory::find(domain);
  return directory != nullptr && directory->small.count != 0;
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
  SlotBlock& block = *slot.block(main.domain_);
  main.header_ = &block.header;
  main.locks_ = &block.locks;
  main.id_ = id;
  return main;
}

// No other writer can be alive, but in a copied segment the lock's dead holder might seem to be.
Table TableAccess::occupy(const Table& main, const TableSlot& slot, TableId id) {
  Table table = in_slot(main, slot, id);
  TableHeader& header = *table.header_;
  if (header.identity == 0) header.identity = main.header_->identity >> 32 << 32;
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
