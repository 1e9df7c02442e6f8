// Gives rules their counters, and takes them back. For the applier's thread.
//
// A counter is added before a lookup can find its rule, and removed after none can. Every step may be
// repeated, so a killed agent leaves at most counters without rules, which sweep() removes. Only pack() waits
// for readers.
#pragma once

#include <deque>
#include <unordered_map>

#include "classifier/counters/layout.hpp"
#include "classifier/counters/pages.hpp"

namespace gracetree::classifier {

// The room has a page of columns for so many counters, which is enough for 127 cores.
inline constexpr std::uint32_t kCountersForPage = 1024;

// What a host with more cores has for columns beside its heap.
std::uint64_t room_for_columns(const Domain& domain);

class CounterKeeper {
 public:
  explicit CounterKeeper(Domain domain) : domain_(std::move(domain)) {}

  // Unless the key has a counter. Throws Error if memory is short.
  void add(const Table& table, const RuleKey& key);
  // Removes the key's counter, unless the table has a rule that wants it.
  void review(const Table& table, const RuleKey& key);
  // The same for every counter under the id. `table` may have been deleted.
  void sweep(TableId id, const Table& table);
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
  };

  // False if there is no set. The first call to find one takes stock of it.
  bool open();
  void take_stock(CounterSet& set);
  CounterHome& home(std::uint32_t number) const { return *stock_->set.home(domain_, number); }
  // False if no column can be had.
  bool give_column(std::uint32_t number);
  void unlink_column(std::uint32_t column);
  void free_column(std::uint32_t column);
  void remove_unless_wanted(const Table& table, const CounterName& name);

  const Domain domain_;
  std::optional<Stock> stock_;
  bool was_short_ = false;
};

}  // namespace gracetree::classifier
