// The tables that a replica has: creates, sets and deletes them, and copies or replaces them all.
//
// Ids are given out in the order of the log and never again, so a record for a deleted table cannot reach a
// later one with its name. Which slot a table has is the member's own affair.
#pragma once

#include "classifier/cluster/records/table_list.hpp"
#include "classifier/cluster/replica/ended_sessions.hpp"
#include "classifier/cluster/replica/replica.hpp"

namespace gracetree::classifier {

// For the applier's thread, but for main() and the two calls that share.
class TableSet {
 public:
  using Tables = std::map<TableId, std::shared_ptr<TableReplica>>;

  TableSet(const Domain& domain, ReplicaOptions options);

  const Domain& domain() const { return commons_.domain; }
  TableReplica& main() const { return *main_; }
  EndedSessions& ended_sessions() { return ended_sessions_; }
  Commons& commons() { return commons_; }
  // The address sets share the room, and now take this much of it.
  void charge_sets(std::uint64_t bytes);
  const Tables& all();
  // These two give null if there is no such table.
  TableReplica* find(TableId id);
  std::shared_ptr<TableReplica> share(TableId id);
  Tables share_all();

  // Any thread may ask. As StoredSideCounts::tallies().
  std::vector<cluster::Tally> side_tallies(const TableSlot& hidden, TableId shown) const;

  // These are for use outside a batch.
  cluster::Verdict decide(const cluster::Record& record, const Conditions& conditions);
  void snapshot(std::ostream& out);
  std::function<void(std::ostream&)> freeze();
  // `gate` is as for TableReplica::restore.
  void restore(std::istream& in, std::optional<cluster::Position> gate = std::nullopt);

 private:
  TableSet(const Domain& domain, StoredTable main, ReplicaOptions& options);
  // The constructor may not open the named tables: it runs before the Agent has checked that no other runs.
  void open();
  TableList list();
  // Any table's scattered rules may have the spans that another needs, and a new index needs a run of them.
  void pack(std::optional<TableId> needy);
  void adopt(const TableSlot& slot);
  void charge_directory(std::uint32_t peak);
  Rejection judge(const cluster::Record& record, const Conditions& conditions) const;
  // What the directory then takes more. Nothing if there are too many tables.
  std::optional<std::uint64_t> bytes_for_one_more_table() const;
  bool has_room(const cluster::Record& record, const Conditions& conditions, std::uint64_t more) const;
  cluster::Verdict set(const Conditions& conditions);
  // Creates the table with the next id. It may be repeated.
  void add_table(TableDirectory& directory, TableId id, std::string_view name);
  // In the order of a snapshot's images.
  std::vector<TableReplica*> in_order_of_images();
  void create(TableDirectory& directory, TableId id, std::string_view name);
  void erase(TableSlot& slot, const Disposal& disposal);

  // In table_set_layout.cpp.

  // Empty on a coordinator.
  std::string own_name() const;
  Side own_side(const Rollout& rollout);
  // Null if the table is in none.
  const Rollout* rollout_of(TableId id);
  void pair_sides();
  void finish_exchange();
  void set_layout(std::optional<Layout> layout, LayoutDecision decision);
  void charge_layout();
  cluster::Verdict arrange(const cluster::Record& record, const Conditions& conditions);
  // Unless they refuse the record, these three store the new layout and the steps to it.
  Rejection decide_labels(const cluster::Record& record, const Conditions& conditions,
                          const LayoutChange& change);
  Rejection decide_staging(const cluster::Record& record, const Conditions& conditions,
                           const LayoutChange& change);
  Rejection decide_step(const cluster::Record& record, const Conditions& conditions,
                        const LayoutChange& change);
  void add_hidden_side(const cluster::Record& record);
  void take_step(const cluster::Record& record, const Conditions& conditions, const RolloutStep& step);
  void erase_hidden_side(const cluster::Record& record, const Conditions& conditions, TableReplica& table);
  void forget_rollout(TableId id);
  // The table that gets the image which a snapshot has under this id. The images come in order.
  TableId receiver_of_image(TableId id, std::uint64_t revision, TableList& list, bool has_readers);

  // The steps of a restore.

  // Deletes the tables that are not listed. Readers keep one whose name is, until its successor is whole.
  void become(const TableList& list, std::optional<cluster::Position> gate);
  // A table that this member lacks gets its name only once it has its rules.
  void restore_table(TableId id, Side side, ImageReader& image, const TableList& list,
                     std::optional<cluster::Position> gate);
  // After an attempt that had no room for these tables: may delete their namesakes, as the log did.
  void make_room_for_successors(std::span<const TableId> left_out, const TableList& list,
                                std::optional<cluster::Position> gate);
  void drop(TableSlot& slot, std::optional<cluster::Position> gate);
  void drop_unfinished(TableDirectory& directory, std::optional<cluster::Position> gate);

  Commons commons_;
  const std::shared_ptr<TableReplica> main_;
  EndedSessions ended_sessions_{commons_.domain};
  StoredLayout layout_{commons_.domain};
  std::uint64_t directory_bytes_ = 0;
  std::uint64_t layout_bytes_ = 0;
  std::uint64_t set_bytes_ = 0;
  std::vector<std::weak_ptr<TableReplica>> erased_;  // A build may still use one.
  bool lacked_only_new_tables_ = false;              // at the end of the last restore

  std::atomic<bool> is_open_ = false;
  std::recursive_mutex mutex_;  // Held to change tables_, and by other threads to read it.
  Tables tables_;
};

}  // namespace gracetree::classifier
