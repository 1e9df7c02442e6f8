// Gives rules their counters, and takes them back. For the applier's thread.
//
// A counter is added before a lookup can find its rule, and removed after none can. Every step may be
// repeated, so a killed agent leaves at most counters without rules, which sweep() removes. Only pack() waits
// for readers.
#pragma once

#include <deque>
#include <functional>
#include <unordered_map>

#include "classifier/cluster/records/table_list.hpp"
#include "classifier/counters/layout.hpp"
#include "classifier/counters/pages.hpp"

namespace gracetree::classifier {

// The room has a page of columns for so many counters, which is enough for 127 cores.
inline constexpr std::uint32_t kCountersForPage = 1024;

// What a host with more cores has for columns beside its heap.
std::uint64_t room_for_columns(const Domain& domain);

class CounterKeeper {
 public:
  // Whether a table has a rule with the key that wants a counter.
  using IsCounted = std::function<bool(const RuleKey&)>;

  explicit CounterKeeper(Domain domain) : domain_(std::move(domain)) {}

  // Unless the name has a counter. Throws Error if memory is short.
  void add(const CounterName& name, std::uint64_t first_revision);
  // The same, but replaces a counter of that name that began at another revision. The table is still at
  // `live_revision`.
  void restore(const CounterName& name, std::uint64_t first_revision, std::uint64_t live_revision);
  // Lets the table's readers count, once a counter has been added.
  void show_to(const Table& table);
  // Removes the name's counter, unless it is wanted.
  void review(const CounterName& name, const IsCounted& is_counted);
  // The same for every counter of the table.
  void sweep(TableId id, const IsCounted& is_counted);
  std::map<TableId, FirstRevisions> first_revisions();
  // Says how many counters the room counts, which limits the pages of columns. Then as tend().
  void allow(std::uint64_t counters);
  // Does what readers no longer hold up: frees pages, and gives columns to the counters that have none.
  void tend();
  // Whether add() has lacked memory since the last call.
  bool take_shortage() { return std::exchange(was_short_, false); }
  // Frees all that the room does not count, for a host whose heap is full. The caller is in no section.
  void pack();

 private:
  // A column that the index no longer leads to.
  struct Unlinked {
    std::uint32_t column;
    Ticket ticket;
  };
  // What the keeper knows of the set, all of which follows from the heap.
  struct Stock {
    CounterSet& set;
    PagedNumbers homes, columns;
    std::unordered_map<std::uint32_t, std::uint32_t> home_of_column = {};
    std::set<std::uint32_t> without_column = {};  // homes
    std::deque<Unlinked> unlinked = {};           // in order of ticket
    Ticket last_removal = {};
    std::size_t column_pages = 0;  // that may be used
    std::size_t pages_beside_heap = 0;
    std::unordered_map<TableId, std::uint32_t> homes_of_table = {};  // None has 0.
  };

  // False if there is no set. The first call to find one takes stock of it.
  bool open();
  void take_stock(CounterSet& set);
  CounterHome& home(std::uint32_t number) const { return *stock_->set.home(domain_, number); }
  // False if no column can be had.
  bool give_column(std::uint32_t number);
  void unlink_column(std::uint32_t column);
  void free_column(std::uint32_t column);
  std::optional<std::uint32_t> home_of(const CounterName& name) const;
  void remove(const CounterName& name, std::uint32_t number);

  const Domain domain_;
  std::optional<Stock> stock_;
  bool was_short_ = false;
};

}  // namespace gracetree::classifier
