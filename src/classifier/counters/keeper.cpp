#include "classifier/counters/keeper.hpp"

#include <fmt/format.h>
#include <sys/sysinfo.h>

#include "classifier/details/details.hpp"
#include "classifier/table/directory.hpp"

namespace gracetree::classifier {
namespace {

// A load may bring as many new counters as it takes away, and so may the last load, which readers still hold.
constexpr std::uint32_t kMostColumns = 3 * kMaxCounters;

constexpr std::uint32_t columns_for(std::uint32_t cores) {
  constexpr std::uint32_t kInTwoLines = 8;
  return static_cast<std::uint32_t>(kExtentUnitBytes / sizeof(CounterCell) / (cores + 4) / kInTwoLines *
                                    kInTwoLines);
}
static_assert(columns_for(CounterSet::kMostCores) * std::tuple_size_v<decltype(CounterSet::pages)> >=
              kMostColumns);

}  // namespace

CounterSet* CounterKeeper::open() {
  if (set_ != nullptr) return set_;
  CounterSet* const set = CounterSet::find(domain_);
  if (set == nullptr) return nullptr;
  if (!set->pages[0].load()) {
    set->cores = std::clamp<std::uint32_t>(get_nprocs_conf(), 1, CounterSet::kMostCores);
    set->columns = columns_for(set->cores);
  }
  freed_.clear();
  const Ticket ticket = domain_.start_grace_period();
  for (std::uint32_t column = 0; column < set->columns_used; ++column) {
    CounterEntry& entry = set->entry(domain_, column);
    if (set->search(domain_.base(), entry.hash).second == &entry) continue;
    entry.hash = 0;
    freed_.push_back({&entry, ticket});
  }
  return set_ = set;
}

CounterEntry& CounterKeeper::take_column(CounterSet& set) {
  if (!freed_.empty() && domain_.poll(freed_.front().ticket)) {
    CounterEntry& entry = *freed_.front().entry;
    freed_.pop_front();
    return entry;
  }
  if (set.columns_used == kMostColumns) throw Error("cannot add a counter while a reader holds the old ones");
  if (Slot& page = set.pages[set.columns_used / set.columns]; !page.load()) {
    Processor processor(domain_, "counters", Admission::exempt);
    if (const Status status = processor.replace(page, processor.allocate_extent(kExtentUnitBytes));
        status != Status::ok)
      throw Error(fmt::format("cannot add a counter: {}", to_string(status)));
  }
  return set.entry(domain_, set.columns_used++);
}

void CounterKeeper::add(const Table& table, const RuleKey& key) {
  while (open() == nullptr) give_zeroed_block(domain_, domain_.root(CounterSet::kRoot), sizeof(CounterSet));
  const auto offset_of = [this](const void* item) {
    return static_cast<std::uint64_t>(static_cast<const std::byte*>(item) - domain_.base());
  };
  if (host::Word& known = TableAccess::header(table).counters; known == 0) known = offset_of(set_);
  const CounterName name{table.id(), key};
  const auto [link, found] = set_->search(domain_.base(), name.hash());
  if (found != nullptr) return;
  CounterEntry& entry = take_column(*set_);
  const auto halves = std::bit_cast<std::array<CounterSet::NameHalf, 2>>(name);
  for (const std::uint32_t half : {0U, 1U}) set_->name_half(entry, half).store(halves[half]);
  // Relaxed: the store of the hash releases these to local_counts(), and that of the link to Table::count().
  for (std::uint32_t core = 0; core <= set_->shared_row(); ++core) {
    set_->cell(entry, core).packets.store(0, std::memory_order_relaxed);
    set_->cell(entry, core).bytes.store(0, std::memory_order_relaxed);
  }
  entry.next = 0;
  entry.hash = name.hash();
  *link = offset_of(&entry);
}

void CounterKeeper::remove_unless_wanted(const Table& table, const CounterName& name) {
  const auto [link, entry] = set_->search(domain_.base(), name.hash());
  if (entry == nullptr) return;
  if (const Rule* rule = table.find(name.key); rule != nullptr && has_counter(details_of(*rule))) return;
  *link = entry->next.load();
  entry->hash = 0;
  freed_.push_back({entry, domain_.start_grace_period()});
}

void CounterKeeper::review(const Table& table, const RuleKey& key) {
  if (open() != nullptr) remove_unless_wanted(table, {table.id(), key});
}

void CounterKeeper::sweep(TableId id, const Table& table) {
  for (std::uint32_t column = 0; open() != nullptr && column < set_->columns_used; ++column) {
    CounterEntry& entry = set_->entry(domain_, column);
    if (const CounterName name = set_->name(entry); entry.hash != 0 && name.table == id)
      remove_unless_wanted(table, name);
  }
}

}  // namespace gracetree::classifier
