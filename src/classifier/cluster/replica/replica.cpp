// The classifier as a cluster's replicated state.
//
// Invariants:
//  - A verdict follows from the log alone. Whatever is this member's own, such as a shortage, is thrown, and
//    leaves the table as it was.
//  - The table stores a record's position in the same step as its change. So an interrupted record has taken
//    effect if and only if the table's mark has its position, and otherwise is judged again as if new.
//  - What a record unlinks is gated by its position, unless that may be of a lost history.
#include <fmt/format.h>

#include <map>
#include <sstream>

#include "classifier/cluster/records/legacy.hpp"
#include "classifier/cluster/replica/judge.hpp"
#include "classifier/cluster/replica/kept_sizes.hpp"
#include "classifier/cluster/replica/mark.hpp"
#include "classifier/cluster/replica/packer.hpp"
#include "classifier/cluster/replica/replacer.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "classifier/cluster/replica/staged_table.hpp"
#include "classifier/forest/compiler.hpp"
#include "classifier/index/placement.hpp"
#include "classifier/table/heap_full.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;
using cluster::Position;
using cluster::Verdict;

static_assert(kMaxEditsInRecord <= kMaxEditsInChange);

constexpr std::string_view kPackerName = "replica-packer";

using IsNext = std::function<bool()>;  // as StagedFile::is_next
constexpr auto kShortWait = 200ms;

std::uint64_t bytes_in_use(const Domain& domain) {
  const HeapUsage heap = domain.heap_usage();
  return heap.region_bytes + heap.block_bytes + heap.fragmented_bytes;
}

// A processor is made, used and destroyed by one thread, which need not be the one that owns the replica.
struct Applier {
  explicit Applier(Table shared)
      : table(std::move(shared)),
        processor(table.domain(), kReplicaProcessorName, Admission::exempt),
        writer(TableAccess::sole_writer(table, processor)) {}

  Table table;
  Processor processor;
  Writer writer;
  std::optional<Guard> section;  // lasts for a batch
};

std::atomic<std::uint64_t> replicas_made = 0;
thread_local std::map<std::uint64_t, Applier> appliers;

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

std::optional<Conditions> conditions_of(std::string_view header) {
  std::vector<RuleEdit> edits;
  const auto conditions = decode_change(header, edits);
  return edits.empty() ? conditions : std::nullopt;
}

class TableReplica final : public cluster::Replica {
 public:
  TableReplica(const Domain& domain, ReplicaOptions options)
      : options_(std::move(options)), table_(TableAccess::create(domain)), shared_(SharedState::of(domain)) {
    give_up_legacy_regions(domain);  // Other members' writers count on that room.
    Applier first(table_);
    if (const Status status = first.writer.settle(); status != Status::ok) fail({Outcome::kRefused, status});
    if (shared_.largest_block != 0) return;
    // The table is new, or came from elsewhere. No section is needed, since nobody else edits it.
    std::uint32_t largest = kMinRuleBytes;
    table_.for_each([&](const Rule& rule, Ref) { largest = std::max(largest, table_.bytes_of(rule)); });
    shared_.largest_block = largest;
  }

  ~TableReplica() override { appliers.erase(id_); }
  TableReplica(const TableReplica&) = delete;
  TableReplica& operator=(const TableReplica&) = delete;

  std::string_view application() const override { return "classifier"; }
  bool has_data() const override { return table_.totals() != Totals{}; }

  void begin_batch(std::span<const cluster::Record> records) override {
    end_batch();
    std::unique_lock editing(edit_mutex_);
    end_edits();
    free_fillers(table_.domain(), shared_);
    sizes_.get();
    edits_.clear();
    numbers_.clear();
    next_record_ = fetched_ = 0;
    for (const cluster::Record& record : records) {
      Decoded& decoded = decoded_.emplace_back();
      decoded.position = record.position;
      decoded.first = edits_.size();
      decoded.is_change = !record.legacy && record.staged == nullptr &&
                          decode_change(record.update, decoded.conditions, edits_);
      decoded.count = edits_.size() - decoded.first;
    }
    for (const RuleEdit& edit : edits_) numbers_.push_back(edit.number);
    in_batch_ = &applier();
    in_batch_->section.emplace(in_batch_->processor);
    editing_ = std::move(editing);
  }

  Verdict decide(const cluster::Record& record) override {
    const bool alone = next_record_ >= decoded_.size() || decoded_[next_record_].position != record.position;
    if (alone) begin_batch({&record, 1});
    try {
      const Decoded& decoded = decoded_[next_record_++];
      const Verdict verdict = record.staged != nullptr ? decide_switch(record)
                              : record.legacy          ? decide_legacy(record)
                                                       : decide_change(record, decoded);
      if (alone) end_batch();
      return verdict;
    } catch (...) {
      end_batch();
      if (const auto status = std::exchange(refusal_, std::nullopt)) give_back(record.position, *status);
      throw;
    }
  }

  void apply(const cluster::Record& record) override { decide(record); }

  void end_batch() override {
    if (in_batch_ == nullptr) return;
    const std::unique_lock editing = std::move(editing_);
    decoded_.clear();
    replacer_.reset();
    std::exchange(in_batch_, nullptr)->section.reset();
    pass_on_edited();
    if (!refusal_) compiler_.notify();
  }

  void release(Position through) override {
    end_edits();
    applier().processor.open_gate(static_cast<std::uint64_t>(through));
  }

  // No section is needed, and a long one would hold up frees: only the holder of the mutex retires rules.
  void snapshot(std::ostream& out) override {
    const std::lock_guard editing(edit_mutex_);
    const std::vector<const Rule*> rules = table_.in_order(options_.threads);
    const auto rule_at = [&](std::uint64_t index) {
      constexpr std::uint64_t kAhead = 16;
      __builtin_prefetch(rules[std::min(index + kAhead, rules.size() - 1)]);
      const Rule& rule = *rules[index];
      return ImageRule{{rule.key, rule.action, rule.version}, table_.bytes_of(rule)};
    };
    write_image(out, table_.totals(), rule_at, options_.threads, shared_.last_switch, sizes_.get());
  }

  void restore(std::istream& in) override {
    const std::lock_guard editing(edit_mutex_);
    abandon_stage();
    free_fillers(table_.domain(), shared_);
    if (in.peek() == kLegacyFormat) return restore_legacy(in);
    ImageReader image(in);
    make_room_for(image.footprint());
    StagedTable next(table_, options_.threads);
    try {
      next.build(image);
    } catch (const HeapFull&) {
      // A full file system says nothing against the figures, and is no reason to give up the old rules.
      restore_was_short_ = true;
      throw;
    }
    restore_was_short_ = false;
    become(*next.builder(), image.totals().revision, next.sizes().largest());
    sizes_.set(image.sizes());
    shared_.last_switch = image.last_switch();
  }

  cluster::Readiness stage(const cluster::StagedFile& file, std::istream& contents,
                           std::stop_token stop) override {
    const auto stage = std::make_shared<Stage>(file, table_, options_.threads);
    set_stage(stage);
    try {
      ImageReader image(contents);
      stage->totals = image.totals();
      stage->footprint = image.footprint();
      const Totals live = table_.totals();
      const bool switched = shared_.switching_load == file.load &&
                            shared_.switching_position == Mark::unpack(live.mark).position;
      // A revision that is yet to come may be the table's at the switch.
      std::optional<Conditions> conditions = conditions_of(file.header);
      if (conditions && conditions->revision > live.revision) conditions->revision = live.revision;
      if (switched || judge_load(conditions, live, *stage) != Rejection::kNone) {
        stage->table.abandon();
        return cluster::Readiness::kReady;
      }
      const IsNext is_next = [&] { return file.is_next && file.is_next(); };
      await_old_tables(conditions.value_or(Conditions{}).spare.value_or(0), stage->footprint, stop, is_next);
      await_room_for(stage->footprint, stop, is_next);
      pack_for(stage->footprint, stop, is_next);
      if (!stage->table.build(image, stop)) return cluster::Readiness::kShortOfRoom;
      shared_.largest_staged_block = stage->table.sizes().largest();
    } catch (const FormatError&) {
      stage->malformed = true;
    } catch (const OutOfRoom&) {
      build_was_short_ = true;
      throw;
    }
    return cluster::Readiness::kReady;
  }

  void discard(cluster::LoadId /*load*/) override { set_stage(nullptr); }

 private:
  // A record of the batch, and its part of edits_.
  struct Decoded {
    Position position;
    std::size_t first;
    std::size_t count;
    bool is_change;  // and a sound one
    Conditions conditions;
  };

  Applier& applier() { return appliers.try_emplace(id_, table_).first->second; }

  bool has_taken_effect(const cluster::Record& record) const {
    return record.interrupted && Mark::unpack(table_.totals().mark).position == record.position;
  }

  // A load is judged by its header and by the file's, so one that fails need not be built.
  Rejection judge_load(const std::optional<Conditions>& conditions, const Totals& live,
                       const Stage& next) const {
    if (!conditions || !next.totals) return Rejection::kMalformed;
    if (conditions->revision && conditions->revision != live.revision) return Rejection::kOtherRevision;
    const std::uint64_t room =
        next.is_rollback ? room_for_rollback(*conditions, next.footprint) : conditions->room;
    const bool fits = conditions->spare ? has_room_for_load(room, shared_.footprint(live), next.footprint)
                                        : footprint_of_load(live, *next.totals) <= conditions->room;
    return fits ? Rejection::kNone : Rejection::kNoRoom;
  }

  void raise_largest_block(std::uint32_t bytes) {
    if (bytes > shared_.largest_block.load(std::memory_order_relaxed)) shared_.largest_block = bytes;
  }

  // An unconfirmed record is never repeated, so the mark can be its gate, which make_room_for() may open.
  static Terms terms_at(Position position, Position gate) {
    return {.disposal = {.note = {static_cast<std::uint64_t>(position)},
                         .gate = static_cast<std::uint64_t>(gate)},
            .mark = Mark{gate}.pack()};
  }

  Verdict decide_change(const cluster::Record& record, const Decoded& decoded) {
    if (has_taken_effect(record)) return {0, table_.revision()};
    if (!decoded.is_change) return rejected(Rejection::kMalformed, table_.revision());
    if (decoded.conditions.spare) sizes_.begin_counting();
    prefetch(decoded.first + decoded.count);
    const auto edits = std::span(edits_).subspan(decoded.first, decoded.count);
    const Terms terms = terms_at(record.position, record.gate());
    const auto announce = [&](const Rule& before, const Rule& after) {
      announce_edit(record.position, before, after);
    };
    if (edits.size() == 1 && !decoded.conditions.revision && Replacer::takes(edits.front())) {
      if (!replacer_) replacer_.emplace(table_, in_batch_->processor);
      if (const auto status = replacer_->replace(decoded.conditions, edits.front(), terms, announce)) {
        return conclude(record.position, *status, replacer_->revision());
      }
    }
    replacer_.reset();
    const Verdict verdict = judge_.judge(decoded.conditions, edits, sizes_.get());
    if (!verdict.took_effect() || edits.empty()) return verdict;
    for (const Edit& edit : judge_.edits()) raise_largest_block(edit.bytes);
    for (const auto& [before, after] : judge_.steps()) announce(before, after);
    sizes_.propose(judge_.sizes(), verdict.value + 1);
    const Result result = in_batch_->writer.apply(judge_.edits(), terms);
    if (result) sizes_.commit();
    if (!result && result.outcome != Outcome::kRefused) fail(result);
    return conclude(record.position, result.status, result.revision);
  }

  void prefetch(std::size_t through) {
    while (fetched_ < through) {
      const std::size_t count = std::min(Writer::kEditsPrefetched, numbers_.size() - fetched_);
      in_batch_->writer.prefetch(std::span(numbers_).subspan(fetched_, count));
      const Index index = table_.index();
      std::array<const Bucket*, Writer::kEditsPrefetched> homes;
      std::size_t found = 0;
      for (const RuleEdit& edit : std::span(edits_).subspan(fetched_, index ? count : 0)) {
        if (const auto home = edit.match ? likely_home(index, *edit.match) : std::nullopt)
          homes[found++] = &index.buckets[home->bucket];
      }
      for (const Bucket* home : std::span(homes).first(found)) prefetch_to_write(home);
      fetched_ += count;
    }
  }

  // Tells listings, the observer and a staged table of an edit that is about to be made.
  void announce_edit(Position position, const Rule& before, const Rule& after) {
    EditedNumbers& edited = shared_.edited;
    const std::uint64_t count = edited.begun.load(std::memory_order_relaxed);
    edited.numbers[count % EditedNumbers::kSize].store(std::max(before.key.number, after.key.number),
                                                       std::memory_order_release);
    shared_.edited_matches.note(count, before, after);
    edited.begun.store(count + 1, std::memory_order_release);
    if (before.key.number != 0) edited_matches_.push_back(before.key.match);
    if (after.key.number != 0 && after.key != before.key) edited_matches_.push_back(after.key.match);
    if (options_.before_edit) options_.before_edit(position, before, after);
  }

  // Tells listings that no change is in hand, and so also ends one that a killed agent left. The constructor
  // may not: it runs before the Agent has checked that no other runs.
  void end_edits() {
    shared_.edited.ended.store(shared_.edited.begun.load(std::memory_order_relaxed),
                               std::memory_order_release);
  }

  Verdict conclude(Position position, Status status, std::uint64_t revision) {
    end_edits();
    if (status != Status::ok) fail(result_of(status));
    if (options_.after_change) options_.after_change(position, revision);
    return {0, revision};
  }

  // The mutex orders this against set_stage(): a build either is told of an edit, or begins after it.
  void pass_on_edited() {
    if (edited_matches_.empty()) return;
    if (const auto stage = current_stage()) stage->table.note_edited(edited_matches_);
    edited_matches_.clear();
  }

  Verdict decide_legacy(const cluster::Record& record) {
    replacer_.reset();
    if (!record.update.starts_with(static_cast<char>(kLegacyFormat))) {
      throw Error(fmt::format("record {} is no change of rules, so this log is another program's",
                              static_cast<std::uint64_t>(record.position)));
    }
    sizes_.set(std::nullopt);
    const Result result =
        replacing_table([&] { return apply_legacy_record(record, table_, in_batch_->writer); });
    if (!result) fail(result);
    abandon_stage();  // It has not been told what this record changed.
    return {0, table_.revision()};
  }

  Verdict decide_switch(const cluster::Record& record) {
    replacer_.reset();
    pass_on_edited();
    const auto stage = current_stage();
    if (!stage || stage->load != record.staged->load) throw Error("the loaded rules have not been staged");
    if (!has_taken_effect(record)) {
      const Totals live = table_.totals();
      const std::optional<Conditions> conditions = conditions_of(record.update);
      if (conditions && conditions->spare) sizes_.begin_counting();
      Rejection why = judge_load(conditions, live, *stage);
      if (why == Rejection::kNone && stage->malformed) why = Rejection::kMalformed;
      if (why != Rejection::kNone) return rejected(why, live.revision);
      shared_.superseded = static_cast<std::uint32_t>(
          std::min<std::uint64_t>(live.revision - shared_.last_switch, UINT32_MAX));
      switch_to(*stage, conditions.value_or(Conditions{}), record.position);
    }
    set_stage(nullptr);
    const std::uint64_t revision = shared_.last_switch = table_.revision();
    if (!record.staged->is_rollback) return {0, revision};
    return {0, RollbackValue{static_cast<std::uint32_t>(revision), shared_.superseded}.pack()};
  }

  void switch_to(Stage& stage, const Conditions& conditions, Position position) {
    TableBuilder* builder = stage.table.builder();
    if (builder == nullptr) throw Error("the loaded rules must be built again");
    shared_.switching_position = position;
    shared_.switching_load = stage.load;
    if (options_.before_switch) options_.before_switch(position);
    BlockSizes sizes = stage.table.sizes();
    sizes.set_leeway(leeway_after_load(conditions, shared_.footprint(table_.totals()), stage.footprint));
    sizes_.propose(sizes_.get() ? std::optional(sizes) : std::nullopt, table_.revision() + 1);
    replace_table(*builder, terms_at(position, position), sizes.largest());
    sizes_.commit();
    if (options_.after_change) options_.after_change(position, table_.revision());
  }

  // Makes every listing that overlaps `change` start again.
  template <typename Change>
  Result replacing_table(Change change) {
    const std::uint64_t count = shared_.edited.begun += EditedNumbers::kSize;
    const Result result = change();
    shared_.edited.ended = count;
    return result;
  }

  void replace_table(TableBuilder& builder, const Terms& terms, std::uint32_t largest_block) {
    raise_largest_block(largest_block);
    retiring_bytes_ = shared_.footprint(table_.totals());
    shared_.old_tables.add(table_.domain(), retiring_bytes_, terms.disposal.gate);
    const Result result = replacing_table([&] { return applier().writer.switch_to(builder, terms); });
    if (!result) fail(result);
    shared_.largest_block = largest_block;
  }

  // No processor is reading, so the old table goes through the gate that is already open.
  void become(TableBuilder& builder, std::uint64_t revision, std::uint32_t largest_block) {
    replace_table(builder, {.disposal = {.gate = table_.domain().gate()}, .revision = revision, .mark = 0},
                  largest_block);
  }

  void restore_legacy(std::istream& in) {
    std::ostringstream bytes;
    bytes << in.rdbuf();
    const std::vector<NewRule> rules = decode_legacy_snapshot(std::move(bytes).str());
    TableBuilder builder(table_, rules.size(), {.threads = options_.threads});
    builder.add(rules);
    std::uint32_t largest = kMinRuleBytes;
    for (const NewRule& rule : rules) largest = std::max(largest, rule.bytes);
    become(builder, 0, largest);
    sizes_.set(std::nullopt);
    shared_.last_switch = 0;
  }

  std::uint64_t bytes_for_regions() const { return RoomLimits(table_.domain(), {}).regions(); }

  // Whether a table of `next` bytes surely fits beside the live table and the last one, which may not be
  // freed yet. The figures miss the spans that rules were spread over before counting began.
  bool surely_fits(std::uint64_t next) const {
    if (restore_was_short_) return false;
    const Counters counters = table_.domain().counters();
    return retiring_bytes_ + shared_.footprint(table_.totals()) + next + counters.retired_bytes +
               bytes_for_regions() <=
           counters.heap_bytes;
  }

  // Old tables are outside the cap, and must not take the `spare` bytes that are set
  // aside for the changes that will be accepted while frees are held. The log does not know of them, so the
  // load is refused here.
  void await_old_tables(std::uint64_t spare, std::uint64_t next, const std::stop_token& stop,
                        const IsNext& is_next) {
    const std::uint64_t heap = table_.domain().counters().heap_bytes;
    const std::uint64_t needed = next + spare + bytes_for_regions();
    for (const auto deadline = std::chrono::steady_clock::now() + 10s; !stop.stop_requested() && !is_next();
         host::sleep_for(5ms)) {
      const std::uint64_t held = shared_.old_tables.held_bytes(table_.domain());
      if (held == 0 || held + shared_.footprint(table_.totals()) + needed <= heap) return;
      if (std::chrono::steady_clock::now() > deadline)
        throw Error(
            "earlier tables take its room until they are freed; `gracetree status` says who holds frees");
    }
  }

  // Whether frees may be behind a gate that only the applier opens, while the applier waits for the build.
  bool keeps_gate_shut(const IsNext& is_next) const {
    return is_next() && Position{table_.domain().gate()} < Mark::unpack(table_.totals().mark).position;
  }

  // Gives the last table and the compiled form time to be freed. If a reader holds them for longer, the build
  // finds out.
  void await_room_for(std::uint64_t next, const std::stop_token& stop, const IsNext& is_next) {
    if (surely_fits(next)) return;
    const Domain& domain = table_.domain();
    {
      Processor processor(domain, kPackerName, Admission::exempt);
      drop_compiled_form(table_, processor);
    }
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (domain.barrier(kShortWait) != Status::ok &&
           bytes_in_use(domain) + next > domain.counters().heap_bytes) {
      if (stop.stop_requested() || keeps_gate_shut(is_next) || std::chrono::steady_clock::now() > deadline)
        return;
    }
  }

  // On the staging thread. A build may also have failed for want of a run of spans, which the figures do not
  // show.
  void pack_for(std::uint64_t next, const std::stop_token& stop, const IsNext& is_next) {
    const Domain& domain = table_.domain();
    const bool was_short = build_was_short_.exchange(false);
    const Counters heap = domain.counters();
    if (heap.heap_used_bytes + next <= heap.heap_bytes) return;
    if (!was_short && bytes_in_use(domain) + next <= heap.heap_bytes) return;
    if (domain.barrier(keeps_gate_shut(is_next) ? kShortWait : 2s) != Status::ok || stop.stop_requested())
      return;
    {
      const std::lock_guard editing(edit_mutex_);
      Processor processor(domain, kPackerName, Admission::exempt);
      if (TableAccess::sole_writer(table_, processor).settle() != Status::ok) return;
      pack_rules(table_, processor, shared_);
    }
    (void)domain.barrier(2s);
  }

  // A snapshot replaces a table that is older than the trimmed log, so all that the table's own changes
  // unlinked has been released cluster-wide. The empty table in between is that of revision 0.
  void make_room_for(std::uint64_t next) {
    if (surely_fits(next)) return;
    release(Mark::unpack(table_.totals().mark).position);
    TableBuilder empty(table_, 0, {.threads = 1});
    become(empty, 0, kMinRuleBytes);
    sizes_.set(std::nullopt);
    await_room_for(next, {}, [] { return false; });
  }

  std::shared_ptr<Stage> current_stage() {
    const std::lock_guard lock(stage_mutex_);
    return stage_;
  }

  void set_stage(std::shared_ptr<Stage> stage) {
    const std::lock_guard lock(stage_mutex_);
    stage_.swap(stage);
    shared_.largest_staged_block = 0;
  }

  // The agent stages the file again when the switch finds no table.
  void abandon_stage() {
    if (const auto stage = current_stage()) stage->table.abandon();
  }

  // Frees what it can for the record's next try. The applier's own frees may be queued behind the record
  // itself, so another processor does it. The first shortage of heap may pass with the frees that are on
  // their way.
  void give_back(Position position, Status refusal) {
    const std::lock_guard editing(edit_mutex_);
    Processor processor(table_.domain(), kPackerName, Admission::exempt);
    if (TableAccess::sole_writer(table_, processor).settle() != Status::ok) return;
    drop_compiled_form(table_, processor);
    if (refusal == Status::heap_full && std::exchange(short_at_, position) == position)
      pack_rules(table_, processor, shared_);
  }

  // A staged table is only a head start, so it gives way to the live one.
  [[noreturn]] void fail(const Result& result) {
    abandon_stage();
    if (in_batch_ != nullptr) refusal_ = result.status;
    throw Error(fmt::format("this member cannot change its rules: {}", describe(result)));
  }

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

  std::optional<Status> refusal_;     // why the record in hand could not be applied
  std::optional<Position> short_at_;  // the last that found the heap full

  // The batch in hand.
  Applier* in_batch_ = nullptr;
  std::optional<Replacer> replacer_;
  std::vector<RuleEdit> edits_;
  std::vector<std::uint32_t> numbers_;  // of edits_
  std::vector<Decoded> decoded_;
  std::vector<Match> edited_matches_;
  std::size_t next_record_ = 0;
  std::size_t fetched_ = 0;  // edits whose memory has been asked for
};

}  // namespace

std::unique_ptr<cluster::Replica> make_replica(const Domain& domain, ReplicaOptions options) {
  return std::make_unique<TableReplica>(domain, std::move(options));
}

std::optional<TableStatus> table_status(const Domain& domain, const cluster::Config& config) {
  const auto table = Table::open(domain);
  if (!table) return std::nullopt;
  const Totals totals = table->totals();
  const SharedState* const shared = SharedState::find(domain);
  return TableStatus{totals.revision, totals.rules,
                     shared != nullptr ? shared->footprint(totals) : BlockSizes::of(totals).footprint(),
                     room_for(domain, config).room};
}

}  // namespace gracetree::classifier
