// Gives rules their counters, and takes them back. For the applier's thread.
//
// A counter is added before a lookup can find its rule, and removed after none can. Every step may be
// repeated, so a killed agent leaves at most counters without rules, which sweep() removes.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "classifier/counters/layout.hpp"

namespace gracetree::classifier {

class CounterKeeper {
 public:
  explicit CounterKeeper(Domain domain) : domain_(std::move(domain)) {}

  // Unless the key has a counter. Throws Error if memory is short.
  void add(const Table& table, const RuleKey& key);
  // Removes the key's counter, unless the table has a rule that wants it.
  void review(const Table& table, const RuleKey& key);
  // The same for every counter under the id. `table` may have been deleted.
  void sweep(TableId id, const Table& table);
  // Whether add() has lacked memory since the last call.
  bool take_shortage() { return std::exchange(was_short_, false); }
  // Moves the counters into as few pages as hold them, for a host whose heap is full. It waits for readers,
  // so the caller is in no section. If a kill or a stalled reader cuts it short, the next call goes on.
  void pack();

 private:
  struct Freed {
    CounterEntry* entry;
    Ticket ticket;
  };
  struct Page {
    Slot* slot;
    std::deque<Freed> freed = {};
  };

  // Null if there is no set. The first call to find one takes stock of it.
  CounterSet* open();
  void adopt(Slot& slot, Ticket usable);
  void add_page();
  void free_empty_pages();
  CounterEntry& take_column();
  // Returns the offset of an entry that is yet to be linked.
  std::uint64_t make_entry(const CounterName& name, std::uint64_t origin, std::uint64_t next);
  // Waits for readers, and then frees every origin. False if they took too long.
  bool end_moves(std::chrono::seconds patience);
  std::uint64_t offset_of(const void* item) const;
  void free_column(CounterEntry& unlinked);
  void remove_unless_wanted(const Table& table, const CounterName& name);

  const Domain domain_;
  CounterSet* set_ = nullptr;
  bool was_short_ = false;
  std::map<CounterEntry*, Page> pages_;  // by their first entries
  std::set<CounterEntry*> moving_;       // the linked entries that have origins
  const CounterEntry* last_taken_from_ =
      nullptr;  // That page stays, so that one counter can come and go cheaply.
};

}  // namespace gracetree::classifier
