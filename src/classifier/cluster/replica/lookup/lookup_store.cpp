#include "classifier/cluster/replica/lookup/lookup_store.hpp"

#include <fmt/format.h>

#include <map>

#include "classifier/cluster/records/legacy.hpp"
#include "classifier/cluster/replica/applied_position.hpp"
#include "classifier/cluster/replica/lookup/mover.hpp"
#include "classifier/cluster/replica/lookup/staged_table.hpp"
#include "classifier/cluster/sets/set_uses.hpp"
#include "classifier/forest/compiler.hpp"
#include "classifier/table/heap_full.hpp"
#include "classifier/threads.hpp"
#include "host/heap/size_classes.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;

static_assert(2 * kMaxEditsInRecord <= kMaxEditsOfSoleWriter, "a new match may become two edits");

thread_local std::map<std::uint64_t, ThreadWriter> thread_writers;

// The sizes of all the blocks in the index, or nothing if it holds more than the `rules` that are live. The
// applier waits meanwhile, so this reads no block: a cache miss for each would take seconds in a large table.
std::optional<BlockSizes> sizes_in_index(const Table& table, std::uint64_t rules) {
  constexpr std::uint64_t kBucketsWorthAThread = 1 << 18;
  const Index index = table.index();
  const CoreList cores = housekeeping_cores(table.domain());
  const unsigned parts = threads_for(0, index.bucket_count / kBucketsWorthAThread, cores);
  std::vector<std::array<std::uint32_t, host::kSizeClasses>> counts(parts);
  in_parallel(parts, cores, [&](unsigned part) {
    const std::uint64_t end = std::uint64_t{index.bucket_count} * (part + 1) / parts;
    for (std::uint64_t bucket = std::uint64_t{index.bucket_count} * part / parts; bucket < end; ++bucket) {
      for (const Slot& slot : index.buckets[bucket].slots) {
        if (const Ref block = slot.load(); is_block(block))
          ++counts[part].at(host::class_of(table.domain().block_bytes(block)));
      }
    }
  });
  BlockSizes sizes;
  std::uint64_t blocks = 0;
  for (const auto& part : counts) {
    for (unsigned size = 0; size < host::kSizeClasses; ++size) {
      sizes.add(host::kClasses[size].bytes, part[size]);
      blocks += part[size];
    }
  }
  return blocks == rules ? std::optional(sizes.rebuilt()) : std::nullopt;
}

}  // namespace

class LookupStore::Staged final : public StagedRules {
 public:
  explicit Staged(LookupStore& store) : table(store.table_, store.options_.threads), store_(store) {}

  bool build_load(ImageReader& image, const LoadContext& context) override try {
    store_.room_.make_for_load(size_of(image.totals(), 0), context);
    return table.build(image, context.stop);
  } catch (const OutOfRoom&) {
    store_.room_.note_short_load();
    throw;
  }

  void build_snapshot(ImageReader& image) override try {
    table.build(image);
    store_.room_.set_snapshot_was_short(false);
  } catch (const HeapFull&) {
    // A full file system says nothing against the figures, and is no reason to give up the old rules.
    store_.room_.set_snapshot_was_short(true);
    throw;
  }

  void abandon() override { table.abandon(); }

  bool finish() override {
    const std::optional<Guard> section = store_.section_outside_batch();
    store_.pass_on_edited();
    return table.builder() != nullptr;
  }

  BlockSizes sizes() const override { return table.sizes(); }
  void publish(const Terms& terms) override { store_.switch_to(*table.builder(), terms); }
  void publish_in(RuleStore& hidden, const Terms& terms) override {
    dynamic_cast<LookupStore&>(hidden).switch_to(*table.builder(), terms);
  }

  StagedTable table;

 private:
  LookupStore& store_;
};

LookupStore::LookupStore(Table table, SharedState& shared, ReplicaOptions options)
    : options_(std::move(options)), table_(std::move(table)), shared_(shared) {
  give_up_legacy_regions(table_.domain());                      // Other members' writers count on that room.
  TableAccess::header(table_).tail().claimed_forest_bytes = 0;  // an earlier agent's drafts ended with it
  ThreadWriter first(table_);
  if (const Status status = first.writer.settle(); status != Status::ok) fail(result_of(status));
  if (shared_.largest_block() != 0) return;
  // The table is new, or came from elsewhere. No section is needed, since nobody else edits it.
  std::uint32_t largest = kMinRuleBytes;
  table_.for_each([&](const Rule& rule, Ref) { largest = std::max(largest, table_.bytes_of(rule)); });
  shared_.largest_block() = largest;
}

LookupStore::~LookupStore() { thread_writers.erase(id_); }

ThreadWriter& LookupStore::thread_writer() { return thread_writers.try_emplace(id_, table_).first->second; }

std::optional<Guard> LookupStore::section_outside_batch() {
  if (in_batch_ != nullptr) return std::nullopt;
  return std::optional<Guard>(std::in_place, thread_writer().processor);
}

bool LookupStore::is_counted(const RuleKey& key) {
  const std::optional<Guard> section = section_outside_batch();
  const Rule* const rule = table_.find(key);
  return rule != nullptr && has_counter(details_of(*rule));
}

// No section is needed, and a long one would hold up frees: only the holder of the mutex retires rules.
void LookupStore::read_in_order(const RuleVisitor& visit) {
  const std::lock_guard editing(edit_mutex_);
  const std::vector<const Rule*> rules = table_.in_order(options_.threads);
  for (std::size_t index = 0; index < rules.size(); ++index) {
    constexpr std::uint64_t kAhead = 16;
    __builtin_prefetch(rules[std::min(index + kAhead, rules.size() - 1)]);
    visit({line_of(*rules[index]), table_.bytes_of(*rules[index])});
  }
}

std::shared_ptr<StagedRules> LookupStore::stage() {
  auto next = std::make_shared<Staged>(*this);
  const std::lock_guard lock(staged_mutex_);
  staged_ = next;
  return next;
}

std::shared_ptr<LookupStore::Staged> LookupStore::staged() {
  const std::lock_guard lock(staged_mutex_);
  return staged_.lock();
}

// A snapshot replaces a table that is older than the trimmed log, so all that the table's own changes
// unlinked has been released cluster-wide. The empty table in between is that of revision 0.
bool LookupStore::make_room_for_snapshot(std::uint64_t footprint) {
  const std::lock_guard editing(edit_mutex_);
  if (room_.surely_fits(footprint)) return false;
  release(AppliedPosition::unpack(table_.totals().mark).position);
  TableBuilder empty(table_, 0, {.threads = 1});
  switch_to(empty, {.disposal = {.gate = table_.domain().gate()}, .revision = 0, .mark = 0});
  room_.await(footprint, {.is_next = [] { return false; }});
  return true;
}

// Every listing that overlaps the switch starts again.
void LookupStore::switch_to(TableBuilder& builder, const Terms& terms) {
  replacer_.reset();
  room_.note_switch(terms.disposal.gate);
  recent_edits_.begin_switch();
  const Result result = thread_writer().writer.switch_to(builder, terms);
  end_edits();
  if (!result) fail(result);
}

void LookupStore::release(Position through) {
  end_edits();
  thread_writer().processor.open_gate(static_cast<std::uint64_t>(through));
}

// An agent of release 0.7.0 may have been killed while it held a list of blocks, each with the Ref of the
// next.
void LookupStore::drop_leftovers() {
  while (const Ref filler = Ref::from_bits(shared_.last_filler())) {
    shared_.last_filler() = *table_.domain().get<std::uint64_t>(filler);
    (void)table_.domain().free_now(filler);
  }
}

Structure LookupStore::structure() const {
  const TableRoot* const root = TableAccess::header(table_).root_in(table_.domain().base());
  return root != nullptr ? root->structure : Structure::none;
}

void LookupStore::move_some(Move& move) {
  const std::lock_guard editing(edit_mutex_);
  if (move_blocks(table_, move) && compiler_) compiler_->notify();
}

template <typename Work>
void LookupStore::edit_whole(const Table& table, Work work) {
  const std::shared_ptr<Processor> processor = replica_processor(table.domain());
  const WriterLock lock(table, *processor, Grip::kFirm, {}, 0);
  if (!lock) fail(result_of(Status::timed_out));
  const Guard section(*processor);
  Editor editor(table, lock, *processor);
  Status status = editor.settle({});
  if (status == Status::ok) status = work(editor, *processor);
  if (status != Status::ok) fail(result_of(status));
}

void LookupStore::erase_table(const Disposal& disposal) {
  if (const auto next = staged()) next->abandon();
  const std::lock_guard editing(edit_mutex_);
  compiler_.reset();
  if (table_.index()) room_.note_switch(disposal.gate);
  const Table vacant = TableAccess::vacate(table_);
  edit_whole(vacant, [&](Editor& editor, Processor& processor) {
    thread_writers.erase(id_);
    drop_compiled_form(vacant, processor, disposal.gate);
    return editor.clear(disposal);
  });
}

// A new compiler starts no thread until it is notified.
HeldRules LookupStore::lend() {
  const std::lock_guard editing(edit_mutex_);
  compiler_ = std::make_unique<Compiler>(table_);
  HeldRules rules;
  edit_whole(table_, [&](Editor& editor, Processor& /*processor*/) { return editor.lend(rules); });
  return rules;
}

void LookupStore::adopt(const HeldRules& rules) {
  const std::lock_guard editing(edit_mutex_);
  recent_edits_.begin_switch();
  edit_whole(table_, [&](Editor& editor, Processor& /*processor*/) {
    editor.adopt(rules);
    return Status::ok;
  });
  end_edits();
}

void LookupStore::begin_batch(const std::function<void()>& before_waiting) {
  std::unique_lock editing(edit_mutex_, std::try_to_lock);
  if (!editing) {
    before_waiting();
    editing.lock();
  }
  end_edits();
  part_from_set_changes(TableAccess::header(table_));
  in_batch_ = &thread_writer();
  in_batch_->section.emplace(in_batch_->processor);
  editing_ = std::move(editing);
}

void LookupStore::end_batch() {
  const std::unique_lock editing = std::move(editing_);
  replacer_.reset();
  std::exchange(in_batch_, nullptr)->section.reset();
  pass_on_edited();
  if (!refusal_) compiler_->notify();
}

std::optional<Status> LookupStore::give_back() {
  if (refusal_) room_.settle();
  return std::exchange(refusal_, std::nullopt);
}

[[gnu::noinline]] Replacer& LookupStore::begin_run() {
  return *(replacer_ = std::make_unique<Replacer>(table_, in_batch_->processor));
}

void LookupStore::prefetch(std::span<const RuleEdit> edits) {
  static_assert(Writer::kEditsPrefetched == kMostPrefetched);
  if (replacer_ || !edits.empty()) replacer().prepare(edits);
}

// The table's own calls read the phase, which lookups keep taking from this core.
Totals LookupStore::totals_in_batch() const {
  return replacer_ && replacer_->is_running() ? replacer_->totals() : table_.totals();
}

std::optional<NewRule> LookupStore::find(const RuleKey& key) const {
  const Rule* rule = replacer_ && replacer_->is_running() ? replacer_->find(key) : table_.find(key);
  return rule != nullptr ? std::optional(copy_of(*rule)) : std::nullopt;
}

// No view is needed, since only this thread edits the table.
void LookupStore::for_each_numbered(std::uint32_t number, const std::function<bool(NewRule)>& visit) const {
  const Index index = table_.index();
  if (!index) return;
  classifier::for_each_numbered(index, number, [&](const IndexEntry& entry) {
    return TableAccess::header(table_).shows(index.stored(entry.held)) &&
           visit(copy_of(*index.rule(entry.held)));
  });
}

BlockSizes LookupStore::count_sizes() const {
  if (const auto sizes = sizes_in_index(table_, table_.totals().rules)) return *sizes;
  BlockSizes sizes;
  table_.for_each([&](const Rule& rule, Ref) { sizes.add(table_.bytes_of(rule)); });
  return sizes.rebuilt();
}

void LookupStore::apply(const JudgedChange& change, const Terms& terms) {
  for (const Step& step : change.steps) announce_edit(step.before, step.after.rule);
  if (const auto status =
          change.edits.size() == 1 ? replacer().insert_or_erase(change.edits.front(), terms) : std::nullopt) {
    end_edits();
    if (*status != Status::ok) fail(result_of(*status));
    return;
  }
  std::optional<Result> result;
  if (change.edits.size() == 1) result = replacer().make(change.edits.front(), terms);
  if (!result) {
    replacer_.reset();
    result = in_batch_->writer.apply(change.edits, terms);
  }
  end_edits();
  if (!*result) fail(*result);
}

[[gnu::flatten]] std::uint64_t LookupStore::replace(const Conditions& conditions, const RuleEdit& edit,
                                                    const cluster::Record& record) {
  const auto announce = [&](const Rule& before, const Rule& after) {
    announce_edit(before, after);
    if (options_.before_edit) options_.before_edit(record.position, before, after);
  };
  Status status = Status::ok;
  if (!replacer().replace(conditions, edit, stamp_at(record.position, record.gate()), status, announce))
    return 0;
  end_edits();
  if (status != Status::ok) fail(result_of(status));
  return replacer_->totals().revision;
}

void LookupStore::announce_edit(const Rule& before, const Rule& after) {
  recent_edits_.begin_edit(before, after);
  if (before.key.number != 0) edited_matches_.push_back(before.key.match);
  if (after.key.number != 0 && after.key != before.key) edited_matches_.push_back(after.key.match);
}

void LookupStore::end_edits() { recent_edits_.end(); }

void LookupStore::pass_on_edited() {
  if (edited_matches_.empty()) return;
  if (const auto next = staged()) next->table.note_edited(edited_matches_);
  edited_matches_.clear();
}

void LookupStore::fail(const Result& result) {
  if (const auto next = staged()) next->abandon();
  if (in_batch_ != nullptr) refusal_ = result.status;
  throw_refusal(result.status, fmt::format("this member cannot change its rules: {}", describe(result)));
}

}  // namespace gracetree::classifier
