// The classifier as a cluster's replicated state.
//
// Invariants:
//  - A verdict follows from the log alone. Whatever is this member's own, such as a shortage, is thrown, and
//    leaves the table as it was.
//  - The table stores a record's position in the same step as its change. So an interrupted record has taken
//    effect if and only if the table's mark has its position, and otherwise is judged again as if new.
//  - What a record unlinks is gated by its position, unless that may be of a lost history.
#pragma once

#include <mutex>

#include "classifier/cluster/replica/judge.hpp"
#include "classifier/cluster/replica/kept_sizes.hpp"
#include "classifier/cluster/replica/mark.hpp"
#include "classifier/cluster/replica/replacer.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "classifier/cluster/replica/staged_table.hpp"
#include "gracetree/classifier/compiler.hpp"

namespace gracetree::classifier {

using IsNext = std::function<bool()>;  // as StagedFile::is_next

// A processor is made, used and destroyed by one thread, which need not be the one that owns the replica.
struct ThreadWriter {
  explicit ThreadWriter(Table shared)
      : table(std::move(shared)),
        processor(table.domain(), kReplicaProcessorName, Admission::exempt),
        writer(TableAccess::sole_writer(table, processor)) {}

  Table table;
  Processor processor;
  Writer writer;
  std::optional<Guard> section;  // lasts for a batch
};

// A file that is being staged, or has been.
struct Stage {
  Stage(const cluster::StagedFile& file, const Table& live, unsigned threads)
      : load(file.load), is_rollback(file.is_rollback), table(live, threads) {}

  const cluster::LoadId load;
  const bool is_rollback;
  StagedTable table;
  // stage() sets these before it returns.
  std::optional<Totals> totals;  // from the file's header, unless that is malformed
  std::uint64_t footprint = 0;
  bool malformed = false;
};

class TableReplica final : public cluster::Replica {
 public:
  TableReplica(const Domain& domain, ReplicaOptions options);
  ~TableReplica() override;
  TableReplica(const TableReplica&) = delete;
  TableReplica& operator=(const TableReplica&) = delete;

  std::string_view application() const override;
  bool has_data() const override;
  void begin_batch(std::span<const cluster::Record> records) override;
  cluster::Verdict decide(const cluster::Record& record) override;
  void apply(const cluster::Record& record) override;
  void end_batch() override;
  void release(cluster::Position through) override;

  // No section is needed, and a long one would hold up frees: only the holder of the mutex retires rules.
  void snapshot(std::ostream& out) override;
  void restore(std::istream& in) override;
  cluster::Readiness stage(const cluster::StagedFile& file, std::istream& contents,
                           std::stop_token stop) override;
  void discard(cluster::LoadId load) override;

 private:
  // A record of the batch, and its part of edits_.
  struct Decoded {
    cluster::Position position;
    std::size_t first;
    std::size_t count;
    bool is_change;  // and a sound one
    Conditions conditions;
  };

  ThreadWriter& thread_writer();
  bool has_taken_effect(const cluster::Record& record) const;

  // A load is judged by its header and by the file's, so one that fails need not be built.
  Rejection judge_load(const std::optional<Conditions>& conditions, const Totals& live,
                       const Stage& next) const;
  void raise_largest_block(std::uint32_t bytes);

  // An unconfirmed record is never repeated, so the mark can be its gate, which make_room_for() may open.
  static Terms terms_at(cluster::Position position, cluster::Position gate);
  cluster::Verdict decide_change(const cluster::Record& record, const Decoded& decoded);
  void prefetch(std::size_t through);

  // Tells listings, the observer and a staged table of an edit that is about to be made.
  void announce_edit(cluster::Position position, const Rule& before, const Rule& after);

  // Tells listings that no change is in hand, and so also ends one that a killed agent left. The constructor
  // may not: it runs before the Agent has checked that no other runs.
  void end_edits();
  cluster::Verdict conclude(cluster::Position position, Status status, std::uint64_t revision);

  // The mutex orders this against set_stage(): a build either is told of an edit, or begins after it.
  void pass_on_edited();
  cluster::Verdict decide_legacy(const cluster::Record& record);
  cluster::Verdict decide_switch(const cluster::Record& record);
  void switch_to(Stage& stage, const Conditions& conditions, cluster::Position position);

  // Makes every listing that overlaps `change` start again.
  template <typename Change>
  Result replacing_table(Change change) {
    const std::uint64_t count = shared_.edited.begun += EditedNumbers::kSize;
    const Result result = change();
    shared_.edited.ended = count;
    return result;
  }

  void replace_table(TableBuilder& builder, const Terms& terms, std::uint32_t largest_block);

  // No processor is reading, so the old table goes through the gate that is already open.
  void become(TableBuilder& builder, std::uint64_t revision, std::uint32_t largest_block);
  void restore_legacy(std::istream& in);
  std::uint64_t bytes_for_regions() const;

  // Whether a table of `next` bytes surely fits beside the live table and the last one, which may not be
  // freed yet. The figures miss the spans that rules were spread over before counting began.
  bool surely_fits(std::uint64_t next) const;

  // Old tables are outside the cap, and must not take the `spare` bytes that are set
  // aside for the changes that will be accepted while frees are held. The log does not know of them, so the
  // load is refused here.
  void await_old_tables(std::uint64_t spare, std::uint64_t next, const std::stop_token& stop,
                        const IsNext& is_next);

  // Whether frees may be behind a gate that only the applier opens, while the applier waits for the build.
  bool keeps_gate_shut(const IsNext& is_next) const;

  // Gives the last table and the compiled form time to be freed. If a reader holds them for longer, the build
  // finds out.
  void await_room_for(std::uint64_t next, const std::stop_token& stop, const IsNext& is_next);

  // On the staging thread. A build may also have failed for want of a run of spans, which the figures do not
  // show.
  void pack_for(std::uint64_t next, const std::stop_token& stop, const IsNext& is_next);

  // A snapshot replaces a table that is older than the trimmed log, so all that the table's own changes
  // unlinked has been released cluster-wide. The empty table in between is that of revision 0.
  void make_room_for(std::uint64_t next);
  std::shared_ptr<Stage> current_stage();
  void set_stage(std::shared_ptr<Stage> stage);

  // The agent stages the file again when the switch finds no table.
  void abandon_stage();

  // Frees what it can for the record's next try. The applier's own frees may be queued behind the record
  // itself, so another processor does it. The first shortage of heap may pass with the frees that are on
  // their way.
  void give_back(cluster::Position position, Status refusal);

  // A staged table is only a head start, so it gives way to the live one.
  [[noreturn]] void fail(const Result& result);

  static inline std::atomic<std::uint64_t> replicas_made = 0;
  const std::uint64_t id_ = ++replicas_made;
  const ReplicaOptions options_;
  const Table table_;
  SharedState& shared_;
  KeptSizes sizes_{table_, shared_};
  Judge judge_{table_};
  Compiler compiler_{table_};
  std::atomic<std::uint64_t> retiring_bytes_ = 0;  // the footprint of the table before this one

  std::atomic<bool> build_was_short_ = false;
  std::atomic<bool> restore_was_short_ = false;

  // Held for a batch, a snapshot or a restore, so that the staging thread can pack the rules between them.
  std::mutex edit_mutex_;
  std::unique_lock<std::mutex> editing_;  // for the batch in hand

  std::mutex stage_mutex_;  // Guards stage_ itself.
  std::shared_ptr<Stage> stage_;

  std::optional<Status> refusal_;              // why the record in hand could not be applied
  std::optional<cluster::Position> short_at_;  // the last that found the heap full

  // The batch in hand.
  ThreadWriter* in_batch_ = nullptr;
  std::optional<Replacer> replacer_;
  std::vector<RuleEdit> edits_;
  std::vector<std::uint32_t> numbers_;  // of edits_
  std::vector<Decoded> decoded_;
  std::vector<Match> edited_matches_;
  std::size_t next_record_ = 0;
  std::size_t fetched_ = 0;  // edits whose memory has been asked for
};

}  // namespace gracetree::classifier
