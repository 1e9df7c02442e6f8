#include "classifier/counters/keeper.hpp"

#include <sys/sysinfo.h>

#include "classifier/details/details.hpp"
#include "classifier/table/directory.hpp"
#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/config/domains.hpp"

namespace gracetree::classifier {
namespace {

// The first page of each kind stays though it is empty, so that a counter comes and goes cheaply.
constexpr std::size_t kPagesKept = 1;

void set_owner(CounterHome& home, CounterPlace owner) {
  home.owner = owner;
  home.stamp = home.stamp.load().raised();
}

}  // namespace

std::uint64_t room_for_columns(const Domain& domain) {
  const cluster::ResumeState* const agent = cluster::ResumeState::find(domain);
  const std::uint64_t most = cluster::most_tally_bytes();
  if (agent == nullptr || most == 0) return 0;
  const std::uint64_t all = domain.counters().heap_bytes;
  return std::min(all - std::min(all, agent->heap_bytes + agent->cache_bytes), most);
}

bool CounterKeeper::open() try {
  if (stock_) return true;
  if (CounterSet* const set = CounterSet::find(domain_)) take_stock(*set);
  return stock_.has_value();
} catch (...) {
  stock_.reset();
  throw;
}

void CounterKeeper::take_stock(CounterSet& set) {
  if (set.homes_used == 0) set.lay_out(static_cast<std::uint32_t>(get_nprocs_conf()));
  const std::span column_pages =
      std::span(set.column_pages)
          .first(std::min<std::size_t>(set.column_pages.size(), CounterPlace::kNumbers / set.columns));
  Stock& stock = stock_.emplace(
      Stock{set, {domain_, set.home_pages, CounterSet::kHomesInPage}, {domain_, column_pages, set.columns}});
  stock.column_pages = stock.columns.end();
  stock.pages_beside_heap = room_for_columns(domain_) / kExtentUnitBytes;
  std::set<std::uint32_t> linked;
  set.for_each_home(domain_, [&](CounterHome& home, std::uint32_t number) {
    const CounterPlace place = set.index.find(home.name.load().hash());
    if (!place) return set_owner(home, {});
    stock.homes.claim(number);
    ++stock.homes_of_table[home.name.load().table];
    if (place.is_column()) linked.insert(place.number());
    if (const CounterPlace owner = home.owner; owner.is_column()) {
      stock.home_of_column[owner.number()] = number;
    } else {
      stock.without_column.insert(number);
    }
  });
  stock.last_removal = domain_.start_grace_period();
  for (std::uint32_t column = 0; column < stock.columns.end() * set.columns; ++column) {
    if (!column_pages[column / set.columns].load()) continue;
    stock.columns.claim(column);
    if (!linked.contains(column)) stock.unlinked.push_back({column, stock.last_removal});
  }
}

void CounterKeeper::add(const CounterName& name, std::uint64_t first_revision) {
  const auto refuse = [this] {
    was_short_ = true;
    throw Error("cannot take memory for a counter");
  };
  if (!open() && (make_page(domain_, domain_.root(CounterSet::kRoot)) != Status::ok || !open())) refuse();
  CounterSet& set = stock_->set;
  if (set.index.find(name.hash())) return;
  const std::optional<std::uint32_t> number = stock_->homes.take(CounterSet::kHomePages);
  if (!number) return refuse();
  if (*number >= set.homes_used) set.homes_used = *number + 1;
  CounterHome& made = home(*number);
  made.rest.store({0 - ++made.cell.packets, 0 - ++made.cell.bytes});
  made.name.store(name);
  made.stamp = made.stamp.load().begun_at(first_revision);
  set_owner(made, CounterPlace::home(name.hash(), *number));
  set.index.set(name.hash(), made.owner);
  stock_->without_column.insert(*number);
  ++stock_->homes_of_table[name.table];
}

// A counter that began no later than the live table's revision is the live table's, whatever this member
// knows.
void CounterKeeper::restore(const CounterName& name, std::uint64_t first_revision,
                            std::uint64_t live_revision) {
  if (const auto number = open() ? home_of(name) : std::nullopt; number && first_revision != 0) {
    const CounterStamp own = home(*number).stamp, given = own.begun_at(first_revision);
    if (own.first_revision() != 0 ? own == given : first_revision <= live_revision) {
      home(*number).stamp = given;
    } else {
      remove(name, *number);
    }
  }
  add(name, first_revision);
}

void CounterKeeper::show_to(const Table& table) {
  if (host::Word& known = TableAccess::header(table).counters; known == 0 && open())
    known = static_cast<std::uint64_t>(reinterpret_cast<std::byte*>(&stock_->set) - domain_.base());
}

// The column begins with the home's rest, so the store of the owner leaves the count as it is.
bool CounterKeeper::give_column(std::uint32_t number) {
  const std::optional<std::uint32_t> column = stock_->columns.take(stock_->column_pages);
  if (!column) return false;
  CounterSet& set = stock_->set;
  CounterHome& owner = home(number);
  CounterCell* const first = set.cell(domain_, *column, 0);
  for (std::size_t row = 0; row <= set.cores; ++row)
    first[row * set.columns].store(row == set.cores ? owner.rest.load() : CounterSum{});
  stock_->home_of_column[*column] = number;
  const std::uint64_t hash = owner.name.load().hash();
  set_owner(owner, CounterPlace::column(hash, *column));
  set.index.set(hash, owner.owner);
  return true;
}

void CounterKeeper::unlink_column(std::uint32_t column) {
  stock_->unlinked.push_back({column, domain_.start_grace_period()});
}

// Nothing reads the rest until the store of the owner, so a kill at any step leaves the same count.
void CounterKeeper::free_column(std::uint32_t column) {
  if (const auto used = stock_->home_of_column.extract(column)) {
    CounterHome& owner = home(used.mapped());
    owner.rest.store(stock_->set.sum_of_column(domain_, column));
    set_owner(owner, CounterPlace::home(owner.name.load().hash(), used.mapped()));
    stock_->without_column.insert(used.mapped());
  }
  stock_->columns.give_back(column);
}

void CounterKeeper::allow(std::uint64_t counters) {
  if (!open()) return;
  const std::size_t pages = (counters + kCountersForPage - 1) / kCountersForPage + stock_->pages_beside_heap;
  const std::size_t before = std::exchange(stock_->column_pages, pages);
  CounterSet& set = stock_->set;
  const std::size_t end = std::min(before, stock_->columns.end()) * set.columns;
  for (auto column = static_cast<std::uint32_t>(pages * set.columns); column < end; ++column) {
    const auto used = stock_->home_of_column.find(column);
    if (used == stock_->home_of_column.end()) continue;
    const std::uint64_t hash = home(used->second).name.load().hash();
    if (!set.index.find(hash).is_column()) continue;
    set.index.set(hash, CounterPlace::home(hash, used->second));
    unlink_column(column);
  }
  tend();
}

void CounterKeeper::tend() {
  if (!stock_) return;
  Stock& stock = *stock_;
  for (; !stock.unlinked.empty() && domain_.poll(stock.unlinked.front().ticket); stock.unlinked.pop_front())
    free_column(stock.unlinked.front().column);
  while (!stock.without_column.empty() && give_column(*stock.without_column.begin()))
    stock.without_column.erase(stock.without_column.begin());
  stock.columns.free_empty_pages(kPagesKept);
  // A stalled reader would hold every page of homes that came and went.
  if (stock.homes.end() > kPagesKept && domain_.poll(stock.last_removal))
    stock.homes.free_empty_pages(kPagesKept);
}

void CounterKeeper::pack() {
  if (!open()) return;
  if (!stock_->unlinked.empty() || !domain_.poll(stock_->last_removal))
    (void)domain_.synchronize(std::chrono::seconds(1));
  tend();
  stock_->columns.free_empty_pages(0);
  stock_->homes.free_empty_pages(0);
}

std::optional<std::uint32_t> CounterKeeper::home_of(const CounterName& name) const {
  const CounterPlace place = stock_->set.index.find(name.hash());
  if (!place) return std::nullopt;
  return place.is_column() ? stock_->home_of_column.at(place.number()) : place.number();
}

void CounterKeeper::remove(const CounterName& name, std::uint32_t number) {
  Stock& stock = *stock_;
  const CounterPlace place = stock.set.index.find(name.hash());
  if (const CounterPlace owner = home(number).owner; owner.is_column())
    stock.home_of_column.erase(owner.number());
  stock.set.index.set(name.hash(), {});
  set_owner(home(number), {});
  if (place.is_column()) unlink_column(place.number());
  stock.without_column.erase(number);
  stock.homes.give_back(number);
  if (--stock.homes_of_table[name.table] == 0) stock.homes_of_table.erase(name.table);
  if (number >= CounterSet::kHomesInPage) stock.last_removal = domain_.start_grace_period();
}

void CounterKeeper::review(const CounterName& name, const IsCounted& is_counted) {
  if (!open()) return;
  if (const auto number = home_of(name); number && !is_counted(name.key)) remove(name, *number);
}

void CounterKeeper::sweep(TableId id, const IsCounted& is_counted) {
  if (!open() || !stock_->homes_of_table.contains(id)) return;
  stock_->set.for_each_home(domain_, [&](const CounterHome& home, std::uint32_t /*number*/) {
    if (const CounterName name = home.name.load(); name.table == id) review(name, is_counted);
  });
}

std::map<TableId, FirstRevisions> CounterKeeper::first_revisions() {
  std::map<TableId, FirstRevisions> known;
  if (!open()) return known;
  stock_->set.for_each_home(domain_, [&](const CounterHome& home, std::uint32_t /*number*/) {
    if (const std::uint64_t revision = home.stamp.load().first_revision())
      known[home.name.load().table].emplace(home.name.load().hash(), revision);
  });
  return known;
}

}  // namespace gracetree::classifier
