// Gives rules their counters, and takes them back. For the applier's thread.
//
// A counter is added before a lookup can find its rule, and removed after none can. Every step may be
// repeated, so a killed agent leaves at most counters without rules, which sweep() removes.
#pragma once

#include <deque>
#include <map>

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
  void remove_unless_wanted(const Table& table, const CounterName& name);

  const Domain domain_;
  CounterSet* set_ = nullptr;
  std::map<CounterEntry*, Page> pages_;  // by their first entries
  const CounterEntry* last_taken_from_ =
      nullptr;  // That page stays, so that one counter can come and go cheaply.
};

}  // namespace gracetree::classifier
