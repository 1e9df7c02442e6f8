// Replaces or copies the whole table: loads, rollbacks, snapshots and restores.
#include <sstream>

#include "classifier/cluster/records/legacy.hpp"
#include "classifier/cluster/replica/mark.hpp"
#include "classifier/cluster/replica/replica.hpp"
#include "classifier/cluster/replica/room.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;
using cluster::Verdict;

std::optional<Conditions> conditions_of(std::string_view header) {
  std::vector<RuleEdit> edits;
  const auto conditions = decode_change(header, edits);
  return edits.empty() ? conditions : std::nullopt;
}

}  // namespace

void TableReplica::snapshot(std::ostream& out) {
  store_->read_in_order([&](const RuleStore::RuleAt& rule_at) {
    write_image(out, store_->totals(), rule_at, options_.threads, shared_.last_switch, sizes_.get());
  });
}

void TableReplica::restore(std::istream& in) {
  if (in.peek() == kLegacyFormat) {
    std::istringstream converted(image_of_legacy_snapshot(in));
    return restore(converted);
  }
  abandon_stage();
  ImageReader image(in);
  if (store_->make_room_for_snapshot(image.footprint())) sizes_.set(std::nullopt);
  const std::shared_ptr<StagedRules> next = store_->stage();
  next->build_snapshot(image);
  next->finish();
  // No processor is reading, so the old table goes through the gate that is already open.
  publish(*next, {.disposal = {.gate = domain_.gate()}, .revision = image.totals().revision, .mark = 0});
  sizes_.set(image.sizes());
  shared_.last_switch = image.last_switch();
}

cluster::Readiness TableReplica::stage(const cluster::StagedFile& file, std::istream& contents,
                                       std::stop_token stop) {
  const auto stage = std::make_shared<Stage>(Stage{file.load, file.is_rollback, store_->stage()});
  set_stage(stage);
  try {
    ImageReader image(contents);
    stage->totals = image.totals();
    stage->footprint = image.footprint();
    const Totals live = store_->totals();
    const bool switched =
        shared_.switching_load == file.load && shared_.switching_position == Mark::unpack(live.mark).position;
    // A revision that is yet to come may be the table's at the switch.
    std::optional<Conditions> conditions = conditions_of(file.header);
    if (conditions && conditions->revision > live.revision) conditions->revision = live.revision;
    if (switched || judge_load(conditions, live, *stage) != Rejection::kNone) {
      stage->rules->abandon();
      return cluster::Readiness::kReady;
    }
    const auto is_next = [&] { return file.is_next && file.is_next(); };
    const LoadContext context{conditions.value_or(Conditions{}).spare.value_or(0), std::move(stop), is_next};
    if (!stage->rules->build_load(image, context)) return cluster::Readiness::kShortOfRoom;
    shared_.largest_staged_block = stage->rules->sizes().largest();
  } catch (const FormatError&) {
    stage->malformed = true;
  }
  return cluster::Readiness::kReady;
}

std::uint64_t TableReplica::staged_bytes_on_a_host() const {
  const auto stage = current_stage();
  if (!stage || !stage->totals || shared_.largest_staged_block == 0) return 0;
  return RoomLimits(domain_, {}).regions() + bytes_when_built(store_->totals()) +
         bytes_when_built(*stage->totals);
}

void TableReplica::prepare_switch(const cluster::StagedFile& file) {
  if (const auto stage = current_stage(); stage && stage->load == file.load) stage->rules->finish();
}

void TableReplica::discard(cluster::LoadId /*load*/) { set_stage(nullptr); }

Rejection TableReplica::judge_load(const std::optional<Conditions>& conditions, const Totals& live,
                                   const Stage& next) const {
  if (!conditions || !next.totals) return Rejection::kMalformed;
  if (conditions->revision && conditions->revision != live.revision) return Rejection::kOtherRevision;
  const std::uint64_t room =
      next.is_rollback ? room_for_rollback(*conditions, next.footprint) : conditions->room;
  const bool fits = conditions->spare ? has_room_for_load(room, shared_.footprint(live), next.footprint)
                                      : footprint_of_load(live, *next.totals) <= conditions->room;
  return fits ? Rejection::kNone : Rejection::kNoRoom;
}

Verdict TableReplica::decide_switch(const cluster::Record& record) {
  const auto stage = current_stage();
  if (!stage || stage->load != record.staged->load) throw Error("the loaded rules have not been staged");
  if (!has_taken_effect(record)) {
    const Totals live = store_->totals();
    const std::optional<Conditions> conditions = conditions_of(record.update);
    if (conditions && conditions->spare) sizes_.begin_counting();
    Rejection why = judge_load(conditions, live, *stage);
    if (why == Rejection::kNone && stage->malformed) why = Rejection::kMalformed;
    if (why != Rejection::kNone) return rejected(why, live.revision);
    shared_.superseded =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(live.revision - shared_.last_switch, UINT32_MAX));
    switch_to(*stage, conditions.value_or(Conditions{}), record.position);
  }
  set_stage(nullptr);
  const std::uint64_t revision = shared_.last_switch = store_->totals().revision;
  if (!record.staged->is_rollback) return {0, revision};
  return {0, RollbackValue{static_cast<std::uint32_t>(revision), shared_.superseded}.pack()};
}

void TableReplica::switch_to(Stage& stage, const Conditions& conditions, Position position) {
  if (!stage.rules->finish()) throw Error("the loaded rules must be built again");
  shared_.switching_position = position;
  shared_.switching_load = stage.load;
  if (options_.before_switch) options_.before_switch(position);
  BlockSizes sizes = stage.rules->sizes();
  sizes.set_leeway(leeway_after_load(conditions, shared_.footprint(store_->totals()), stage.footprint));
  sizes_.propose(sizes_.get() ? std::optional(sizes) : std::nullopt, store_->totals().revision + 1);
  publish(*stage.rules, terms_at(position, position));
  sizes_.commit();
  if (options_.after_change) options_.after_change(position, store_->totals().revision);
}

void TableReplica::publish(StagedRules& rules, const Terms& terms) {
  const std::uint32_t largest_block = rules.sizes().largest();
  raise_largest_block(largest_block);
  rules.publish(terms);
  shared_.largest_block = largest_block;
}

std::shared_ptr<TableReplica::Stage> TableReplica::current_stage() const {
  const std::lock_guard lock(stage_mutex_);
  return stage_;
}

void TableReplica::set_stage(std::shared_ptr<Stage> stage) {
  const std::lock_guard lock(stage_mutex_);
  stage_.swap(stage);
  shared_.largest_staged_block = 0;
}

void TableReplica::abandon_stage() {
  if (const auto stage = current_stage()) stage->rules->abandon();
}

}  // namespace gracetree::classifier
