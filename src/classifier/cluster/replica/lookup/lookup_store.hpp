// A host's store: the table that readers classify with.
#pragma once

#include <mutex>

#include "classifier/cluster/replica/lookup/heap_room.hpp"
#include "classifier/cluster/replica/lookup/replacer.hpp"
#include "gracetree/classifier/compiler.hpp"

namespace gracetree::classifier {

// A processor is made, used and destroyed by one thread, which need not be the one that owns the store.
struct ThreadWriter {
  explicit ThreadWriter(Table shared)
      : table(std::move(shared)),
        held(replica_processor(table.domain())),
        writer(TableAccess::sole_writer(table, processor)) {}

  Table table;
  std::shared_ptr<Processor> held;
  Processor& processor = *held;
  Writer writer;
  std::optional<Guard> section;  // lasts for a batch
};

class LookupStore final : public RuleStore {
 public:
  LookupStore(Table table, SharedState& shared, ReplicaOptions options);
  ~LookupStore() override;
  LookupStore(const LookupStore&) = delete;
  LookupStore& operator=(const LookupStore&) = delete;

  Totals totals() const override { return table_.totals(); }
  bool is_counted(const RuleKey& key) override;
  void read_in_order(const RuleVisitor& visit) override;
  std::shared_ptr<StagedRules> stage() override;
  bool make_room_for_snapshot(std::uint64_t footprint) override;
  void release(cluster::Position through) override;
  void drop_leftovers() override;
  void erase_table(const Disposal& disposal) override;
  HeldRules lend() override;
  void adopt(const HeldRules& rules) override;

  void begin_batch(const std::function<void()>& before_waiting) override;
  void end_batch() override;
  std::optional<Status> give_back() override;
  Structure structure() const override;
  void move_some(Move& move) override;

  Totals totals_in_batch() const override;
  void prefetch(std::span<const RuleEdit> edits) override;
  std::optional<NewRule> find(const RuleKey& key) const override;
  void for_each_numbered(std::uint32_t number, const std::function<bool(NewRule)>& visit) const override;
  BlockSizes count_sizes() const override;
  void apply(const JudgedChange& change, const Terms& terms) override;
  std::uint64_t replace(const Conditions& conditions, const RuleEdit& edit,
                        const cluster::Record& record) override;

 private:
  class Staged;

  ThreadWriter& thread_writer();
  // Between batches, a Tidier may move the rules and the index that the applier is reading.
  std::optional<Guard> section_outside_batch();
  Replacer& replacer() { return replacer_ ? *replacer_ : begin_run(); }
  Replacer& begin_run();
  NewRule copy_of(const Rule& rule) const { return {rule, table_.bytes_of(rule), Details::of(rule)}; }
  // Tells listings and a staged table of an edit that is about to be made.
  void announce_edit(const Rule& before, const Rule& after);
  // Tells listings that no change is in hand, and so also ends one that a killed agent left. The constructor
  // may not: it runs before the Agent has checked that no other runs.
  void end_edits();
  // The mutex orders this against stage(): a build either is told of an edit, or begins after it.
  void pass_on_edited();
  std::shared_ptr<Staged> staged();
  void switch_to(TableBuilder& builder, const Terms& terms);
  // Outside a batch. Gives `work` an Editor of the settled table, and fails unless it returns Status::ok.
  template <typename Work>
  void edit_whole(const Table& table, Work work);
  // A staged table is only a head start, so it gives way to the live one.
  [[noreturn]] void fail(const Result& result);

  static inline std::atomic<std::uint64_t> stores_made = 0;
  const std::uint64_t id_ = ++stores_made;
  const ReplicaOptions options_;
  const Table table_;
  SharedState& shared_;
  RecentEdits recent_edits_ = SharedState::recent_edits(table_);
  std::unique_ptr<Compiler> compiler_ = std::make_unique<Compiler>(table_);

  // Held for a batch or a snapshot, so that a Tidier can move the rules between them. It guards compiler_
  // too.
  std::mutex edit_mutex_;
  HeapRoom room_{table_, shared_, edit_mutex_};

  std::mutex staged_mutex_;  // Guards staged_ itself.
  std::weak_ptr<Staged> staged_;

  // The batch in hand.
  std::unique_lock<std::mutex> editing_;
  ThreadWriter* in_batch_ = nullptr;
  std::unique_ptr<Replacer> replacer_;  // It is large, and most tables are at rest.
  std::vector<Match> edited_matches_;
  std::optional<Status> refusal_;  // why a record of it could not be applied
};

}  // namespace gracetree::classifier
