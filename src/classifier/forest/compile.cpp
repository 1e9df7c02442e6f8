// Plans a table's next forest beside its writers. The rules are copied in short sections, while they change.
// The log names every slot that has changed since the copy began, and those slots are read again.
#include "classifier/forest/compiler.hpp"
#include "classifier/forest/draft.hpp"
#include "classifier/forest/follower.hpp"
#include "classifier/index/rebuild.hpp"
#include "cluster/protocol/invariant.hpp"
#include "gracetree/classifier/compiler.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kBucketsInSection = 1024;
constexpr std::size_t kUpdatesInSection = 64;
constexpr std::size_t kChangesInPause = 1 << 15;

// A forest is no part of a table's room, so it takes at most half of what rules and old versions leave.
bool heap_can_spare(const Domain& domain, std::uint64_t bytes) {
  const Counters heap = domain.counters();
  const std::uint64_t needed =
      2 * (bytes + kExtentUnitBytes) + std::min(heap.retired_limit, heap.heap_bytes / 4);
  if (heap.heap_used_bytes + needed <= heap.heap_bytes) return true;
  const HeapUsage usage = domain.heap_usage();
  return usage.region_bytes + usage.block_bytes + usage.fragmented_bytes + needed <= heap.heap_bytes;
}

// Spares the planning of a forest that cannot be had.
bool may_fit(const Domain& domain, const Division& division, std::uint64_t rules) {
  const std::uint64_t least = division.hashed().empty() ? rules * sizeof(Leaf<kIpv4Words>) / kLeafLanes : 0;
  return least < largest_forest(domain, rules) && heap_can_spare(domain, least + sizeof(LinkLog));
}

ForestDraft begin_draft(const Domain& domain, const Index& index, const Division& division,
                        std::uint64_t rules) {
  limit_scratch(room_for_plans(domain));
  return {index, division, std::min(largest_forest(domain, rules), domain.counters().heap_bytes / 2)};
}

Draft allocate(const Table& table, Processor& processor, Structure structure, std::size_t bytes) {
  return TableAccess::takes_extent(table, bytes) ? processor.allocate_extent(bytes, structure)
                                                 : processor.allocate(bytes, structure);
}

bool wants_short_log(const Table& table, std::uint64_t rules) {
  return TableAccess::header(table).has_small_slot() && rules <= LinkLog::kMostRulesForShort;
}

Status add_log(const Table& table, Processor& processor, TableRoot& root, bool is_short) {
  Draft draft = allocate(table, processor, root.structure, LinkLog::bytes(is_short));
  if (!draft) return draft.status();
  LinkLog::make(draft.data(), ++TableAccess::header(table).tail().logs_made, is_short).placeholder.log =
      draft.ref();
  return processor.replace(root.forest, {}, draft);
}

Status drop(const Table& table, Processor& processor, TableRoot& root, std::uint64_t behind = 0) {
  const Ref block = root.forest.load();
  if (!block) return Status::ok;
  const Ref log = table.domain().get<Forest>(block)->log;
  Change how = local_retirement(table.domain());
  if (log != block) how.also_retire = {&log, 1};
  return retire_forest(table, behind, [&] { return processor.erase(root.forest, block, how); });
}

class Compilation {
 public:
  Compilation(const Table& table, Processor& processor, const std::stop_token& stop)
      : table_(table),
        domain_(table.domain()),
        header_(TableAccess::header(table)),
        processor_(processor),
        stop_(stop) {}

  Status run() try {
    if (const Status status = begin(); status != Status::ok || !draft_) return status;
    for (unsigned part = 0; part < parts_; ++part) {
      const Guard guard(processor_);
      if (!read_log()) return Status::conflict;
      if (!draft_->copy_part(index_, part, parts_)) return give_up(Status::heap_full);
    }
    draft_->plan([this] { return poll(); });
    if (!poll()) return Status::conflict;
    const std::uint64_t bytes = draft_->capacity(changed_.size(), has_short_log_);
    if (bytes > largest_forest(domain_, table_.totals().rules)) return give_up(Status::heap_full);
    const ForestClaim claim(table_, table_.totals().rules, bytes);
    if (!claim.is_granted() || !heap_can_spare(domain_, bytes)) return Status::heap_full;
    Draft block = allocate(table_, processor_, structure_, bytes);
    if (!block) return block.status();
    poll();
    Forest& forest = draft_->write(block.data(), bytes);
    forest.log = log_;
    // Past this, writers are faster than their changes can be repeated here.
    const std::size_t longest_backlog = 2 * changed_.size() + kChangesInPause;
    do {
      const Guard guard(processor_);
      if (!read_log() || changed_.size() > longest_backlog || !update(forest, kUpdatesInSection))
        return Status::conflict;
    } while (!changed_.empty());
    return publish(block);
  } catch (const std::bad_alloc&) {
    return give_up(Status::memory_full);
  }

  bool is_divided() const { return draft_ && draft_->is_divided(); }
  bool is_too_large() const { return is_too_large_; }

 private:
  Status give_up(Status shortage) {
    is_too_large_ = true;
    return shortage;
  }

  // Leaves no draft if there is nothing to compile.
  Status begin() {
    const Guard guard(processor_);
    TableRoot* const root = header_.root_in(domain_.base());
    const Index index = root != nullptr ? root->index_in(domain_.base()) : Index{};
    if (!index || !table_.exists()) return Status::ok;
    Follower(table_, processor_).catch_up();
    header_.tail().wants_compiling = false;
    const std::uint64_t rules = table_.totals().rules;
    const auto* old = domain_.get<Forest>(root->forest.load());
    // A restart may have given the forests' room to the heap.
    if (old != nullptr && old->capacity > largest_forest(domain_, rules))
      return drop(table_, processor_, *root);
    if (old != nullptr && !old->is_worn(index, rules)) return Status::ok;
    const std::optional<Division> division = Division::of(index, rules);
    if (!division) return drop(table_, processor_, *root);
    // Without a gate, the cap bounds old forests.
    if (domain_.gate() != 0 && !header_.tail().old_forest.is_due(domain_)) return Status::over_limit;
    if (!may_fit(domain_, *division, rules)) return Status::heap_full;
    const bool is_short = wants_short_log(table_, rules);
    if (old != nullptr && !is_short && domain_.get<LinkLog>(old->log)->is_short()) {
      if (const Status status = drop(table_, processor_, *root); status != Status::ok) return status;
      old = nullptr;
    }
    if (old == nullptr) {
      if (const Status status = add_log(table_, processor_, *root, is_short); status != Status::ok)
        return status;
      if (old = domain_.get<Forest>(root->forest.load()); old == nullptr) return Status::conflict;
    }
    log_ = old->log;
    log_id_ = domain_.get<LinkLog>(log_)->id;
    has_short_log_ = domain_.get<LinkLog>(log_)->is_short();
    next_record_ = domain_.get<LinkLog>(log_)->count();
    structure_ = root->structure;
    parts_ = index.bucket_count / kBucketsInSection + 1;
    most_changed_ = 4 * rules + (1 << 16);
    draft_.emplace(begin_draft(domain_, index, *division, rules));
    return Status::ok;
  }

  // Begins each section. False, for good, once the work is in vain.
  bool read_log() {
    ended_ = ended_ || stop_.stop_requested() || !take_records();
    return !ended_;
  }

  bool take_records() {
    root_ = header_.root_in(domain_.base());
    old_ = root_ != nullptr ? root_->forest.load() : Ref{};
    if (!old_) return false;
    LinkLog& log = LinkLog::of(*domain_.get<Forest>(old_), domain_.base());
    const std::uint64_t end = log.count();
    index_ = root_->index_in(domain_.base());
    if (log.id != log_id_ || index_.id() != draft_->index_id()) return false;
    log.note_reading();
    for (; next_record_ < end; ++next_record_) {
      const std::optional<LinkLog::Record> record = log.at(next_record_);
      if (!record || most_changed_-- == 0) return false;
      changed_.push_back(record->position);
    }
    return true;
  }

  bool poll() {
    const Guard guard(processor_);
    return read_log();
  }

  bool update(Forest& forest, std::size_t most) {
    for (; most > 0 && !changed_.empty(); --most, changed_.pop_back()) {
      if (!draft_->update(forest, index_, changed_.back())) return false;
    }
    return true;
  }

  Status publish(Draft& block) {
    const Guard guard(processor_);
    const Status status = swap_under_lock(block);
    Follower(table_, processor_).catch_up();
    return status;
  }

  Status swap_under_lock(Draft& block) {
    Forest& forest = *block.as<Forest>();
    const Held lock(TableAccess::locks(table_).forest, processor_, 20ms);
    if (!lock || !read_log()) return Status::conflict;
    forest.applied = next_record_;
    forest.missing = next_record_;
    Change how = local_retirement(domain_);
    how.keep_old = old_ == log_;
    if (!update(forest, SIZE_MAX)) return Status::conflict;
    protocol::ensure(changed_.empty() && !forest.is_current(),
                     "a new forest has the changes read so far, and awaits the rest");
    const auto swap = [&] { return processor_.replace(root_->forest, old_, block, how); };
    if (const Status status = retire_forest(table_, 0, swap); status != Status::ok) return status;
    // The draft can still make the erasures that the lock has kept writers from.
    if (read_log() && !update(forest, SIZE_MAX)) forest.missing = Forest::kLost;
    if (!ended_) forest.applied = next_record_;
    LinkLog::of(forest, domain_.base()).note_reading_done();

    return Status::ok;
  }

  const Table& table_;
  const Domain& domain_;
  TableHeader& header_;
  Processor& processor_;
  const std::stop_token& stop_;

  // Set by begin().
  std::optional<ForestDraft> draft_;
  Structure structure_{};
  Ref log_;
  std::uint64_t log_id_ = 0;
  bool has_short_log_ = false;
  unsigned parts_ = 0;

  // Good only in the section in which read_log() has set them.
  TableRoot* root_ = nullptr;
  Index index_;
  Ref old_;

  std::uint64_t next_record_ = 0;
  std::uint64_t most_changed_ = 0;  // after this many more records, writers are taken to be faster
  std::vector<SlotPosition> changed_;
  bool ended_ = false;
  bool is_too_large_ = false;
};

}  // namespace

std::unique_ptr<ForestClaim> compile_unpublished(const Table& table, TableRoot& root, std::uint64_t rules,
                                                 Processor& processor, unsigned threads) try {
  const Index index = root.index_in(table.domain().base());
  const std::optional<Division> division = Division::of(index, rules);
  if (!division || !may_fit(table.domain(), *division, rules)) return nullptr;
  ForestDraft draft = begin_draft(table.domain(), index, *division, rules);
  if (!draft.copy_all(index, rules, threads)) return nullptr;
  draft.plan([] { return true; }, threads);
  const bool is_short = wants_short_log(table, rules);
  const std::uint64_t bytes = draft.capacity(0, is_short);
  auto claim = std::make_unique<ForestClaim>(table, rules, bytes);
  if (!claim->is_granted() || !heap_can_spare(table.domain(), bytes)) return nullptr;
  Draft block = allocate(table, processor, root.structure, bytes);
  if (!block || add_log(table, processor, root, is_short) != Status::ok) return nullptr;
  Forest& forest = draft.write(block.data(), bytes);
  forest.log = root.forest.load();
  forest.applied = LinkLog::of(forest, index.heap).count();
  forest.missing = 0;
  (void)processor.replace(root.forest, forest.log, block, {.keep_old = true});
  return claim;
} catch (const std::bad_alloc&) {
  return nullptr;
}

void drop_compiled_form(const Table& table, Processor& processor, std::uint64_t behind) {
  const Guard guard(processor);
  if (TableRoot* const root = TableAccess::header(table).root_in(table.domain().base()))
    (void)drop(table, processor, *root, behind);
}

bool free_compiled_form(const Table& table, Processor& processor, std::chrono::nanoseconds limit) {
  drop_compiled_form(table, processor);
  return compiled_form_bytes(table) == 0 && !processor.in_section() && processor.barrier(limit) == Status::ok;
}

Compiled compile(const Table& table, Processor& processor, const std::stop_token& stop) {
  if (table.domain().inherited()) return {Status::invalid};
  Compilation compilation(table, processor, stop);
  return {compilation.run(), compilation.is_divided(), compilation.is_too_large()};
}

Status compile(const Table& table, Processor& processor) { return compile(table, processor, {}).status; }

}  // namespace gracetree::classifier
