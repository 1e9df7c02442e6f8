// The tables that a replica has: creates, sets and deletes them, and copies or replaces them all.
//
// Ids are given out in the order of the log and never again, so a record for a deleted table cannot reach a
// later one with its name. Which slot a table has is the member's own affair.
#pragma once

#include "classifier/cluster/records/table_list.hpp"
#include "classifier/cluster/replica/ended_sessions.hpp"
#include "classifier/cluster/replica/replica.hpp"
#include "classifier/cluster/replica/tidier.hpp"

namespace gracetree::classifier {

// A placed table that a host is to gain, with the hidden table of any rollout. Their slot is vacant.
struct UnseenTable {
  std::shared_ptr<TableReplica> shown, hidden;
};

// What so many named tables take of the room beside their rules.
std::uint64_t bytes_of_slots(bool by_size, std::uint32_t tables);

// For the applier's thread, but for main() and the two calls that share.
class TableSet {
 public:
  using Tables = std::map<TableId, std::shared_ptr<TableReplica>>;

  TableSet(const Domain& domain, ReplicaOptions options);

  const Domain& domain() const { return commons_.domain; }
  TableReplica& main() const { return *main_; }
  EndedSessions& ended_sessions() { return ended_sessions_; }
  Commons& commons() { return commons_; }
  Tidier& tidier() { return tidier_; }
  // Comes before each record, and makes the sums those of the rule that judges it.
  void follow(cluster::FeatureLevel level) {
    if (judges_by_size(level) != commons_.by_size || !is_open_) [[unlikely]]
      change_rule(judges_by_size(level));
  }
  // The address sets share the room, and now take this much of it.
  void charge_sets(std::uint64_t bytes);
  const Tables& all();
  // These two give null if there is no such table.
  TableReplica* find(TableId id);
  std::shared_ptr<TableReplica> share(TableId id);
  Tables share_all();

  // Any thread may ask. As StoredSideCounts::tallies().
  std::vector<cluster::Tally> side_tallies(const TableSlot& hidden, TableId shown) const;

  // In table_set_placement.cpp. Any thread may make the first three calls.

  bool is_divided() const { return is_divided_; }
  bool holds_all() const { return holds_all_; }
  std::string own_name() const;  // empty on a coordinator
  // Null if the table is not placed.
  const Placement* placement_of(TableId id);
  // kMainTable unless the name is that of a placed table.
  TableId id_of_placed(std::string_view name);
  // Whether the table exists, and this host does not hold it.
  bool lacks(TableId id) { return !all().contains(id) && placement_of(id) != nullptr; }
  // The tables that it lacks although they are placed on it. The rest is for use outside a batch.
  const std::set<TableId>& awaited();
  // For a table that is awaited and has no leftovers. A rollout trades the figures of its sides in `section`.
  UnseenTable make_unseen(TableId id, TableList& section);
  // Readers get the table. Nothing else may share it.
  void reveal_unseen(UnseenTable table, const TableList& section);
  // Frees what the domain has of a table that it lacks. `table` is what make_unseen() gave, if anything.
  void erase_unseen(TableId id, UnseenTable table = {});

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
  // Of the tables with these ids. With `placed`, it is the list of that table's section.
  TableList list(TableId placed, std::span<const TableId> ids, std::map<TableId, FirstRevisions>& counters);
  // Gives nothing if `image_of` does.
  using WriteImage = std::function<void(std::ostream&)>;
  WriteImage writer_of_snapshot(const std::function<WriteImage(TableReplica&)>& image_of);
  Tidier::Tables tables_to_tidy();
  void follow_checkpoint(const TableList& list);
  void change_rule(bool by_size);
  void adopt(const TableSlot& slot);
  void charge_directory(std::uint32_t peak);
  Rejection judge(const cluster::Record& record, const Conditions& conditions);
  // As every member counts them: a placed table's rollout counts once it is allotted.
  std::uint32_t count_named();
  // What the directory then takes more. Nothing if there are too many tables.
  std::optional<std::uint64_t> bytes_for_one_more_table(const cluster::Record& record);
  // How many of the `wanted` further bytes a placed table gets, if the record also takes `beside`. It brings
  // Placement::borrowed up to date.
  std::uint64_t more_to_allot(const cluster::Record& record, const Conditions& conditions,
                              std::uint64_t wanted, std::uint64_t beside, std::uint64_t& borrowed) const;
  cluster::Verdict set(const Conditions& conditions);
  // Creates the table with the next id. It may be repeated.
  void add_table(TableDirectory& directory, TableId id, std::string_view name);
  // Follows the giving of an id, and may be repeated.
  void note_id(TableDirectory& directory, TableId id);
  // As make_named_table().
  TableSlot& make_table(TableId id, std::string_view name, bool stays_vacant);
  void create(TableDirectory& directory, TableId id, std::string_view name);
  void erase(TableSlot& slot, const Disposal& disposal);

  // In table_set_layout.cpp.

  Side own_side(const Rollout& rollout);
  // Null if the table is in none.
  const Rollout* rollout_of(TableId id);
  void finish_exchange();
  void set_layout(std::optional<Layout> layout, LayoutDecision decision);
  cluster::Verdict arrange(const cluster::Record& record, const Conditions& conditions);
  // Unless they refuse the record, these three store the new layout and the steps to it.
  Rejection decide_labels(const cluster::Record& record, const LayoutChange& change);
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

  // In table_set_placement.cpp.

  bool is_placed_here(const Placement& placement);
  std::optional<Allotment> ceiling_of(TableId id);
  // Whether the slot is of a placed table, or of its rollout, that this host does not hold.
  bool is_away(const TableSlot& slot);
  void charge_allotments();
  void set_placement(TableId id, std::optional<Placement> placement, LayoutDecision decision);
  // These two bring the tables, or one, in line with the placements. They may be repeated.
  void settle(const Disposal& disposal);
  void settle(TableId id, const Disposal& disposal);
  void follow_placement(TableId id, const Disposal& disposal);
  void give_up(TableId id, const Disposal& disposal);
  cluster::Verdict arrange_placement(const cluster::Record& record, const Conditions& conditions,
                                     const LayoutChange& change);
  // Unless they refuse the record, these two change the placement.
  Rejection place(TableId id, const LayoutChange& change, Placement& placement);
  Rejection allot(const cluster::Record& record, const Conditions& conditions, const LayoutChange& change,
                  Placement& placement);
  // These two are for a record that has passed, and may be repeated.
  void create_placed(const cluster::Record& record, const Conditions& conditions);
  void delete_placed(const cluster::Record& record, TableId id);
  void set_rollout(TableId id, const TableList& section);
  void restore_section(std::istream& in, TableId id, TableList& section,
                       std::optional<cluster::Position> gate, std::exception_ptr& shortage);

  // The steps of a restore.

  // Restores the listed tables from their images, and gives those that had no room. `is_last` ends the
  // stream.
  std::vector<TableId> restore_images(std::istream& in, const std::vector<TableId>& ids, bool is_last,
                                      TableList& list, std::optional<cluster::Position> gate,
                                      std::exception_ptr& shortage);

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
  std::uint64_t set_bytes_ = 0;
  Allotment allotted_;          // to all the placed tables
  std::set<TableId> unplaced_;  // of the named tables, with the hidden ones
  std::set<TableId> awaited_;
  std::set<TableId> elsewhere_;  // placed, and not on this host
  bool has_settled_all_ = false;
  bool has_swept_ = false;  // the slots of the tables that it lacks, since the start or the last restore
  std::atomic<bool> is_divided_ = false;
  std::atomic<bool> holds_all_ = true;
  std::vector<std::weak_ptr<TableReplica>> erased_;  // A build may still use one.
  bool lacked_only_new_tables_ = false;              // at the end of the last restore

  std::atomic<bool> is_open_ = false;
  std::recursive_mutex mutex_;  // Held to change tables_, and by other threads to read it.
  Tables tables_;
  Tidier tidier_{commons_.domain, tables_to_tidy(), commons_.options.compact, commons_.moving};
};

}  // namespace gracetree::classifier
