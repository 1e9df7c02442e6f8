// Judges the records that change labels and rollouts, and brings the tables in line with the layout.
//
// No verdict depends on which side a host is on, since only that host knows its own site. So a new label
// gives a revision to every table whose rollout asks about its key, whether or not a host changes sides.
#include "classifier/cluster/replica/table_set.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Verdict;
using Kind = LayoutChange::Kind;

}  // namespace

Side TableSet::own_side(const Rollout& rollout) {
  const std::string name = own_name();
  if (name.empty() || !layout_.get()) return Side::kStable;
  return rollout.selects(own_profile(domain(), *layout_.get(), name)) ? Side::kStaged : Side::kStable;
}

std::vector<cluster::Tally> TableSet::side_tallies(const TableSlot& hidden, TableId shown) const {
  return SharedState::of(*hidden.block(domain())).side_counts.tallies(domain(), shown, own_name());
}

void TableSet::finish_exchange() {
  StoredExchange* const exchange = layout_.exchange();
  if (exchange == nullptr || !exchange->is_due) return;
  TableReplica& shown = *tables_.at(std::min(exchange->baggage[0].receiver, exchange->baggage[1].receiver));
  shown.finish_exchange(*exchange);
  for (const Side side : {Side::kStable, Side::kStaged}) shown.side(side).account();
}

void TableSet::set_layout(std::optional<Layout> layout, LayoutDecision decision) {
  layout_.set(std::move(layout), std::move(decision));
  unplaced_.clear();
  for (const auto& [id, table] : tables_) {
    if (id != kMainTable && placement_of(table->shown_as()) == nullptr) unplaced_.insert(id);
  }
  charge_allotments();
}

Verdict TableSet::arrange(const cluster::Record& record, const Conditions& conditions) {
  const std::optional<LayoutChange> change = LayoutChange::decode(conditions.layout);
  if (!change || (change->kind == Kind::kStage) != (record.staged != nullptr))
    return rejected(Rejection::kMalformed, 0);
  TableId id = record.staged != nullptr ? record.staged->part : conditions.table;
  if (change->kind == Kind::kLabel && placement_of(id) != nullptr) id = kMainTable;
  if (change->is_of_placement()) return arrange_placement(record, conditions, *change);
  if (lacks(id)) return rejected(Rejection::kNotHeld, 0);
  TableReplica* const table = find(id);
  if (table == nullptr || table->is_hidden()) return rejected(Rejection::kNoTable, 0);
  finish_exchange();
  if (!record.interrupted || layout_.last_decision().position != record.position) {
    const Rejection why = change->kind == Kind::kLabel   ? decide_labels(record, *change)
                          : change->kind == Kind::kStage ? decide_staging(record, conditions, *change)
                                                         : decide_step(record, conditions, *change);
    if (why != Rejection::kNone) return rejected(why, table->totals().revision);
  }
  if (change->kind == Kind::kStage) add_hidden_side(record);
  for (const RolloutStep& step : layout_.last_decision().steps) take_step(record, conditions, step);
  const Verdict verdict{0, table->totals().revision};
  if (change->kind == Kind::kLabel && change->host == own_name())
    settle(TableReplica::terms_at(record.position, record.gate()).disposal);
  return verdict;
}

Rejection TableSet::decide_labels(const cluster::Record& record, const LayoutChange& change) {
  const std::optional<Layout>& stored = layout_.get();
  Layout layout{stored ? stored->labels : HostLabels{},
                stored ? stored->rollouts : std::map<TableId, Rollout>{}};
  const HostProfile before = layout.profile_of(change.host, {});
  layout.relabel(change.host, change.labels);
  const HostProfile after = layout.profile_of(change.host, {});
  if (!Layout::fit(layout.labels)) return Rejection::kTooManyLabels;
  LayoutDecision decision{record.position};
  for (const auto& [id, rollout] : layout.rollouts) {
    const auto matters = [&, &asking = rollout](const LabelChange& label) {
      return asking.asks_about(label.key) && before.value_of(label.key) != after.value_of(label.key);
    };
    if (!lacks(id) && std::ranges::any_of(change.labels, matters))
      decision.steps.push_back({id, tables_.at(id)->totals().revision + 1, std::nullopt});
  }
  layout_.set_labels(change.host, after.labels, std::move(decision));
  return Rejection::kNone;
}

Rejection TableSet::decide_staging(const cluster::Record& record, const Conditions& conditions,
                                   const LayoutChange& change) {
  const TableId id = record.staged->part;
  TableReplica& table = *tables_.at(id);
  const Placement* const placement = placement_of(id);
  const std::optional<std::uint64_t> for_slot = placement != nullptr ? 0 : bytes_for_one_more_table(record);
  if (table.in_rollout()) return Rejection::kInRollout;
  if (placement != nullptr && !placement->ceiling.second_side) return Rejection::kNoRoom;
  if (!for_slot) return Rejection::kTooManyTables;
  const std::uint64_t revision = table.totals().revision + 1;
  const TableDirectory* const directory = TableDirectory::find(domain());
  Rollout rollout{
      (directory != nullptr ? directory->last_id.load() : kMainTable) + 1, revision, {change.selector}};
  if (placement != nullptr) rollout.second = placement->second;
  if (!rollout.fits()) return Rejection::kTooManyLabels;
  if (!commons_.has_room(record, conditions, *for_slot)) return Rejection::kNoRoom;
  if (const Rejection why = table.judge_staging(record, *for_slot); why != Rejection::kNone) return why;
  layout_.set_rollout(id, std::move(rollout), {record.position, {{id, revision, std::nullopt}}});
  return Rejection::kNone;
}

Rejection TableSet::decide_step(const cluster::Record& record, const Conditions& conditions,
                                const LayoutChange& change) {
  const Rollout* const before = rollout_of(conditions.table);
  if (before == nullptr || before->staged_at != change.staged_at) return Rejection::kNoRollout;
  std::optional<Rollout> rollout = *before;
  const std::uint64_t revision = tables_.at(conditions.table)->totals().revision;
  if (conditions.revision.value_or(revision) != revision) return Rejection::kOtherRevision;
  RolloutStep step{conditions.table, revision + 1, std::nullopt};
  if (change.kind == Kind::kWiden) {
    rollout->widen(change.selector);
    if (!rollout->fits()) return Rejection::kTooManyLabels;
  } else {
    step.winner = change.kind == Kind::kPromote ? Side::kStaged : Side::kStable;
    rollout.reset();
  }
  layout_.set_rollout(conditions.table, std::move(rollout), {record.position, {step}});
  return Rejection::kNone;
}

const Rollout* TableSet::rollout_of(TableId id) {
  const std::optional<Layout>& layout = layout_.get();
  return layout && layout->rollouts.contains(id) ? &layout->rollouts.at(id) : nullptr;
}

void TableSet::add_hidden_side(const cluster::Record& record) {
  const TableId id = record.staged->part;
  const Rollout& rollout = *rollout_of(id);
  add_table(TableDirectory::make(domain()), rollout.second, TableName::of_hidden_side(id));
  tables_.at(id)->fill_hidden_side(record, rollout.staged_at);
}

void TableSet::take_step(const cluster::Record& record, const Conditions& conditions,
                         const RolloutStep& step) {
  // An earlier try may have ended the rollout, or given up the table.
  if (lacks(step.table) || !tables_.at(step.table)->in_rollout()) return;
  TableReplica& table = *tables_.at(step.table);
  const Side wanted = step.winner ? *step.winner : own_side(*rollout_of(step.table));
  if (!step.winner || !table.has_ended_rollout(step.revision))
    table.take_step(record, step, wanted, *layout_.exchange());
  if (step.winner) erase_hidden_side(record, conditions, table);
}

void TableSet::erase_hidden_side(const cluster::Record& record, const Conditions& conditions,
                                 TableReplica& table) {
  TableReplica& hidden = table.hidden_side();
  hidden.hold_room(record, conditions);
  erase(*TableDirectory::make(domain()).slot_of(hidden.id()),
        TableReplica::terms_at(record.position, record.gate()).disposal);
}

void TableSet::forget_rollout(TableId id) {
  if (rollout_of(id) != nullptr) layout_.set_rollout(id, std::nullopt, {});
}

// A table that is at the image's revision already keeps its rules, and so its side.
TableId TableSet::receiver_of_image(TableId id, std::uint64_t revision, TableList& list, bool has_readers) {
  if (const Rollout* const rollout = rollout_of(id)) {
    const TableReplica* const own = find(id);
    const bool stays = has_readers && own != nullptr && own->totals().revision == revision;
    const Side side = stays ? own->own_side() : own_side(*rollout);
    if (side == Side::kStable) return id;
    list.trade_sides(id, rollout->second);
    return rollout->second;
  }
  const std::optional<TableId> shown =
      id != kMainTable ? TableName::shown_as(list.names.at(id)) : std::nullopt;
  return shown && list.traded.contains(id) ? *shown : id;
}

}  // namespace gracetree::classifier
