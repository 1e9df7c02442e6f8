// The address sets of a cluster's replicated state: judges their records and loads, and makes them.
//
// Invariants:
//  - A verdict follows from the log alone, as for a table.
//  - The root keeps a record's position in the same step as its change. So an interrupted record has taken
//  effect
//    if the root has its position, and otherwise is judged again as if new.
//  - Every set that a rule names exists.
#pragma once

#include "classifier/cluster/replica/inspectable_replica.hpp"
#include "classifier/cluster/replica/table_set.hpp"
#include "classifier/sets/draft.hpp"

namespace gracetree::classifier {

// For the applier's thread, outside the tables' batches, but for stage(). The calls are as in
// cluster::Replica.
class SetReplica {
 public:
  explicit SetReplica(TableSet& tables) : tables_(tables), domain_(tables.domain()) {}

  // For a record or a switch whose update is_set_record().
  cluster::Verdict decide(const cluster::Record& record);
  cluster::Readiness stage(const cluster::StagedFile& file, std::istream& contents);
  void discard();
  void end_batch();
  void release();

  SetsImage image() const;
  // Restores the sets, and then calls `restore_tables`. While that goes on, a table that `has_readers` keeps
  // the sets that it had until it gets its own new rules.
  void restore(std::istream& in, bool has_readers, const std::function<void()>& restore_tables);

  // As in cluster::Replica.
  LogTime proposal_due() const;
  std::optional<cluster::Proposal> propose(LogTime time);

  // What the placing of tables means for the sets. By default no table is placed.
  struct Placing {
    std::function<bool()> has_placed_tables = [] { return false; };  // It follows from the log.
    std::function<bool(const TableReplica&)> is_placed = [](const TableReplica&) { return false; };
    std::function<bool()> holds_all = [] { return true; };
    // Called when rules may begin or cease to name some set.
    std::function<void()> names_changed = [] {};
  };
  Placing placing;
  SetObserver observer;

 private:
  struct Staged {
    cluster::LoadId load;
    std::optional<SetLists> lists;  // unless they are malformed
  };

  sets::Arena& arena();
  sets::Moment now() const { return sets::Moment(arena_ ? &arena_->store() : sets::SetStore::find(domain_)); }
  SetLists lists_of(const cluster::Record& record, Decoder& rest);
  cluster::Verdict judge_and_make(const cluster::Record& record, const SetHeader& header, SetLists& lists);
  cluster::Verdict create(const cluster::Record& record, const SetHeader& header, SetLists& lists);
  cluster::Verdict erase(const cluster::Record& record, const SetHeader& header, sets::StoredSet set);
  cluster::Verdict end_deletion(const cluster::Record& record, const SetHeader& header, sets::StoredSet set);
  // The first rule that names the set, in the placed tables or in the others.
  std::uint64_t find_user(const sets::StoredSet& set, bool of_placed);
  // Leaves in the lists only what the change alters.
  cluster::Verdict edit(const cluster::Record& record, const SetHeader& header, sets::StoredSet set,
                        SetLists& lists);
  cluster::Verdict make(const cluster::Record& record, const SetHeader& header, sets::StoredSet& set,
                        const SetLists& lists);
  void publish(sets::RootDraft& draft, cluster::Position position);

  void become(const SetsImage& image);
  void hold_earlier_sets(bool hold);

  TableSet& tables_;
  const Domain domain_;
  std::optional<sets::Arena>
      arena_;  // The constructor may not open it, for the reason that TableSet::open() has.
  bool has_looked_for_store_ = false;
  LogTime next_proposal_{};

  std::mutex staged_mutex_;  // Guards staged_.
  std::optional<Staged> staged_;
};

}  // namespace gracetree::classifier
