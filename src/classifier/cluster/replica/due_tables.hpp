// When each table's next rule may expire, so that finding the tables that are due does not visit the others.
#pragma once

#include <map>
#include <set>

#include "classifier/details/details.hpp"

namespace gracetree::classifier {

class DueTables {
 public:
  void note(TableId table, Deadline next) {
    const auto known = deadlines_.find(table);
    if (known != deadlines_.end()) {
      if (known->second == next) return;
      waiting_.erase({known->second, table});
      due_.erase(table);
      deadlines_.erase(known);
    }
    if (next == kNever) return;
    deadlines_.emplace(table, next);
    waiting_.emplace(next, table);
  }

  // How many tables are due by then.
  std::size_t advance_to(LogTime now) {
    for (; !waiting_.empty() && waiting_.begin()->first <= now; waiting_.erase(waiting_.begin()))
      due_.insert(waiting_.begin()->second);
    return due_.size();
  }
  // One of those. They take turns, so that a crowd in one does not delay another's expiries.
  TableId next_turn() {
    const auto next = due_.upper_bound(last_turn_);
    return last_turn_ = next != due_.end() ? *next : *due_.begin();
  }

  // It is in the past if any table is due.
  Deadline next_deadline() const {
    const Deadline of_waiting = !waiting_.empty() ? waiting_.begin()->first : kNever;
    return !due_.empty() ? std::min(of_waiting, deadlines_.at(*due_.begin())) : of_waiting;
  }
  const std::map<TableId, Deadline>& all() const { return deadlines_; }

 private:
  std::map<TableId, Deadline> deadlines_;  // Each of these tables is in one of the next two.
  std::set<std::pair<Deadline, TableId>> waiting_;
  std::set<TableId> due_;
  TableId last_turn_ = kMainTable;
};

}  // namespace gracetree::classifier
