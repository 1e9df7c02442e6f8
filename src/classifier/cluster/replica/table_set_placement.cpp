// Placed tables, which only the coordinators and the selected hosts hold.
//
// A host cannot know what a table that it lacks contains, so no other verdict may depend on that. Therefore a
// placed table has an allotment in the layout. Other tables are judged as if it used all of that, and its own
// changes by that alone. Its writers raise the allotment as it grows. They lower it in two steps: first the
// ceiling stops the table's growth, and then what it has turned out not to use is released.
//
// Invariants:
//  - Every member gives the same verdict for a record that changes a placement.
//  - A host holds a placed table if it has a slot for it that is not vacant. It then has the whole table.
//  - A record takes a table from a host at once. A host gains one later, through Arrivals or a restore.
#include "classifier/cluster/replica/table_set.hpp"
#include "classifier/index/rebuild.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Verdict;
using Kind = LayoutChange::Kind;

Disposal disposal_at(const cluster::Record& record) {
  return TableReplica::terms_at(record.position, record.gate()).disposal;
}

}  // namespace

std::string TableSet::own_name() const {
  if (commons_.options.compact) return {};
  return !commons_.options.host.empty() ? commons_.options.host : domain().owner().value_or(Owner{}).member;
}

const Placement* TableSet::placement_of(TableId id) {
  const std::optional<Layout>& layout = layout_.get();
  if (!layout) return nullptr;
  const auto found = layout->placements.find(id);
  return found != layout->placements.end() ? &found->second : nullptr;
}

TableId TableSet::id_of_placed(std::string_view name) { return layout_.id_of_placed(name); }

std::optional<Allotment> TableSet::ceiling_of(TableId id) {
  const Placement* const placement = placement_of(id);
  return placement != nullptr ? std::optional(placement->ceiling) : std::nullopt;
}

bool TableSet::is_placed_here(const Placement& placement) {
  const std::string name = own_name();
  const std::optional<Layout>& layout = layout_.get();
  return name.empty() || !layout || placement.selects(own_profile(domain(), *layout, name));
}

bool TableSet::is_away(const TableSlot& slot) {
  const auto [id, name] = slot.occupant();
  const TableId shown = TableName::shown_as(name.view()).value_or(id);
  if (placement_of(shown) == nullptr) return false;
  const TableSlot* const own = TableDirectory::find(domain())->slot_of(shown);
  return own == nullptr || is_vacant(domain(), *own);
}

void TableSet::charge_allotments() {
  const Allotment sum{layout_.allotted().bytes, static_cast<std::uint32_t>(layout_.allotted().counters)};
  const std::optional<Layout>& layout = layout_.get();
  is_divided_ = layout && !layout->placements.empty();
  commons_.charge(sum.bytes - allotted_.bytes);  // both modulo 2^64
  commons_.counters_used += std::uint64_t{sum.counters} - allotted_.counters;
  allotted_ = sum;
}

void TableSet::set_placement(TableId id, std::optional<Placement> placement, LayoutDecision decision) {
  layout_.set_placement(id, std::move(placement), std::move(decision));
  unplaced_.erase(id);
  if (const TableReplica* const table = find(id); table != nullptr && table->in_rollout())
    unplaced_.erase(table->hidden_side().id());
  charge_allotments();
}

void TableSet::settle(const Disposal& disposal) {
  for (const auto& [id, table] : tables_) table->place(ceiling_of(table->shown_as()));
  awaited_.clear();
  elsewhere_.clear();
  has_settled_all_ = false;
  if (const std::optional<Layout>& layout = layout_.get()) {
    for (const auto& [id, placement] : layout->placements) follow_placement(id, disposal);
  }
  has_settled_all_ = true;
  holds_all_ = elsewhere_.empty();
}

void TableSet::settle(TableId id, const Disposal& disposal) {
  has_settled_all_ ? follow_placement(id, disposal) : settle(disposal);
  holds_all_ = elsewhere_.empty();
}

void TableSet::follow_placement(TableId id, const Disposal& disposal) {
  const Placement* const placement = placement_of(id);
  const auto held = tables_.find(id);
  const bool is_held = held != tables_.end();
  if (is_held) {
    for (const Side side : {Side::kStable, Side::kStaged}) held->second->side(side).place(ceiling_of(id));
  }
  awaited_.erase(id);
  elsewhere_.erase(id);
  if (placement != nullptr && !is_placed_here(*placement)) {
    elsewhere_.insert(id);
    if (is_held || rollout_of(id) != nullptr) give_up(id, disposal);
  } else if (placement != nullptr && !is_held) {
    awaited_.insert(id);
  }
}

const std::set<TableId>& TableSet::awaited() {
  if (has_swept_) return awaited_;
  all();
  settle(local_retirement(domain()).disposal);
  if (TableDirectory* const directory = is_divided_ ? TableDirectory::find(domain()) : nullptr) {
    for (const TableSlot& slot : directory->slots()) {
      if (lacks(slot.id())) erase_unseen(slot.id());  // An agent may have been killed while it was building.
    }
  }
  has_swept_ = true;
  return awaited_;
}

// The slot stays the table's, so that handles work again if it comes back.
void TableSet::give_up(TableId id, const Disposal& disposal) {
  TableDirectory& directory = TableDirectory::make(domain());
  if (TableSlot* const hidden = directory.slot_of_hidden_side(id)) erase(*hidden, disposal);
  if (TableSlot* const slot = directory.slot_of(id)) {
    slot->unlist();
    adopt(*slot);
    const std::shared_ptr<TableReplica> table = tables_.at(id);
    table->erase(disposal);
    erased_.push_back(table);
    const std::lock_guard lock(mutex_);
    tables_.erase(id);
  }
  set_rollout(id, {});
}

// The last decision stays, since its record may yet be repeated.
void TableSet::set_rollout(TableId id, const TableList& section) {
  std::optional<Rollout> rollout;
  if (section.layout && section.layout->rollouts.contains(id)) rollout = section.layout->rollouts.at(id);
  if (rollout || rollout_of(id) != nullptr)
    layout_.set_rollout(id, std::move(rollout), layout_.last_decision());
}

Verdict TableSet::arrange_placement(const cluster::Record& record, const Conditions& conditions,
                                    const LayoutChange& change) {
  const TableId id = conditions.table;
  const TableReplica* const table = find(id);
  if (id == kMainTable) return rejected(Rejection::kMalformed, 0);
  if (placement_of(id) == nullptr && (table == nullptr || table->is_hidden() || change.kind != Kind::kPlace))
    return rejected(Rejection::kNoTable, 0);
  TableDirectory& directory = TableDirectory::make(domain());
  finish_exchange();
  if (!record.interrupted || layout_.last_decision().position != record.position) {
    Placement placement = placement_of(id) != nullptr ? *placement_of(id) : Placement{};
    const Rejection why = change.kind == Kind::kPlace ? place(id, change, placement)
                                                      : allot(record, conditions, change, placement);
    if (why != Rejection::kNone) return rejected(why, 0);
    directory.may_have_placements = true;
    set_placement(id, std::move(placement), {record.position});
  }
  note_id(directory, placement_of(id)->second);
  settle(id, disposal_at(record));
  commons_.held.tell_writers(cluster::Position{domain().gate()});
  return {};
}

// A table that was on every host is allotted what it has.
Rejection TableSet::place(TableId id, const LayoutChange& change, Placement& placement) {
  if (change.selector.text().size() > Layout::kMostBytesOfPlacement) return Rejection::kTooManyLabels;
  if (placement.selectors.empty()) {
    placement.name = TableDirectory::make(domain()).slot_of(id)->occupant().name.view();
    placement.ceiling = placement.allotted = tables_.at(id)->use();
    placement.second = rollout_of(id) != nullptr ? rollout_of(id)->second : kMainTable;
    placement.selectors.emplace_back();
  }
  placement.selectors.resize(change.keeps_hosts ? 1 : 0);
  placement.selectors.push_back(change.selector);
  return Rejection::kNone;
}

Rejection TableSet::allot(const cluster::Record& record, const Conditions& conditions,
                          const LayoutChange& change, Placement& placement) {
  Allotment& allotted = placement.allotted;
  if (change.kind == Kind::kRelease) {
    if (placement.ceiling_set_at != cluster::Position{change.staged_at}) return Rejection::kOtherRevision;
    const Allotment kept = allotted.at_most(placement.ceiling.at_least(change.least));
    if (kept.bytes < allotted.bytes) commons_.held.add_old_bytes(record, allotted.bytes - kept.bytes);
    placement.borrowed -= std::min(placement.borrowed, allotted.bytes - kept.bytes);
    placement.ceiling = allotted = kept;
    if (!kept.second_side) placement.second = kMainTable;
    return Rejection::kNone;
  }
  placement.ceiling_set_at = record.position;
  if (change.kind == Kind::kLimit) {
    placement.ceiling = placement.ceiling.at_most(change.least);
    return Rejection::kNone;
  }
  const Allotment wanted =
      change.wanted.at_least(change.least).at_least(allotted).at_least({allotted.bytes + change.added});
  std::uint64_t beside = 0;
  if (wanted.second_side && !allotted.second_side) {
    const std::optional<std::uint64_t> for_slot = bytes_for_one_more_table(record);
    if (!for_slot) return Rejection::kTooManyTables;
    if (!commons_.has_room(record, conditions, *for_slot)) return Rejection::kNoRoom;
    beside = *for_slot;
    placement.second = TableDirectory::make(domain()).last_id + 1;
  }
  const std::uint64_t more =
      more_to_allot(record, conditions, wanted.bytes - allotted.bytes, beside, placement.borrowed);
  const std::uint64_t counters_left =
      kMaxCounters - std::min<std::uint64_t>(kMaxCounters, commons_.counters_used);
  const Allotment given{
      allotted.bytes + more,
      static_cast<std::uint32_t>(std::min<std::uint64_t>(wanted.counters, allotted.counters + counters_left)),
      wanted.second_side};
  if (given.counters < change.least.counters) return Rejection::kTooManyCounters;
  if (given.bytes < change.least.bytes || (given == placement.ceiling && given != wanted))
    return Rejection::kNoRoom;
  placement.ceiling = allotted = given;
  return Rejection::kNone;
}

void TableSet::create_placed(const cluster::Record& record, const Conditions& conditions) {
  TableDirectory& directory = TableDirectory::make(domain());
  const std::string_view name = conditions.table_name;
  directory.may_have_placements = true;
  if (id_of_placed(name) == kMainTable) {
    const Selector selector = LayoutChange::decode(conditions.layout).value_or(LayoutChange{}).selector;
    set_placement(directory.last_id + 1, Placement{std::string(name), {selector}}, {});
  }
  const TableId id = id_of_placed(name);
  note_id(directory, id);
  if (is_placed_here(*placement_of(id))) {
    create(directory, id, name);
    tables_.at(id)->set_quota(conditions.quota.value_or(kNoQuota));
  }
  settle(id, disposal_at(record));
}

void TableSet::delete_placed(const cluster::Record& record, TableId id) {
  if (const std::uint64_t bytes = placement_of(id)->allotted.bytes)
    commons_.held.add_old_bytes(record, bytes);
  give_up(id, disposal_at(record));
  if (TableSlot* const slot = TableDirectory::make(domain()).slot_of(id)) slot->free();
  set_placement(id, std::nullopt, {});
  settle(id, disposal_at(record));
  commons_.held.tell_writers(cluster::Position{domain().gate()});
}

UnseenTable TableSet::make_unseen(TableId id, TableList& section) {
  const auto make = [&](TableId own) {
    const TableSlot& slot = make_table(own, section.names.at(own), own == id);
    auto table = std::make_shared<TableReplica>(commons_, open_named_table(domain(), slot, commons_.options));
    table->place(ceiling_of(id));
    return table;
  };
  UnseenTable table{make(id), nullptr};
  for (const auto& [shown, rollout] : section.layout.value_or(Layout{}).rollouts) {
    table.hidden = make(rollout.second);
    table.shown->pair_with(*table.hidden);
    const bool is_staged = own_side(rollout) == Side::kStaged;
    (is_staged ? table.shown : table.hidden)->set_own_side(Side::kStaged);
    if (is_staged) section.trade_sides(id, rollout.second);
  }
  return table;
}

// A TableReplica's own handle is of the slot's occupant, so the table gets a new one.
void TableSet::reveal_unseen(UnseenTable table, const TableList& section) {
  TableDirectory& directory = TableDirectory::make(domain());
  const TableId id = table.shown->id();
  set_rollout(id, section);
  for (const auto& side : {table.shown, table.hidden}) {
    if (side) side->hand_over();
  }
  table = {};
  reveal(domain(), *directory.slot_of(id));
  for (const auto& [own, name] : section.names) adopt(*directory.slot_of(own));
  awaited_.erase(id);
  TableReplica& shown = *tables_.at(id);
  if (shown.in_rollout()) shown.start_side_counts();
  shown.begin_batch([] {});  // Its end has the compiled form made.
  shown.end_batch();
}

void TableSet::erase_unseen(TableId id, UnseenTable table) {
  {
    const std::lock_guard lock(mutex_);
    if (table.hidden) tables_.emplace(table.hidden->id(), table.hidden);
    if (table.shown) tables_.emplace(id, table.shown);
  }
  give_up(id, local_retirement(domain()).disposal);
}

void TableSet::restore_section(std::istream& in, TableId id, TableList& section,
                               std::optional<cluster::Position> gate, std::exception_ptr& shortage) {
  TableDirectory& directory = TableDirectory::make(domain());
  if (TableSlot* const hidden = directory.slot_of_hidden_side(id);
      hidden != nullptr && !section.names.contains(hidden->id()))
    drop(*hidden, gate);
  if (!tables_.contains(id)) {
    erase_unseen(id);
    adopt(make_table(id, section.names.at(id), true));
  }
  set_rollout(id, section);
  std::vector<TableId> ids;
  for (const auto& [own, name] : section.names) ids.push_back(own);
  if (!restore_images(in, ids, false, section, gate, shortage).empty()) return;
  if (!is_vacant(domain(), *directory.slot_of(id))) return;
  if (gate && domain().synchronize(std::chrono::seconds(1)) != Status::ok)
    throw Error("a reader may still be looking at the table's empty slot");
  UnseenTable table;
  {
    const std::lock_guard lock(mutex_);
    table.shown = std::move(tables_.extract(id).mapped());
    if (ids.size() == 2) table.hidden = std::move(tables_.extract(ids.back()).mapped());
  }
  reveal_unseen(std::move(table), section);
}

}  // namespace gracetree::classifier
