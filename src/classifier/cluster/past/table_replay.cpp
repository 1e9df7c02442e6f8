#include "classifier/cluster/past/table_replay.hpp"

#include <fmt/format.h>

#include "classifier/cluster/records/inline_load.hpp"
#include "classifier/cluster/replica/compact/compact_store.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"
#include "classifier/cluster/replica/stored_tables.hpp"
#include "classifier/details/details.hpp"
#include "cluster/history/replay.hpp"

namespace gracetree::classifier {

TableReplay::TableReplay(cluster::history::Source& source, const cluster::history::Base& base,
                         std::uint64_t heap_bytes, TableId table)
    : source_(source), start_(base.checkpoint.point), table_(table), tables_(heap_bytes) {
  cluster::history::restore_base(source, base, tables_.replica());
  revision_ = stored().revision;
}

TableInfo TableReplay::stored() const {
  const std::vector<TableInfo> tables = list_tables(tables_.domain());
  const auto own = std::ranges::find(tables, table_, &TableInfo::id);
  return own != tables.end() ? *own : TableInfo{};
}

void TableReplay::run(const protocol::LogPoint& end, const Hooks& hooks) {
  const Conditions blank;
  Conditions conditions;
  std::vector<RuleEdit> edits;
  std::optional<LayoutChange> layout;
  bool is_own = false;
  const auto before_batch = [&](const protocol::Delivery& batch) {
    if (hooks.batch) hooks.batch(batch);
    return !hooks.until || batch.time() <= *hooks.until;
  };
  std::optional<InlineLoad> inlined;
  const auto before_record = [&](const cluster::Record& logged) {
    inlined.reset();
    if (InlineLoad::takes(logged) && !inlined.emplace(logged).is_sound()) inlined.reset();
    const cluster::Record& record = inlined ? inlined->as_switch() : logged;
    conditions = blank;
    edits.clear();
    const bool is_sound = !record.legacy && decode_change(record.update, conditions, edits);
    layout = is_sound && !conditions.layout.empty() ? LayoutChange::decode(conditions.layout) : std::nullopt;
    is_own = is_sound && (layout || !conditions.changes_tables()) &&
             (record.staged != nullptr ? record.staged->part : conditions.table) == table_;
    is_own = is_own || (layout && layout->kind == LayoutChange::Kind::kLabel);
    if (is_own && hooks.before) hooks.before({record, conditions, edits, layout});
    return true;
  };
  const auto after_record = [&](const cluster::Record& logged, const cluster::Verdict& verdict) {
    const cluster::Record& record = inlined ? inlined->as_switch() : logged;
    if (hooks.changed_tables && conditions.changes_tables() && verdict.took_effect())
      hooks.changed_tables({record, conditions, edits, layout});
    if (!is_own || !verdict.took_effect()) return true;
    // The new table can be read only after the switch's batch, and a rollback's verdict is not its revision.
    if (record.staged != nullptr) tables_.replica().end_batch();
    const std::uint64_t revision = record.staged != nullptr || layout ? stored().revision : verdict.value;
    if (revision <= revision_) return true;
    revision_ = revision;
    return !hooks.changed || hooks.changed({record, conditions, edits, layout});
  };
  cluster::history::replay_log(source_, start_, end, tables_.replica(),
                               {before_batch, before_record, after_record});
}

std::vector<NewRule> TableReplay::rules_numbered(std::span<const std::uint32_t> numbers, Side side) {
  std::vector<NewRule> rules;
  for (const std::uint32_t number : numbers)
    std::ranges::move(tables_.replica().rules_numbered(table_, side, number), std::back_inserter(rules));
  const auto key_of = [](const NewRule& each) -> const RuleKey& { return each.rule.key; };
  std::ranges::sort(rules, {}, key_of);
  const auto are_same = [](const NewRule& a, const NewRule& b) { return a.rule.key == b.rule.key; };
  rules.erase(std::unique(rules.begin(), rules.end(), are_same), rules.end());
  return rules;
}

std::uint32_t TableReplay::smallest_block() { return tables_.replica().smallest_block(table_); }

std::optional<RuleClient::Listing> TableReplay::list(std::string_view name, Side side) const {
  compact::Header* table = find_compact_table(tables_.domain(), name);
  if (side == Side::kStaged) {
    const std::vector<TableInfo> tables = list_tables(tables_.domain());
    const auto own = std::ranges::find(tables, name, &TableInfo::name);
    if (own == tables.end() || own->staged_on.empty())
      throw InputError("the table was in no rollout then, so it had no staged side");
    table = find_compact_table(tables_.domain(),
                               StoredLayout::read(tables_.domain()).rollouts.at(own->id).second);
  }
  if (table == nullptr) return std::nullopt;
  return compact::list_rules(tables_.domain(), *table, cluster::Client::kForever);
}

std::vector<std::uint32_t> numbers_of(std::span<const RuleEdit> edits) {
  std::vector<std::uint32_t> numbers;
  std::ranges::transform(edits, std::back_inserter(numbers), &RuleEdit::number);
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  return numbers;
}

PastChange describe(const TableReplay::Candidate& change, std::uint64_t revision, const MemberNames& names) {
  PastChange past{.revision = revision, .time = change.record.time};
  if (change.layout) {
    past.kind = ChangeKind::kLoad;
    past.rollout = change.layout->describe();
  } else if (change.is_switch()) {
    past.kind = change.record.staged->is_rollback ? ChangeKind::kRollback : ChangeKind::kLoad;
  } else if (change.is_expiry()) {
    past.kind = ChangeKind::kExpiry;
    past.author = "expiry@";
  }
  if (const std::string_view author = change.conditions.author; !author.empty() && is_printable(author))
    (past.author = author) += '@';
  const auto member = names.find(change.record.origin);
  past.author += member != names.end() ? member->second : fmt::format("member-{}", change.record.origin);
  return past;
}

}  // namespace gracetree::classifier
