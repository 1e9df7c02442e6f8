// Applies changes and expiries to one live table.
#include "classifier/cluster/replica/replica.hpp"

#include <fmt/format.h>

#include <set>

#include "classifier/cluster/records/legacy.hpp"
#include "classifier/cluster/replica/applied_position.hpp"
#include "classifier/cluster/replica/lookup/heap_room.hpp"
#include "classifier/table/heap_full.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;
using cluster::Verdict;

// The room does not count a counter that a later edit of the same change takes away.
std::set<RuleKey> counted_after(std::span<const Step> steps) {
  std::set<RuleKey> keys;
  for (const auto& [before, after] : steps) {
    if (!keys.empty()) keys.erase(before.key);
    if (has_counter(after.details.get())) keys.insert(after.rule.key);
  }
  return keys;
}

bool ends_count(const Step& step) {
  return step.after.rule.key != step.before.key || !has_counter(step.after.details.get());
}

}  // namespace

TableReplica::TableReplica(Commons& commons, StoredTable table)
    : commons_(commons),
      id_(table.id),
      shown_as_(table.shown_as),
      store_(std::move(table.store)),
      shared_(table.shared),
      for_lookups_(std::move(table.for_lookups)) {}

NoteCounts TableReplica::notes() {
  const std::optional<BlockSizes>& sizes = sizes_.get();
  return sizes ? sizes->notes : NoteCounts{};
}

void TableReplica::hand_over() {
  const std::lock_guard lock(commons_.moving);
  if (other_side_ != nullptr) std::exchange(other_side_, nullptr)->other_side_ = nullptr;
}

// The two sides of a rollout share their counters.
bool TableReplica::is_counted(const RuleKey& key) {
  return store_->is_counted(key) || (in_rollout() && other_side_->store_->is_counted(key));
}

// A coordinator of release 0.6 kept no counters, so one that seems new here may be older.
void TableReplica::add_counter(const RuleKey& key, std::uint64_t revision) {
  commons_.counters.add({shown_as_, key}, is_counted_(key) ? 0 : revision);
  if (const auto& table = shown().for_lookups_) commons_.counters.show_to(*table);
}

void TableReplica::add_counters(std::span<const Step> steps, std::uint64_t revision) {
  const std::set<RuleKey> counted = counted_after(steps);
  for (const RuleKey& key : counted) add_counter(key, revision);
  for (const Step& step : steps) {
    if (counted.contains(step.before.key) && ends_count(step))
      commons_.counters.restore({shown_as_, step.before.key}, revision, revision - 1);
  }
}

void TableReplica::begin_batch(const std::function<void()>& before_waiting) {
  sizes_.get();
  if (counters_charged_ != 0) allow_counters();
  in_rollout() ? begin_batch_of_both(before_waiting) : store_->begin_batch(before_waiting);
  in_batch_ = true;
}

void TableReplica::end_batch() {
  if (!std::exchange(in_batch_, false)) return;
  if (in_rollout()) other_side_->store_->end_batch();
  store_->end_batch();
}

void TableReplica::release(Position through) {
  store_->release(through);
  commons_.counters.tend();
}

void TableReplica::allow_counters() {
  if (for_lookups_) commons_.counters.allow(commons_.counters_used);
}

void TableReplica::give_back(Position failed) {
  std::optional<Status> refusal = store_->give_back();
  if (const auto other = in_rollout() ? other_side_->store_->give_back() : std::nullopt) refusal = other;
  const bool lacked_counter = commons_.counters.take_shortage();
  const bool lacked_page = std::exchange(lacked_page_, false);
  if (refusal == Status::heap_full || lacked_counter || lacked_page) return make_room(failed);
  if (refusal == Status::memory_full) return free_memory(failed);
  if (refusal) drop_uncounted();
}

// The first shortage may pass with the frees that are on their way.
bool TableReplica::is_short_again(Position failed) {
  return std::exchange(commons_.short_at, failed) == failed;
}

void TableReplica::free_memory(Position failed) {
  drop_uncounted();
  if (!is_short_again(failed)) return;
  commons_.tidy(host::Tidying::Aim::kFewestSpans);
}

void TableReplica::make_room(Position failed) {
  drop_uncounted();
  if (is_short_again(failed)) commons_.tidy(host::Tidying::Aim::kRun);
}

void TableReplica::drop_uncounted() {
  if (for_lookups_) drop_compiled_forms(*for_lookups_);
  commons_.counters.pack();
}

bool TableReplica::has_taken_effect(const cluster::Record& record) const {
  return record.interrupted && AppliedPosition::unpack(totals().mark).position == record.position;
}

void TableReplica::raise_largest_block(std::uint32_t bytes) {
  if (bytes > shared_.largest_block().load(std::memory_order_relaxed)) shared_.largest_block() = bytes;
}

Terms TableReplica::terms_at(Position position, Position gate) { return stamp_at(position, gate).terms(); }

std::uint64_t TableReplica::take_stock() {
  account();
  sweep_counters();
  deadlines_.reset();
  return totals().revision;
}

[[gnu::flatten]] std::uint64_t TableReplica::replace(const cluster::Record& record,
                                                     const Conditions& conditions, const RuleEdit& edit) {
  if (has_taken_effect(record) || (conditions.retired_reserve && !sizes_.get())) return 0;
  const std::uint64_t revision = store_->replace(conditions, edit, record);
  if (revision == 0) return 0;
  tell_observer(record.position, revision);
  note_edits(record, {&edit, 1}, revision);
  remember(record, ChangeKind::kEdits, revision);
  return revision;
}

Verdict TableReplica::decide_change(const cluster::Record& record, const Conditions& conditions,
                                    std::span<RuleEdit> edits) {
  if (has_taken_effect(record)) {
    const std::uint64_t revision = take_stock();
    note_edits(record, edits, revision);
    return remember(record, ChangeKind::kEdits, revision);
  }
  if (edits.empty()) shared_.caught_up_at = record.time;
  if (const auto refusal = find_changed(conditions, edits)) return *refusal;
  if (const auto refusal = admit_address_terms(record, edits)) return *refusal;
  const auto has_notes = [](const RuleEdit& edit) { return needs_cluster(edit.details.get()); };
  if ((conditions.retired_reserve || std::ranges::any_of(edits, has_notes)) && !sizes_.get()) {
    sizes_.begin_counting();
    account();
  }
  fix_deadlines(record, edits);
  const Verdict verdict = judge_and_make(record, conditions, edits);
  return verdict.took_effect() && !edits.empty() ? remember(record, ChangeKind::kEdits, verdict.value)
                                                 : verdict;
}

void TableReplica::fix_deadlines(const cluster::Record& record, std::span<RuleEdit> edits) {
  for (RuleEdit& edit : edits) {
    if (edit.details) fix_deadline(edit.match.value_or(Match{}), edit.details, record.time);
  }
}

// Each edit is judged by the table from before the change, so one change may edit a rule twice.
std::optional<Verdict> TableReplica::find_changed(const Conditions& conditions,
                                                  std::span<const RuleEdit> edits) {
  if (std::ranges::none_of(edits, is_conditional)) return std::nullopt;
  const std::uint64_t revision = store_->totals_in_batch().revision;
  if (conditions.revision.value_or(revision) != revision)
    return rejected(Rejection::kOtherRevision, revision);
  const std::uint64_t all_changed_at =
      std::max(shared_.last_switch().load(), shared_.limits.last_rollout.get().value_or(0));
  for (std::uint32_t index = 0; index < edits.size(); ++index) {
    const std::uint64_t since = edits[index].if_unchanged_since.value_or(revision);
    if (since > revision) return rejected(Rejection::kOtherRevision, revision, index);
    const LastEdits::Answer answer = since < all_changed_at
                                         ? LastEdits::Answer::kChanged
                                         : last_edits_.ask(edits[index].number, since, revision);
    if (answer == LastEdits::Answer::kChanged) return rejected(Rejection::kChanged, revision, index);
    if (answer == LastEdits::Answer::kForgotten) return rejected(Rejection::kTooOld, revision, index);
  }
  return std::nullopt;
}

void TableReplica::note_edits(const cluster::Record& record, std::span<const RuleEdit> edits,
                              std::uint64_t revision) try {
  if (record.feature_level < cluster::FeatureLevel::k0_8) return;
  if (last_edits_.needs_page(edits, revision)) [[unlikely]]
    last_edits_.add_page(revision, side(Side::kStable).store_->totals_in_batch().rules);
  last_edits_.note(edits, revision);
} catch (const HeapFull&) {
  lacked_page_ = true;
  throw;
}

// The stored deadline is the condition, so a renewal that was logged first wins.
std::vector<RuleEdit> TableReplica::find_due(const cluster::Record& record,
                                             std::span<const RuleEdit> erasures) const {
  std::map<RuleKey, Details> expired;
  for (const RuleEdit& erasure : erasures) {
    if (const auto rule = find_expiring({erasure.number, erasure.match.value_or(Match{})});
        rule && rule->details && rule->details->deadline() <= record.time)
      expired[rule->rule.key] = without_notes(rule->rule.key.match, rule->details);
  }
  std::vector<RuleEdit> due;
  due.reserve(expired.size());
  for (const auto& [key, details] : expired)
    due.push_back(
        {.operation = Operation::kErase, .number = key.number, .match = key.match, .details = details});
  return due;
}

Verdict TableReplica::decide_expiry(const cluster::Record& record, HeldRule held_rule,
                                    std::span<RuleEdit> erasures) {
  if (has_taken_effect(record)) return remember(record, ChangeKind::kExpiry, take_stock());
  const std::vector<RuleEdit> due = find_due(record, erasures);
  if (due.empty()) return {0, totals().revision};
  if (for_lookups_) commons_.history.draft(encode_change({}, due));
  const Verdict verdict =
      judge_and_make(record, {.operation = TableOperation::kExpire, .held_rule = held_rule}, due);
  return verdict.took_effect() ? remember(record, ChangeKind::kExpiry, verdict.value) : verdict;
}

// An ExpiryLookout may not know the match of a rule that was replaced by its number.
std::optional<NewRule> TableReplica::find_expiring(const RuleKey& key) const {
  std::optional<NewRule> found = store_->find(key);
  if (found) return found;
  bool several = false;
  store_->for_each_numbered(key.number, [&](NewRule rule) {
    several = found && found->rule.key != rule.rule.key;
    found = std::move(rule);
    return several;
  });
  return several ? std::nullopt : found;
}

Verdict TableReplica::judge_change(const cluster::Record& record, const Conditions& conditions,
                                   std::span<const RuleEdit> edits, const Growth& beside) {
  const Verdict verdict = judge_.judge(conditions, edits, sizes_.get());
  if (!verdict.took_effect() || edits.empty()) return verdict;
  const Rejection why = judge_room(record, conditions, beside);
  return why == Rejection::kNone ? verdict : rejected(why, verdict.value);
}

void TableReplica::make_change(const cluster::Record& record, const Conditions& conditions) {
  const std::optional<BlockSizes>& sizes = judge_.sizes();
  const NoteCounts after = sizes ? sizes->notes : NoteCounts{};
  const JudgedChange change = judge_.change();
  for (const Edit& edit : change.edits) raise_largest_block(edit.bytes);
  if (commons_.options.before_edit && !is_hidden()) {
    for (const Step& step : change.steps)
      commons_.options.before_edit(record.position, step.before, step.after.rule);
  }
  const bool had_counters = counters_charged_ != 0;
  const std::uint64_t revision = change.totals.revision + 1;
  if (after.counters != 0) add_counters(change.steps, revision);
  note_use_of_reserve(conditions, judged_size());
  sizes_.propose(sizes, revision);
  store_->apply(change, terms_at(record.position, record.gate()));
  sizes_.commit();
  charge({revision, change.totals.rules, change.totals.bytes}, sizes);
  if (had_counters) {
    for (const Step& step : change.steps) commons_.counters.review({shown_as_, step.before.key}, is_counted_);
  }
  if (had_counters || after.counters != 0) allow_counters();
  if (deadlines_) deadlines_->note(change.steps, after.deadlines);
  if (!is_hidden()) tell_observer(record.position, revision);
}

Verdict TableReplica::judge_and_make(const cluster::Record& record, const Conditions& conditions,
                                     std::span<const RuleEdit> edits) {
  const Verdict verdict = judge_change(record, conditions, edits, {});
  if (!verdict.took_effect() || edits.empty()) return verdict;
  const std::uint64_t revision = verdict.value + 1;
  const bool is_expiry = conditions.operation == TableOperation::kExpire;
  if (is_expiry) note_edits(record, edits, revision);
  make_change(record, conditions);
  if (!is_expiry) note_edits(record, edits, revision);
  return {0, revision};
}

void TableReplica::tell_observer(Position position, std::uint64_t revision) const {
  if (commons_.options.after_change) commons_.options.after_change(position, revision);
}

Verdict TableReplica::remember(const cluster::Record& record, ChangeKind kind, std::uint64_t revision) {
  if (!for_lookups_) return {0, revision};
  const History::Head head{.revision = revision,
                           .time_ms = record.time.time_since_epoch().count(),
                           .table = id_,
                           .origin = record.origin,
                           .kind = kind};
  if (kind == ChangeKind::kExpiry) {
    commons_.history.publish(head);
  } else {
    commons_.history.append(head, record.update);
  }
  shared_.recorded_revision.store(revision, std::memory_order_release);
  return {0, revision};
}

Verdict TableReplica::decide_legacy(const cluster::Record& record) {
  if (!record.update.starts_with(static_cast<char>(kLegacyFormat))) {
    throw Error(fmt::format("record {} is no change of rules, so this log is another program's",
                            static_cast<std::uint64_t>(record.position)));
  }
  sizes_.set(std::nullopt);
  apply_legacy_record(record, commons_.domain, *store_);
  account();
  return {0, totals().revision};
}

std::vector<NewRule> TableReplica::rules_numbered(std::uint32_t number) {
  const bool was_in_batch = in_batch_ || (in_rollout() && other_side_->in_batch_);
  if (!was_in_batch) begin_batch([] {});
  std::vector<NewRule> rules;
  store_->for_each_numbered(number, [&](NewRule rule) {
    rules.push_back(std::move(rule));
    return false;
  });
  if (!was_in_batch) end_batch();
  return rules;
}

Deadline TableReplica::next_deadline() {
  if (deadlines_) return deadlines_->next();
  return notes().deadlines == 0 ? kNever : Deadline{};
}

Expiry TableReplica::take_expired(LogTime now) try {
  Deadlines& deadlines = deadlines_ ? *deadlines_ : deadlines_.emplace(*store_, notes().deadlines);
  if (deadlines.next() > now) return {};
  begin_batch([] {});
  Expiry expiry = deadlines.take_due(now);
  end_batch();
  return expiry;
} catch (...) {
  end_batch();
  throw;
}

}  // namespace gracetree::classifier
