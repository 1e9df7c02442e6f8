// Replaces or copies the whole table: loads, rollbacks, snapshots and restores.
#include <sstream>

#include "classifier/cluster/records/legacy.hpp"
#include "classifier/cluster/replica/packer.hpp"
#include "classifier/cluster/replica/replica.hpp"
#include "classifier/table/heap_full.hpp"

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
  const std::lock_guard editing(edit_mutex_);
  const std::vector<const Rule*> rules = table_.in_order(options_.threads);
  const auto rule_at = [&](std::uint64_t index) {
    constexpr std::uint64_t kAhead = 16;
    __builtin_prefetch(rules[std::min(index + kAhead, rules.size() - 1)]);
    const Rule& rule = *rules[index];
    return ImageRule{line_of(rule), table_.bytes_of(rule)};
  };
  write_image(out, table_.totals(), rule_at, options_.threads, shared_.last_switch, sizes_.get());
}

void TableReplica::restore(std::istream& in) {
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

cluster::Readiness TableReplica::stage(const cluster::StagedFile& file, std::istream& contents,
                                       std::stop_token stop) {
  const auto stage = std::make_shared<Stage>(file, table_, options_.threads);
  set_stage(stage);
  try {
    ImageReader image(contents);
    stage->totals = image.totals();
    stage->footprint = image.footprint();
    const Totals live = table_.totals();
    const bool switched =
        shared_.switching_load == file.load && shared_.switching_position == Mark::unpack(live.mark).position;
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
    shared_.superseded =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(live.revision - shared_.last_switch, UINT32_MAX));
    switch_to(*stage, conditions.value_or(Conditions{}), record.position);
  }
  set_stage(nullptr);
  const std::uint64_t revision = shared_.last_switch = table_.revision();
  if (!record.staged->is_rollback) return {0, revision};
  return {0, RollbackValue{static_cast<std::uint32_t>(revision), shared_.superseded}.pack()};
}

void TableReplica::switch_to(Stage& stage, const Conditions& conditions, Position position) {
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

void TableReplica::replace_table(TableBuilder& builder, const Terms& terms, std::uint32_t largest_block) {
  raise_largest_block(largest_block);
  retiring_bytes_ = shared_.footprint(table_.totals());
  shared_.old_tables.add(table_.domain(), retiring_bytes_, terms.disposal.gate);
  const Result result = replacing_table([&] { return thread_writer().writer.switch_to(builder, terms); });
  if (!result) fail(result);
  shared_.largest_block = largest_block;
}

void TableReplica::become(TableBuilder& builder, std::uint64_t revision, std::uint32_t largest_block) {
  replace_table(builder, {.disposal = {.gate = table_.domain().gate()}, .revision = revision, .mark = 0},
                largest_block);
}

void TableReplica::restore_legacy(std::istream& in) {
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

std::shared_ptr<Stage> TableReplica::current_stage() {
  const std::lock_guard lock(stage_mutex_);
  return stage_;
}

void TableReplica::set_stage(std::shared_ptr<Stage> stage) {
  const std::lock_guard lock(stage_mutex_);
  stage_.swap(stage);
  shared_.largest_staged_block = 0;
}

void TableReplica::abandon_stage() {
  if (const auto stage = current_stage()) stage->table.abandon();
}

}  // namespace gracetree::classifier
