// One table of a cluster's replicated state: judges its records and loads, and has a RuleStore make them.
//
// Invariants:
//  - A verdict follows from the log alone. Whatever is this member's own, such as a shortage, is thrown.
//  - The store keeps a record's position in the same step as its change. So an interrupted record has taken
//    effect if and only if the table's mark has its position, and otherwise is judged again as if new.
//  - What a record unlinks is gated by its position, unless that may be of a lost history.
#pragma once

#include <mutex>

#include "classifier/cluster/replica/deadlines.hpp"
#include "classifier/cluster/replica/held_room.hpp"
#include "classifier/cluster/replica/history.hpp"
#include "classifier/cluster/replica/judge.hpp"
#include "classifier/cluster/replica/kept_sizes.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"
#include "classifier/cluster/replica/stored_tables.hpp"
#include "classifier/counters/keeper.hpp"

namespace gracetree::classifier {

// What the tables of one replica share.
struct Commons {
  Domain domain;
  ReplicaOptions options;
  SharedState& main;
  std::function<void(host::Tidying::Aim)> tidy;  // as Tidier::tidy()
  History history{domain};
  CounterKeeper counters{domain};
  // Whether the last record was judged by capacity.hpp, and not by span_rule.hpp. The sums follow that.
  std::atomic<bool> by_size = false;
  HeldRoom held{main.held_room, by_size};
  // Held for each step of the Tidier's, and while rules pass from one TableReplica to another.
  std::mutex moving{};
  // Sums over all the tables, as of the last record. The staging thread reads the bytes.
  std::atomic<std::uint64_t> bytes_used = 0;
  std::uint64_t counters_used = 0;
  cluster::Position short_at{};  // the last record that found the heap or the memory full

  // For what is no table's own. `more` is modulo 2^64.
  void charge(std::uint64_t more);
  // Whether a record may take `more` bytes for that.
  bool has_room(const cluster::Record& record, const Conditions& conditions, std::uint64_t more) const;
};

// The calls are as in cluster::Replica.
class TableReplica {
 public:
  TableReplica(Commons& commons, StoredTable table);

  TableId id() const { return id_; }
  Totals totals() const { return store_->totals(); }
  // Brings the table's part of the common sums up to date. It comes before any other work of the applier's.
  void account();
  // It may be repeated.
  void set_quota(std::uint64_t bytes);
  // With a ceiling the table is placed. It is then judged by that alone, and is no part of the common sums.
  void place(const std::optional<Allotment>& ceiling);
  bool is_placed() const { return is_placed_; }
  // Of both sides.
  Allotment use() const;
  // As in capacity.hpp.
  std::uint64_t size() { return size_of(totals(), notes().counters); }
  // Comes before another TableReplica takes over the stored table, which is placed.
  void hand_over();
  void drop_leftovers() { store_->drop_leftovers(); }

  bool in_batch() const { return in_batch_; }
  // As RuleStore::begin_batch().
  void begin_batch(const std::function<void()>& before_waiting);
  void prefetch(std::span<const RuleEdit> edits) {
    store_->prefetch(edits);
    if (in_rollout()) other_side_->store_->prefetch(edits);
  }
  // Picks among the next three, and decide_on_sides().
  cluster::Verdict decide_edits(const cluster::Record& record, const Conditions& conditions,
                                std::span<RuleEdit> edits) {
    if (in_rollout()) [[unlikely]]
      return decide_on_sides(record, conditions, edits);
    if (edits.size() == 1 && keeps_block(edits.front()) && !conditions.revision &&
        !is_conditional(edits.front())) {
      if (const std::uint64_t revision = replace(record, conditions, edits.front())) return {0, revision};
    }
    return conditions.operation == TableOperation::kExpire
               ? decide_expiry(record, conditions.held_rule, edits)
               : decide_change(record, conditions, edits);
  }
  cluster::Verdict decide_change(const cluster::Record& record, const Conditions& conditions,
                                 std::span<RuleEdit> edits);
  // The short way for a record that has one edit that keeps_block(), and has no condition on revisions. As
  // RuleStore::replace().
  std::uint64_t replace(const cluster::Record& record, const Conditions& conditions, const RuleEdit& edit);
  cluster::Verdict decide_expiry(const cluster::Record& record, HeldRule held_rule,
                                 std::span<RuleEdit> erasures);
  cluster::Verdict decide_legacy(const cluster::Record& record);
  void end_batch();
  void give_back(cluster::Position failed);
  // After the record has found the heap full. Not for use within a batch.
  void make_room(cluster::Position failed);
  // The same, if the heap had room and the memory behind it had none.
  void free_memory(cluster::Position failed);
  RuleStore& store() const { return *store_; }
  // Frees what a host holds for any table and the room does not count. Not for use within a batch.
  void drop_uncounted();
  void release(cluster::Position through);

  // In no order, and a rule may come twice.
  std::vector<NewRule> rules_numbered(std::uint32_t number);

  // The lowest number of a rule that names the set, or 0. It reads the whole table, if that has ever named a
  // set.
  std::uint32_t first_rule_with_set(std::string_view name);
  const std::optional<Table>& for_lookups() const { return for_lookups_; }

  // No rule expires before this.
  Deadline next_deadline();
  // Some may be stale, and there are none if this replica keeps no index of them.
  std::span<const DueKey> known_deadlines() const {
    return deadlines_ ? deadlines_->entries() : std::span<const DueKey>();
  }
  // Outside a batch.
  Expiry take_expired(LogTime now);

  // In replica_switch.cpp.

  cluster::Verdict decide_switch(const cluster::Record& record);
  ImageHeader image_header() { return {totals(), shared_.last_switch(), sizes_.get()}; }
  TableExtras extras() {
    return {last_edits_.copy(),
            shared_.limits.quota.get(),
            shared_.limits.within_room.get(),
            shared_.limits.last_rollout.get(),
            shared_.limits.last_abort.get(),
            shared_.limits.rollout_steps.get()};
  }
  void snapshot(std::ostream& out, std::optional<std::uint64_t> revision = std::nullopt);
  RuleSource freeze() { return store_->freeze(); }
  // With a `gate`, processors are reading. They keep the old rules until the new are whole, however short of
  // room that leaves the build.
  void restore(ImageReader& image, const TableList& list, std::optional<cluster::Position> gate);
  // On any one thread: builds the image for a table that has no rules or readers. restore() then takes that.
  void build_image(ImageReader& image, std::stop_token stop);
  // Empties the table, if that makes room for the restore of another.
  void give_way();
  // Comes before the record deletes or replaces the table. It counts any hidden side too.
  void hold_room(const cluster::Record& record, const Conditions& conditions);
  void erase(const Disposal& disposal);
  std::stop_token erasure() const { return erasure_.get_token(); }
  cluster::Readiness stage(const cluster::StagedFile& file, std::istream& contents, std::stop_token stop);
  // About what the staged table takes of a host's memory, or 0 if none has been built.
  std::uint64_t staged_bytes() const;
  // Any thread may ask. Null until a coordinator has built that load.
  std::shared_ptr<const std::vector<DueKey>> staged_deadlines(cluster::LoadId load) const;
  void prepare_switch(const cluster::StagedFile& file);
  void discard() { set_stage(nullptr); }

  void sweep_counters();

  // In replica_sides.cpp. But for the first four, the calls are for the table that readers use.

  TableId shown_as() const { return shown_as_; }
  bool is_hidden() const { return shown_as_ != id_; }
  bool in_rollout() const { return other_side_ != nullptr; }
  void unpair();
  void pair_with(TableReplica& hidden);
  Side own_side() const { return shared_.side; }
  void set_own_side(Side side) {
    shared_.side = side;
    ++shared_.sides_taken;
  }
  // The table itself if it is in no rollout.
  TableReplica& side(Side which);
  TableReplica& hidden_side() const { return *other_side_; }
  // As decide_change() and decide_expiry().
  cluster::Verdict decide_on_sides(const cluster::Record& record, const Conditions& conditions,
                                   std::span<RuleEdit> edits);
  // The rest is for use outside a batch. All of it may be repeated.
  // For a switch that begins a rollout, and needs `more_bytes` of the room beside its rules.
  Rejection judge_staging(const cluster::Record& record, std::uint64_t more_bytes);
  void fill_hidden_side(const cluster::Record& record, std::uint64_t revision);
  // Brings both sides to the step's revision, and gives readers the wanted one.
  void take_step(const cluster::Record& record, const RolloutStep& step, Side wanted,
                 StoredExchange& exchange);
  // Whether that step has been taken, so that only the hidden table's end is left.
  bool has_ended_rollout(std::uint64_t revision) const {
    return shared_.limits.last_rollout.get() == revision;
  }
  void finish_exchange(StoredExchange& exchange);
  void start_side_counts();

  static Terms terms_at(cluster::Position position, cluster::Position gate);

 private:
  // A file that is being staged, or has been.
  struct Stage {
    cluster::LoadId load;
    bool is_rollback;
    std::shared_ptr<StagedRules> rules;
    // stage() sets these before it returns.
    std::optional<Totals> totals = {};  // from the file's header, unless that is malformed
    std::uint64_t footprint = 0;        // by span_rule.hpp, without its counters
    bool malformed = false;
    bool is_of_checkpoint = false;
    NoteCounts notes = {};
    AddressTerms address_terms = {};
    std::vector<RuleKey> counted = {};
    std::shared_ptr<const std::vector<DueKey>> deadlines = {};  // under stage_mutex_
  };

  // What a judged change of one side takes from what is left for the other.
  struct Growth {
    std::uint64_t bytes = 0;
    std::uint32_t counters = 0;
  };
  struct EditsOfSides {
    std::span<const RuleEdit> stable, staged;
  };

  // The table that readers use.
  const TableReplica& shown() const { return is_hidden() && in_rollout() ? *other_side_ : *this; }
  bool is_counted(const RuleKey& key);
  bool has_taken_effect(const cluster::Record& record) const;
  // Notes the record's shortage.
  bool is_short_again(cluster::Position failed);
  // Follows a change whose steps are not known, and gives the revision.
  std::uint64_t take_stock();
  void raise_largest_block(std::uint32_t bytes);
  NoteCounts notes();

  // In replica_room.cpp.

  // Follows each change of the table, which then has these totals and sizes.
  void charge(const Totals& live, const std::optional<BlockSizes>& sizes);
  void set_charge(std::uint64_t bytes, const std::optional<BlockSizes>& sizes);
  // For a placed table, after what either side is charged has changed.
  void note_use();
  // Any thread may ask these three.
  std::uint64_t bytes_of_others() const;
  // The conditions, with the room that the other tables leave.
  Conditions share_of(Conditions conditions) const;
  // `share` is as share_of() gives it. The counters are known only once the load is built.
  Rejection judge_room_for_load(const Conditions& share, const Totals& live, const Stage& next,
                                std::uint32_t counters) const;
  // The sizes of the table that a staged load gives.
  BlockSizes sizes_after_load(const Conditions& share, const Stage& next);
  // How much of the table's size counts as within the room, if the other tables leave it `share`.
  std::uint64_t within_room(std::uint64_t share) const;
  // Comes before the change that gives the table this size. The change's verdict stays the same.
  void note_use_of_reserve(const Conditions& conditions, std::uint64_t size);
  // These are for a change that the judge has passed.
  Rejection judge_room(const cluster::Record& record, const Conditions& conditions, const Growth& beside);
  std::uint64_t judged_size();
  Growth judged_growth();
  bool fits_by_size(const cluster::Record& record, const Conditions& conditions, std::uint64_t beside);
  // Also notes the spans that the change leaves held.
  bool fits_by_spans(const cluster::Record& record, const Conditions& conditions);
  bool may_have(std::uint32_t counters) const;

  // In replica.cpp.

  // Comes before the change that gives this revision.
  void add_counter(const RuleKey& key, std::uint64_t revision);
  // The same for a change's steps. A count that one step ends and a later one begins starts from 0.
  void add_counters(std::span<const Step> steps, std::uint64_t revision);
  // The refusal for the first edit whose rule names a missing set, if any. Otherwise prepares for the edits'
  // terms.
  std::optional<cluster::Verdict> admit_address_terms(const cluster::Record& record,
                                                      std::span<const RuleEdit> edits);
  // Comes before rules with these terms enter either side of the table, and may be repeated.
  void prepare_for_terms(const AddressTerms& terms);
  void show_sets();
  // The refusal for the first edit that fails its RuleEdit::if_unchanged_since, if any.
  std::optional<cluster::Verdict> find_changed(const Conditions& conditions, std::span<const RuleEdit> edits);
  // Follows the change that has given `revision`, but precedes an expiry, whose edits could not be found
  // again if it were interrupted after taking effect. It may be repeated.
  void note_edits(const cluster::Record& record, std::span<const RuleEdit> edits, std::uint64_t revision);
  cluster::Verdict judge_and_make(const cluster::Record& record, const Conditions& conditions,
                                  std::span<const RuleEdit> edits);
  // The two halves of that. make_change() makes the change that judge_change() has last passed.
  cluster::Verdict judge_change(const cluster::Record& record, const Conditions& conditions,
                                std::span<const RuleEdit> edits, const Growth& beside);
  void make_change(const cluster::Record& record, const Conditions& conditions);
  static void fix_deadlines(const cluster::Record& record, std::span<RuleEdit> edits);
  // The erasures of those of an expiry's rules that are due, in order of key.
  std::vector<RuleEdit> find_due(const cluster::Record& record, std::span<const RuleEdit> erasures) const;
  // The rule that an expiry's key names.
  std::optional<NewRule> find_expiring(const RuleKey& key) const;
  void tell_observer(cluster::Position position, std::uint64_t revision) const;
  // Adds the record to the history; for an expiry, the erasures that were drafted.
  cluster::Verdict remember(const cluster::Record& record, ChangeKind kind, std::uint64_t revision);

  // In replica_switch.cpp.

  // A load is judged by its header and by the file's, so one that fails need not be built.
  Rejection judge_load(const std::optional<Conditions>& conditions, const Totals& live, const Stage& next,
                       std::uint32_t counters = 0) const;
  // The rest of the verdict, which needs the build.
  Rejection judge_counters(const std::optional<Conditions>& conditions, const Totals& live,
                           const Stage& next) const;
  std::optional<Conditions> conditions_of(std::string_view header) const;
  void restore_extras(const TableExtras& extras);
  void switch_to(Stage& stage, const Conditions& conditions, const cluster::Record& record);
  void publish(StagedRules& rules, const Terms& terms);
  void allow_counters();
  std::shared_ptr<Stage> current_stage() const;
  // Throws Error unless the switch's file has been staged.
  std::shared_ptr<Stage> require_stage(const cluster::Record& record) const;
  void set_stage(std::shared_ptr<Stage> stage);
  // The agent stages the file again when the switch finds no table.
  void abandon_stage();

  // In replica_sides.cpp.

  void begin_batch_of_both(const std::function<void()>& before_waiting);
  cluster::Verdict judge_sides(const cluster::Record& record, const Conditions& conditions,
                               const EditsOfSides& edits);
  // Calls `before_making` once the change has passed, unless a side has it already.
  cluster::Verdict change_sides(const cluster::Record& record, const Conditions& conditions,
                                const EditsOfSides& edits, const std::function<void()>& before_making);
  // Gives the table that revision with no edit, unless it has it.
  void advance_to(const cluster::Record& record, std::uint64_t revision);
  void pack_for(const TableReplica& receiver, const cluster::Record& record, std::uint64_t revision,
                StoredExchange::Baggage& baggage);

  Commons& commons_;
  const TableId id_;
  const TableId shown_as_;
  TableReplica* other_side_ = nullptr;  // during a rollout
  const std::unique_ptr<RuleStore> store_;
  SharedState& shared_;
  const std::optional<Table> for_lookups_;
  KeptSizes sizes_{*store_, shared_};
  Judge judge_{*store_};
  LastEdits last_edits_{commons_.domain, shared_.last_edits};
  const CounterKeeper::IsCounted is_counted_ = std::bind_front(&TableReplica::is_counted, this);
  std::optional<Deadlines> deadlines_;
  // This table's part of the common sums.
  std::atomic<std::uint64_t> bytes_charged_ = 0;
  std::uint32_t counters_charged_ = 0;
  std::atomic<bool> is_placed_ = false;
  std::atomic<std::uint64_t> bytes_of_other_side_ = 0;  // if it is placed
  bool in_batch_ = false;
  bool lacked_page_ = false;  // The record in hand found the heap full for one.

  std::stop_source erasure_;
  mutable std::mutex stage_mutex_;  // Guards stage_ itself.
  std::shared_ptr<Stage> stage_;
};

}  // namespace gracetree::classifier
