// Replaces or copies the whole table: loads, rollbacks, snapshots and restores.
#include "classifier/cluster/replica/applied_position.hpp"
#include "classifier/cluster/replica/replica.hpp"
#include "classifier/cluster/sets/set_uses.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;
using cluster::Verdict;

// The new table's index needs a run of spans.
std::function<void()> tidy_for_load(const Commons& commons) {
  return [&commons] { commons.tidy(host::Tidying::Aim::kRun); };
}

}  // namespace

std::optional<Conditions> TableReplica::conditions_of(std::string_view header) const {
  std::vector<RuleEdit> edits;
  const auto conditions = decode_change(header, edits);
  return conditions && edits.empty() ? std::optional(share_of(*conditions)) : std::nullopt;
}

void TableReplica::snapshot(std::ostream& out, std::optional<std::uint64_t> revision) {
  ImageHeader header = image_header();
  header.totals.revision = revision.value_or(header.totals.revision);
  header.last_switch = std::min(header.last_switch, header.totals.revision);
  write_image(out, header, [this](const RuleVisitor& visit) { store_->read_in_order(visit); });
}

void TableReplica::restore(ImageReader& image, const TableList& list, std::optional<Position> gate) {
  const std::shared_ptr<Stage> built = current_stage();
  const bool is_built = built && built->is_of_checkpoint;
  is_built ? set_stage(nullptr) : abandon_stage();
  if (commons_.options.compact) image.gather_deadlines();
  shared_.bytes_beside = bytes_of_others();
  // The room has nothing for a named table that was never changed, nor for a second copy of every table.
  const std::uint64_t revision = image.totals().revision, live_revision = totals().revision;
  if (revision == live_revision && (revision == 0 ? id_ != kMainTable : gate.has_value())) {
    // Only decoding counts the notes, by which later changes are judged.
    for (ImagePiece piece; !is_built && !(piece = image.next()).blocks.empty();) piece.decode();
  } else {
    if (!gate && store_->make_room_for_snapshot(size_of(image.totals(), 0))) sizes_.set(std::nullopt);
    const std::shared_ptr<StagedRules> next = is_built ? built->rules : store_->stage();
    if (!gate) {
      next->build_snapshot(image);
    } else if (!is_built &&
               !next->build_load(image, {.is_next = [] { return true; }, .tidy = tidy_for_load(commons_)})) {
      throw Error("the checkpoint's rules must be built again");
    }
    next->finish();
    // If no processor is reading, the old table goes through the gate that is already open.
    Terms terms =
        gate ? terms_at(*gate, *gate) : Terms{.disposal = {.gate = commons_.domain.gate()}, .mark = 0};
    terms.revision = image.totals().revision;
    for (const RuleKey& key : image.notes().counted) {
      const CounterName name{shown_as_, key};
      const auto first = list.counters.find(name.hash());
      commons_.counters.restore(name, first != list.counters.end() ? first->second : 0, live_revision);
    }
    // The counters may be the hidden side's, and readers may come to that side later.
    if (for_lookups_ && (!image.notes().counted.empty() || in_rollout()))
      commons_.counters.show_to(shown().for_lookups_.value_or(*for_lookups_));
    prepare_for_terms(image.notes().address_terms);
    publish(*next, terms);
  }
  std::optional<BlockSizes> sizes = image.sizes();
  if (sizes) sizes->notes = image.notes().counts;
  if (sizes && list.old_blocks.contains(id_)) sizes->held = list.old_blocks.at(id_);
  sizes_.set(sizes);
  const auto extras = list.extras.find(id_);
  restore_extras(extras != list.extras.end() ? extras->second : TableExtras{});
  shared_.last_switch() = image.last_switch();
  shared_.recorded_revision = image.totals().revision;
  take_stock();
  if (auto all = image.take_deadlines()) deadlines_.emplace(*store_, std::move(*all));
}

void TableReplica::build_image(ImageReader& image, std::stop_token stop) try {
  const auto stage = std::make_shared<Stage>(Stage{{}, false, store_->stage()});
  stage->is_of_checkpoint = true;
  set_stage(stage);
  shared_.bytes_beside = bytes_of_others();
  if (image.totals().revision == 0) {
    require_format(image.next().blocks.empty(), "a table that has had no change has rules");
  } else if (!stage->rules->build_load(image,
                                       {0, std::move(stop), [] { return false; }, tidy_for_load(commons_)})) {
    throw Error("the table's build was ended");
  }
} catch (...) {
  discard();
  throw;
}

void TableReplica::restore_extras(const TableExtras& extras) {
  last_edits_.restore(extras.edited);
  shared_.limits.quota.set(extras.quota);
  shared_.limits.within_room.set(extras.within_room);
  shared_.limits.last_rollout.set(extras.last_rollout);
  shared_.limits.last_abort.set(extras.last_abort);
  shared_.limits.rollout_steps.set(extras.rollout_steps);
}

void TableReplica::give_way() {
  if (totals().rules == 0 || !store_->make_room_for_snapshot(commons_.domain.counters().heap_bytes)) return;
  sizes_.set(std::nullopt);
  account();
}

void TableReplica::erase(const Disposal& disposal) {
  erasure_.request_stop();
  store_->erase_table(disposal);
  last_edits_.free_pages();
  set_charge(0, std::nullopt);
  shared_.side_counts.drop(commons_.domain);
  sweep_counters();
}

void TableReplica::sweep_counters() {
  commons_.counters.sweep(shown_as_, is_counted_);
  allow_counters();
}

cluster::Readiness TableReplica::stage(const cluster::StagedFile& file, std::istream& contents,
                                       std::stop_token stop) {
  const auto stage = std::make_shared<Stage>(Stage{file.load, file.is_rollback, store_->stage()});
  set_stage(stage);
  const auto is_next = [&] { return file.is_next && file.is_next(); };
  try {
    if (file.is_rollback && id_ == kMainTable) TableList::skip(contents);
    ImageReader image(contents, file.time);
    if (commons_.options.compact) image.gather_deadlines();
    shared_.bytes_beside = bytes_of_others();
    stage->totals = image.totals();
    stage->footprint = span_rule::footprint(image.built_sizes());
    const Totals live = store_->totals();
    const bool switched = shared_.switching_load() == file.load &&
                          shared_.switching_position() == AppliedPosition::unpack(live.mark).position;
    // A revision that is yet to come may be the table's at the switch.
    std::optional<Conditions> conditions = conditions_of(file.header);
    if (conditions && conditions->revision > live.revision) conditions->revision = live.revision;
    const Rejection why = judge_load(conditions, live, *stage);
    // The root logs a switch only once enough coordinators have built its file, so throwing aborts the load.
    // A switch that the coordinators of an earlier release have let into the log must be made.
    const auto require_a_rule = [&](bool has_rule) {
      if (!has_rule && file.is_rollback && conditions && conditions->must_leave_a_rule() && !is_next())
        throw Error(std::string(kRollbackLeavesNoRule));
    };
    if (!switched && why != Rejection::kOtherRevision && why != Rejection::kInRollout &&
        why != Rejection::kAborted)
      require_a_rule(image.totals().rules != 0);
    if (switched || why != Rejection::kNone) {
      stage->rules->abandon();
      return cluster::Readiness::kReady;
    }
    const LoadContext context{conditions.value_or(Conditions{}).retired_reserve.value_or(0), std::move(stop),
                              is_next, tidy_for_load(commons_)};
    if (!stage->rules->build_load(image, context)) return cluster::Readiness::kShortOfRoom;
    require_a_rule(image.notes().expired_bytes < image.totals().bytes);
    stage->notes = image.notes().counts;
    stage->counted = image.notes().counted;
    stage->address_terms = image.notes().address_terms;
    shared_.largest_staged_block() = stage->rules->sizes().largest();
    if (auto all = image.take_deadlines()) {
      const std::lock_guard lock(stage_mutex_);
      stage->deadlines = std::make_shared<const std::vector<DueKey>>(std::move(*all));
    }
  } catch (const FormatError&) {
    stage->malformed = true;
  }
  return cluster::Readiness::kReady;
}

std::uint64_t TableReplica::staged_bytes() const {
  const auto stage = current_stage();
  return stage && stage->totals && shared_.largest_staged_block() != 0 ? bytes_when_built(*stage->totals) : 0;
}

std::shared_ptr<const std::vector<DueKey>> TableReplica::staged_deadlines(cluster::LoadId load) const {
  const std::lock_guard lock(stage_mutex_);
  return stage_ && stage_->load == load ? stage_->deadlines : nullptr;
}

void TableReplica::prepare_switch(const cluster::StagedFile& file) {
  if (const auto stage = current_stage(); stage && stage->load == file.load) stage->rules->finish();
}

Rejection TableReplica::judge_load(const std::optional<Conditions>& conditions, const Totals& live,
                                   const Stage& next, std::uint32_t counters) const {
  if (!conditions || !next.totals) return Rejection::kMalformed;
  if (shared_.hidden_side != kMainTable && shared_.switching_load() != next.load)
    return Rejection::kInRollout;
  if (next.is_rollback && shared_.limits.last_abort.get() > shared_.last_switch()) return Rejection::kAborted;
  if (conditions->revision && conditions->revision != live.revision) return Rejection::kOtherRevision;
  return judge_room_for_load(*conditions, live, next, counters);
}

Rejection TableReplica::judge_counters(const std::optional<Conditions>& conditions, const Totals& live,
                                       const Stage& next) const {
  if (!next.rules->finish()) throw Error("the loaded rules must be built again");
  if (!may_have(next.notes.counters)) return Rejection::kTooManyCounters;
  return judge_load(conditions, live, next, next.notes.counters);
}

Verdict TableReplica::decide_switch(const cluster::Record& record) {
  const auto stage = require_stage(record);
  if (!has_taken_effect(record)) {
    const Totals live = store_->totals();
    const std::optional<Conditions> conditions = conditions_of(record.update);
    if (conditions && conditions->retired_reserve) sizes_.begin_counting();
    account();
    Rejection why = judge_load(conditions, live, *stage);
    if (why == Rejection::kNone && stage->malformed) why = Rejection::kMalformed;
    if (why == Rejection::kNone) why = judge_terms(commons_.domain, stage->address_terms, record);
    if (why == Rejection::kNone) why = judge_counters(conditions, live, *stage);
    if (why != Rejection::kNone) return rejected(why, live.revision);
    shared_.superseded() = static_cast<std::uint32_t>(std::min<std::uint64_t>(
        live.revision - shared_.last_switch() - shared_.limits.steps_of_rollout(), UINT32_MAX));
    hold_room(record, conditions.value_or(Conditions{}));
    switch_to(*stage, conditions.value_or(Conditions{}), record);
  }
  set_stage(nullptr);
  last_edits_.forget();
  shared_.limits.rollout_steps.set(std::nullopt);
  const std::uint64_t revision = shared_.last_switch() = take_stock();
  if (stage->deadlines) deadlines_.emplace(*store_, *stage->deadlines);
  remember(record, record.staged->is_rollback ? ChangeKind::kRollback : ChangeKind::kLoad, revision);
  if (!record.staged->is_rollback) return {0, revision};
  return {0, RollbackValue{static_cast<std::uint32_t>(revision), shared_.superseded()}.pack()};
}

void TableReplica::switch_to(Stage& stage, const Conditions& conditions, const cluster::Record& record) {
  const Position position = record.position;
  if (stage.notes != NoteCounts{}) sizes_.begin_counting();
  shared_.switching_position() = position;
  shared_.switching_load() = stage.load;
  if (commons_.options.before_switch) commons_.options.before_switch(position);
  const BlockSizes sizes = sizes_after_load(conditions, stage);
  // Only a restore loads an image that has a revision, and only into a table that has had no change.
  const bool restores =
      record.feature_level >= cluster::FeatureLevel::k0_8 && conditions.revision == 0 && !stage.is_rollback;
  const std::uint64_t revision =
      std::max(store_->totals().revision + 1, restores ? stage.totals.value_or(Totals{}).revision : 0);
  for (const RuleKey& key : stage.counted) add_counter(key, revision);
  sizes_.propose(sizes_.get() ? std::optional(sizes) : std::nullopt, revision);
  Terms terms = terms_at(position, position);
  terms.revision = revision;
  prepare_for_terms(stage.address_terms);
  publish(*stage.rules, terms);
  sizes_.commit();
  tell_observer(position, store_->totals().revision);
}

void TableReplica::publish(StagedRules& rules, const Terms& terms) {
  const std::uint32_t largest_block = rules.sizes().largest();
  raise_largest_block(largest_block);
  rules.publish(terms);
  shared_.largest_block() = largest_block;
}

std::shared_ptr<TableReplica::Stage> TableReplica::current_stage() const {
  const std::lock_guard lock(stage_mutex_);
  return stage_;
}

std::shared_ptr<TableReplica::Stage> TableReplica::require_stage(const cluster::Record& record) const {
  auto stage = current_stage();
  if (!stage || stage->load != record.staged->load) throw Error("the loaded rules have not been staged");
  return stage;
}

void TableReplica::set_stage(std::shared_ptr<Stage> stage) {
  const std::lock_guard lock(stage_mutex_);
  stage_.swap(stage);
  shared_.largest_staged_block() = 0;
}

void TableReplica::abandon_stage() {
  if (const auto stage = current_stage()) stage->rules->abandon();
}

}  // namespace gracetree::classifier
