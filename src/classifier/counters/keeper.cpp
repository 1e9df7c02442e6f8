#include "classifier/counters/keeper.hpp"

#include <fmt/format.h>
#include <sys/sysinfo.h>

#include "classifier/details/details.hpp"
#include "classifier/index/rebuild.hpp"
#include "classifier/table/directory.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kProcessorName = "counters";

// A load may bring as many new counters as it takes away, and so may the last load, which readers still hold.
constexpr std::uint32_t kMostColumns = 3 * kMaxCounters;

constexpr std::uint32_t columns_for(std::uint32_t cores) {
  constexpr std::uint32_t kInTwoLines = 8;
  return static_cast<std::uint32_t>(kExtentUnitBytes / sizeof(CounterCell) /
                                    (cores + CounterSet::kOtherRows) / kInTwoLines * kInTwoLines);
}
static_assert(columns_for(CounterSet::kMostCores) * std::tuple_size_v<decltype(CounterSet::pages)> >=
              kMostColumns);

}  // namespace

CounterSet* CounterKeeper::open() try {
  if (set_ != nullptr) return set_;
  set_ = CounterSet::find(domain_);
  if (set_ == nullptr) return nullptr;
  if (set_->pages_used == 0) {
    set_->cores = std::clamp<std::uint32_t>(get_nprocs_conf(), 1, CounterSet::kMostCores);
    set_->columns = columns_for(set_->cores);
  }
  const Ticket ticket = domain_.start_grace_period();
  for (Slot& slot : set_->pages) {
    if (slot.load()) adopt(slot, ticket);
  }
  free_empty_pages();
  return set_;
} catch (...) {
  set_ = nullptr;
  pages_.clear();
  moving_.clear();
  throw;
}

void CounterKeeper::adopt(Slot& slot, Ticket usable) {
  const std::span entries(domain_.get<CounterEntry>(slot.load()), set_->columns);
  Page& page = pages_.emplace(entries.data(), Page{&slot}).first->second;
  for (CounterEntry& entry : entries) {
    CounterEntry* const linked = set_->search(domain_.base(), entry.hash).second;
    if (linked == &entry) continue;
    if (linked != nullptr && set_->origin(*linked) == offset_of(&entry)) {
      moving_.insert(linked);
      continue;
    }
    entry.hash = 0;
    page.freed.push_back({&entry, usable});
  }
}

void CounterKeeper::add_page() {
  if (pages_.size() * set_->columns >= kMostColumns)
    throw Error("cannot add a counter while a reader holds the old ones");
  std::uint32_t number = 0;
  while (set_->pages[number].load()) ++number;
  set_->pages_used = std::max(set_->pages_used.load(), number + 1);
  Processor processor(domain_, kProcessorName, Admission::exempt);
  const Status status = processor.replace(set_->pages[number], processor.allocate_extent(kExtentUnitBytes));
  was_short_ = status != Status::ok;
  if (was_short_) throw Error(fmt::format("cannot add a counter: {}", to_string(status)));
  adopt(set_->pages[number], Ticket{});
}

// The room counts only the counters that are left. A page that cannot be retired now goes with the next.
void CounterKeeper::free_empty_pages() {
  std::erase_if(pages_, [this](const auto& each) {
    const auto& [first, page] = each;
    return first != last_taken_from_ && page.freed.size() == set_->columns &&
           Processor(domain_, kProcessorName, Admission::exempt)
                   .erase(*page.slot, page.slot->load(), local_retirement(domain_)) == Status::ok;
  });
}

CounterEntry& CounterKeeper::take_column() {
  for (;; add_page()) {
    for (auto& [first, page] : pages_) {
      if (page.freed.empty() || !domain_.poll(page.freed.front().ticket)) continue;
      CounterEntry& entry = *page.freed.front().entry;
      page.freed.pop_front();
      if (std::exchange(last_taken_from_, first) != first) free_empty_pages();
      return entry;
    }
  }
}

std::uint64_t CounterKeeper::offset_of(const void* item) const {
  return static_cast<std::uint64_t>(static_cast<const std::byte*>(item) - domain_.base());
}

std::uint64_t CounterKeeper::make_entry(const CounterName& name, std::uint64_t origin, std::uint64_t next) {
  CounterEntry& entry = take_column();
  const auto halves = std::bit_cast<std::array<CounterSet::NameHalf, 2>>(name);
  for (const std::uint32_t half : {0U, 1U}) set_->name_half(entry, half).store(halves[half]);
  // Relaxed: the store of the hash releases these to local_counts(), and that of the link to Table::count().
  for (std::uint32_t core = 0; core <= set_->shared_row(); ++core) {
    set_->cell(entry, core).packets.store(0, std::memory_order_relaxed);
    set_->cell(entry, core).bytes.store(0, std::memory_order_relaxed);
  }
  set_->inherited(entry).packets = 0;
  set_->inherited(entry).bytes = 0;
  set_->origin(entry) = origin;
  entry.next = next;
  entry.hash = name.hash();
  return offset_of(&entry);
}

void CounterKeeper::free_column(CounterEntry& unlinked) {
  unlinked.hash = 0;
  Page& page = std::prev(pages_.upper_bound(&unlinked))->second;
  page.freed.push_back({&unlinked, domain_.start_grace_period()});
  if (page.freed.size() == set_->columns) free_empty_pages();
}

void CounterKeeper::add(const Table& table, const RuleKey& key) {
  if (open() == nullptr) {
    was_short_ = true;  // unless this returns
    give_zeroed_block(domain_, domain_.root(CounterSet::kRoot), sizeof(CounterSet));
    was_short_ = false;
  }
  CounterSet& set = *open();
  if (host::Word& known = TableAccess::header(table).counters; known == 0) known = offset_of(&set);
  const CounterName name{table.id(), key};
  const auto [link, found] = set.search(domain_.base(), name.hash());
  if (found == nullptr) *link = make_entry(name, {}, 0);
}

// Until the store to origin() nothing reads inherited(), so a kill at any step leaves the same sum.
bool CounterKeeper::end_moves(std::chrono::seconds patience) {
  if (domain_.synchronize(patience) != Status::ok) return false;
  while (!moving_.empty()) {
    CounterEntry& entry = *moving_.extract(moving_.begin()).value();
    auto& old = *reinterpret_cast<CounterEntry*>(domain_.base() + set_->origin(entry));
    const CounterSet::Sum sum = set_->sum(old, nullptr);
    set_->inherited(entry).packets = sum.packets;
    set_->inherited(entry).bytes = sum.bytes;
    set_->origin(entry) = 0;
    ++set_->moves_ended;
    free_column(old);
  }
  return true;
}

// An empty entry takes each one's place. The old one is its origin, and so still counts.
void CounterKeeper::pack() {
  if (open() == nullptr || (!moving_.empty() && !end_moves(std::chrono::seconds(1)))) return;
  std::size_t live = 0;
  for (const auto& [first, page] : pages_) live += set_->columns - page.freed.size();
  std::vector<CounterEntry*> moved;
  std::size_t columns_kept = 0;
  for (const auto& [first, page] : pages_) {
    for (CounterEntry& entry : std::span(first, columns_kept >= live ? set_->columns : 0)) {
      if (entry.hash != 0) moved.push_back(&entry);
    }
    if (page.freed.size() != set_->columns) columns_kept += set_->columns;
  }
  // After this, every free column may be taken.
  if (moved.empty() || domain_.synchronize(std::chrono::seconds(1)) != Status::ok) return;
  for (CounterEntry* const old : moved) {
    const std::uint64_t entry = make_entry(set_->name(*old), offset_of(old), old->next);
    moving_.insert(CounterEntry::at(domain_, entry));
    *set_->search(domain_.base(), old->hash).first = entry;
  }
  end_moves(std::chrono::seconds(10));
}

void CounterKeeper::remove_unless_wanted(const Table& table, const CounterName& name) {
  const auto [link, entry] = set_->search(domain_.base(), name.hash());
  if (entry == nullptr) return;
  if (const Rule* rule = table.find(name.key); rule != nullptr && has_counter(details_of(*rule))) return;
  *link = entry->next.load();
  moving_.erase(entry);
  if (CounterEntry* const old = CounterEntry::at(domain_, set_->origin(*entry))) free_column(*old);
  free_column(*entry);
}

void CounterKeeper::review(const Table& table, const RuleKey& key) {
  if (open() != nullptr) remove_unless_wanted(table, {table.id(), key});
}

void CounterKeeper::sweep(TableId id, const Table& table) {
  if (open() == nullptr) return;
  set_->for_each_entry(domain_, [&](CounterEntry& entry) {
    if (const CounterName name = set_->name(entry); name.table == id) remove_unless_wanted(table, name);
  });
}

}  // namespace gracetree::classifier
