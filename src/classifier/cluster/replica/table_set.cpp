#include "classifier/cluster/replica/table_set.hpp"

#include <sstream>

#include "classifier/cluster/records/legacy.hpp"
#include "classifier/cluster/records/placed_sections.hpp"
#include "classifier/cluster/replica/applied_position.hpp"
#include "classifier/sets/moment.hpp"
#include "classifier/sets/room.hpp"
#include "classifier/table/heap_full.hpp"
#include "host/os/clock.hpp"
#include "host/write/shared_spans.hpp"

namespace gracetree::classifier {

TableSet::TableSet(const Domain& domain, ReplicaOptions options)
    : TableSet(domain, open_main_table(domain, options), options) {}

TableSet::TableSet(const Domain& domain, StoredTable main, ReplicaOptions& options)
    : commons_{domain, std::move(options), main.shared, std::bind_front(&Tidier::tidy, &tidier_)},
      main_(std::make_shared<TableReplica>(commons_, std::move(main))),
      tables_{{kMainTable, main_}} {}

void TableSet::open() {
  const std::lock_guard lock(mutex_);
  if (is_open_) return;
  commons_.by_size = host::SharedSpans::are_allowed(domain());  // until a record says
  main_->account();
  if (tables_.size() == 1) commons_.main.named_bytes = directory_bytes_ + set_bytes_ + allotted_.bytes;
  charge_allotments();
  if (const sets::Moment sets(sets::SetStore::find(domain())); sets) charge_sets(footprint(sets.root()));
  if (TableDirectory* const directory = TableDirectory::find(domain())) {
    charge_directory(directory->peak);
    for (const TableSlot& slot : directory->slots()) {
      if (!is_away(slot)) adopt(slot);
    }
  }
  finish_exchange();
  for (const auto& [id, table] : tables_) table->drop_leftovers();
  is_open_ = true;
}

void TableSet::adopt(const TableSlot& slot) {
  if (tables_.contains(slot.id())) return;
  auto table = std::make_shared<TableReplica>(commons_, open_named_table(domain(), slot, commons_.options));
  table->place(ceiling_of(table->shown_as()));
  const std::lock_guard lock(mutex_);
  TableReplica& added = *tables_.emplace(slot.id(), std::move(table)).first->second;
  if (!added.is_placed()) unplaced_.insert(added.id());
  added.account();
  // Either side of a rollout may come first.
  const TableSlot* const other =
      added.is_hidden() ? &slot : TableDirectory::find(domain())->slot_of_hidden_side(added.id());
  if (other != nullptr && tables_.contains(other->id()) && tables_.contains(added.shown_as()))
    tables_.at(added.shown_as())->pair_with(*tables_.at(other->id()));
}

const TableSet::Tables& TableSet::all() {
  if (!is_open_) [[unlikely]]
    open();
  return tables_;
}

TableReplica* TableSet::find(TableId id) {
  const auto found = all().find(id);
  return found != tables_.end() ? found->second.get() : nullptr;
}

TableSet::Tables TableSet::share_all() {
  const std::lock_guard lock(mutex_);
  return all();
}

std::shared_ptr<TableReplica> TableSet::share(TableId id) {
  const std::lock_guard lock(mutex_);
  return all().contains(id) ? tables_.at(id) : nullptr;
}

Rejection TableSet::judge(const cluster::Record& record, const Conditions& conditions) {
  const std::string_view name = conditions.table_name;
  const bool creates = conditions.operation == TableOperation::kCreate;
  if (!TableName::is_valid(name)) return Rejection::kMalformed;
  if (name == kMainTableName) return creates ? Rejection::kTableExists : Rejection::kMalformed;
  TableDirectory* const directory = TableDirectory::find(domain());
  const bool exists =
      id_of_placed(name) != kMainTable || (directory != nullptr && directory->slot_named(name) != nullptr);
  if (!creates) return exists ? Rejection::kNone : Rejection::kNoTable;
  if (exists) return Rejection::kTableExists;
  const std::optional<std::uint64_t> more = bytes_for_one_more_table(record);
  if (!more) return Rejection::kTooManyTables;
  if (!commons_.has_room(record, conditions, *more)) return Rejection::kNoRoom;
  if (conditions.layout.empty()) return Rejection::kNone;
  const std::optional<LayoutChange> change = LayoutChange::decode(conditions.layout);
  if (!change || change->kind != LayoutChange::Kind::kPlace) return Rejection::kMalformed;
  if (change->selector.text().size() > Layout::kMostBytesOfPlacement) return Rejection::kTooManyLabels;
  return Rejection::kNone;
}

std::uint32_t TableSet::count_named() {
  return static_cast<std::uint32_t>(unplaced_.size() + layout_.allotted().tables);
}

std::optional<std::uint64_t> TableSet::bytes_for_one_more_table(const cluster::Record& record) {
  const TableDirectory* const directory = TableDirectory::find(domain());
  const std::uint32_t named = count_named() + 1;
  const std::size_t most =
      record.feature_level < cluster::FeatureLevel::k0_8 ? kMaxFullSlotTables : kMaxNamedTables;
  if (named > most || (directory != nullptr && directory->last_id + 1 == kVacant)) return std::nullopt;
  return left_of(bytes_of_slots(commons_.by_size, named), directory_bytes_);
}

// A table never has more than its quota, so one that is too low is refused.
cluster::Verdict TableSet::set(const Conditions& conditions) {
  if (lacks(id_of_placed(conditions.table_name))) return rejected(Rejection::kNotHeld, 0);
  TableDirectory* const directory = TableDirectory::find(domain());
  const TableSlot* const slot = directory != nullptr ? directory->slot_named(conditions.table_name) : nullptr;
  if (slot == nullptr && conditions.table_name != kMainTableName) return rejected(Rejection::kNoTable, 0);
  TableReplica& table = slot != nullptr ? *tables_.at(slot->id()) : *main_;
  const Totals totals = table.totals();
  if (std::max(table.side(Side::kStable).size(), table.side(Side::kStaged).size()) >
      conditions.quota.value_or(kNoQuota))
    return rejected(Rejection::kOverQuota, totals.revision);
  if (conditions.quota) table.set_quota(*conditions.quota);
  return {0, totals.revision};
}

cluster::Verdict TableSet::decide(const cluster::Record& record, const Conditions& conditions) try {
  all();
  if (conditions.operation == TableOperation::kSet) return set(conditions);
  if (conditions.operation == TableOperation::kArrange) return arrange(record, conditions);
  const auto position = static_cast<std::uint64_t>(record.position);
  const TableDirectory* const known = TableDirectory::find(domain());
  if (!record.interrupted || known == nullptr || known->decided_at != position) {
    if (const Rejection why = judge(record, conditions); why != Rejection::kNone) return rejected(why, 0);
  }
  TableDirectory& directory = TableDirectory::make(domain());
  directory.decided_at = position;
  if (record.feature_level >= cluster::FeatureLevel::k0_8 && directory.first_small_id == kMainTable)
    directory.first_small_id = directory.last_id + 1;
  if (!conditions.layout.empty()) {
    create_placed(record, conditions);
    return {};
  }
  if (const TableId placed = id_of_placed(conditions.table_name); placed != kMainTable) {
    delete_placed(record, placed);
    return {};
  }
  TableSlot* const slot = directory.slot_named(conditions.table_name);
  if (conditions.operation == TableOperation::kDelete) {
    if (slot == nullptr) return {};
    TableReplica& table = *tables_.at(slot->id());
    forget_rollout(table.id());
    // The hidden side goes first, and the room is held for both at once.
    table.hold_room(record, conditions);
    if (table.in_rollout()) erase_hidden_side(record, conditions, table);
    erase(*slot, TableReplica::terms_at(record.position, record.gate()).disposal);
    return {};
  }
  const TableId id = slot != nullptr ? slot->id() : directory.last_id + 1;
  add_table(directory, id, conditions.table_name);
  tables_.at(id)->set_quota(conditions.quota.value_or(kNoQuota));
  return {};
} catch (const HeapFull&) {
  main_->make_room(record.position);
  throw;
} catch (const Error&) {
  main_->free_memory(record.position);
  throw;
}

Tidier::Tables TableSet::tables_to_tidy() {
  const auto ids = [this] {
    std::vector<TableId> found;
    for (const auto& [id, table] : share_all()) found.push_back(id);
    return found;
  };
  return {ids, [this](TableId id) {
            const std::shared_ptr<TableReplica> table = share(id);
            return table ? std::shared_ptr<RuleStore>(table, &table->store()) : nullptr;
          }};
}

void TableSet::add_table(TableDirectory& directory, TableId id, std::string_view name) {
  create(directory, id, name);
  note_id(directory, id);
}

void TableSet::note_id(TableDirectory& directory, TableId id) {
  directory.last_id = std::max(directory.last_id.load(), id);
  directory.peak = std::max(directory.peak.load(), count_named());
  charge_directory(directory.peak);
}

// A build for the slot's last table has been abandoned, and ends soon.
TableSlot& TableSet::make_table(TableId id, std::string_view name, bool stays_vacant) {
  for (; !erased_.empty(); erased_.pop_back()) {
    while (!erased_.back().expired()) host::sleep_for(std::chrono::milliseconds(1));
  }
  return make_named_table(domain(), id, name, stays_vacant);
}

void TableSet::create(TableDirectory& directory, TableId id, std::string_view name) {
  if (directory.slot_of(id) == nullptr) make_table(id, name, false);
  adopt(*directory.slot_of(id));
}

void TableSet::erase(TableSlot& slot, const Disposal& disposal) {
  adopt(slot);
  const std::shared_ptr<TableReplica> table = tables_.at(slot.id());
  table->erase(disposal);
  table->unpair();
  erased_.push_back(table);
  const std::lock_guard lock(mutex_);
  tables_.erase(slot.id());
  unplaced_.erase(slot.id());
  slot.free();
}

TableList TableSet::list(TableId placed, std::span<const TableId> ids,
                         std::map<TableId, FirstRevisions>& counters) {
  TableDirectory* const directory = TableDirectory::find(domain());
  TableList list;
  if (placed == kMainTable) {
    list.ended_sessions = ended_sessions_.all();
    commons_.held.list_in(list);
    list.layout = layout_.get();
    if (list.layout)
      std::erase_if(list.layout->rollouts,
                    [this](const auto& each) { return placement_of(each.first) != nullptr; });
  } else {
    Layout& layout = list.layout.emplace();
    if (const Rollout* const rollout = rollout_of(placed)) layout.rollouts[placed] = *rollout;
  }
  if (directory != nullptr) {
    list.last_id = directory->last_id;
    list.peak = directory->peak;
    list.first_small_id = directory->first_small_id;
  }
  for (const TableId id : ids) {
    const std::shared_ptr<TableReplica>& table = tables_.at(id);
    if (id != kMainTable) list.names[id] = directory->slot_of(id)->occupant().name.view();
    list.counters.merge(counters[id]);
    if (TableExtras extras = table->extras(); !extras.empty()) list.extras[id] = std::move(extras);
    if (const auto sizes = table->image_header().sizes; table->is_placed() && sizes && !sizes->held.empty())
      list.old_blocks[id] = sizes->held;
    if (table->is_hidden() && table->own_side() == Side::kStable) list.trade_sides(table->shown_as(), id);
  }
  return list;
}

TableSet::WriteImage TableSet::writer_of_snapshot(const std::function<WriteImage(TableReplica&)>& image_of) {
  std::map<TableId, std::vector<WriteImage>> images;  // by section, and under kMainTable those before them
  std::map<TableId, std::vector<TableId>> ids;        // likewise
  for (const auto& [id, table] : all()) {
    WriteImage image =
        image_of(tables_.at(table->shown_as())->side(table->is_hidden() ? Side::kStaged : Side::kStable));
    if (!image) return {};
    const TableId section = table->is_placed() ? table->shown_as() : kMainTable;
    images[section].push_back(std::move(image));
    ids[section].push_back(id);
  }
  std::map<TableId, FirstRevisions> counters = commons_.counters.first_revisions();
  std::map<TableId, WriteSection> sections;
  for (auto& [id, own] : images) {
    sections[id] = [list = list(id, ids[id], counters), own = std::move(own)](std::ostream& out) {
      list.write(out);
      for (const WriteImage& write : own) write(out);
    };
  }
  WriteSection start = std::move(sections.extract(kMainTable).mapped());
  if (!is_divided_) return start;
  return [start = std::move(start), sections = std::move(sections)](std::ostream& out) {
    start(out);
    write_sections(out, sections);
  };
}

void TableSet::snapshot(std::ostream& out) {
  writer_of_snapshot([](TableReplica& table) { return [&table](std::ostream& to) { table.snapshot(to); }; })(
      out);
}

std::function<void(std::ostream&)> TableSet::freeze() {
  return writer_of_snapshot([](TableReplica& table) -> WriteImage {
    RuleSource rules = table.freeze();
    if (!rules) return {};
    return [header = table.image_header(), rules = std::move(rules)](std::ostream& out) {
      write_image(out, header, rules);
    };
  });
}

void TableSet::drop(TableSlot& slot, std::optional<cluster::Position> gate) {
  adopt(slot);
  // The log is trimmed only past what may be reclaimed, so the frees of the table's own changes may run.
  if (!gate) main_->release(AppliedPosition::unpack(tables_.at(slot.id())->totals().mark).position);
  erase(slot, {.gate = gate ? static_cast<std::uint64_t>(*gate) : domain().gate()});
}

void TableSet::drop_unfinished(TableDirectory& directory, std::optional<cluster::Position> gate) {
  if (directory.unfinished == kMainTable) return;
  if (TableSlot* const slot = directory.slot_of(directory.unfinished)) drop(*slot, gate);
  directory.unfinished = kMainTable;
}

void TableSet::become(const TableList& list, std::optional<cluster::Position> gate) {
  ended_sessions_.become(list.ended_sessions);
  commons_.held.set_old_tables(list.old_tables);
  finish_exchange();
  set_layout(list.layout, {});
  if (list.last_id == kMainTable && TableDirectory::find(domain()) == nullptr) return;
  TableDirectory& directory = TableDirectory::make(domain());
  directory.decided_at = 0;
  directory.first_small_id = list.first_small_id;
  const Layout none;
  const Layout& layout = list.layout ? *list.layout : none;
  if (!layout.placements.empty()) directory.may_have_placements = true;
  drop_unfinished(directory, gate);
  std::set<const TableSlot*> awaiting_successors;
  for (const auto& [id, name] : list.names) {
    if (gate && !tables_.contains(id)) awaiting_successors.insert(directory.slot_named(name));
  }
  for (TableSlot& slot : directory.slots()) {
    const auto [id, name] = slot.occupant();
    const auto listed = list.names.find(id);
    if (id == kMainTable) continue;
    const auto placed = layout.placements.find(TableName::shown_as(name.view()).value_or(id));
    const bool stays = placed != layout.placements.end()
                           ? placed->first != id || placed->second.name == name.view()
                           : !is_vacant(domain(), slot) &&
                                 (listed != list.names.end() ? listed->second == name.view()
                                                             : awaiting_successors.contains(&slot));
    if (!stays) drop(slot, gate);
  }
  settle({.gate = gate ? static_cast<std::uint64_t>(*gate) : domain().gate()});
  directory.last_id = list.last_id;
  charge_directory(directory.peak = list.peak);
}

void TableSet::restore_table(TableId id, Side side, ImageReader& image, const TableList& list,
                             std::optional<cluster::Position> gate) {
  const auto restore = [&] {
    tables_.at(id)->set_own_side(side);
    tables_.at(id)->restore(image, list, gate);
  };
  if (tables_.contains(id)) return restore();
  TableDirectory& directory = TableDirectory::make(domain());
  const std::string& name = list.names.at(id);
  TableSlot* const namesake = directory.slot_named(name);
  directory.unfinished = id;
  try {
    create(directory, id, name);
    restore();
  } catch (...) {
    drop_unfinished(directory, gate);
    main_->drop_uncounted();
    throw;
  }
  directory.unfinished = kMainTable;
  if (namesake != nullptr) drop(*namesake, gate);
}

// The room admitted a table only after its namesake had gone. So once all the others have switched, that is
// sure to make room. A first shortage may pass with the frees of the attempt's own switches.
void TableSet::make_room_for_successors(std::span<const TableId> left_out, const TableList& list,
                                        std::optional<cluster::Position> gate) {
  const bool are_new = !left_out.empty() &&
                       std::ranges::none_of(left_out, [this](TableId id) { return tables_.contains(id); });
  const bool were_new = std::exchange(lacked_only_new_tables_, are_new);
  if (!are_new || !were_new) return;
  for (const TableId id : left_out) {
    if (TableSlot* const namesake = TableDirectory::make(domain()).slot_named(list.names.at(id)))
      drop(*namesake, gate);
  }
}

std::vector<TableId> TableSet::restore_images(std::istream& in, const std::vector<TableId>& ids, bool is_last,
                                              TableList& list, std::optional<cluster::Position> gate,
                                              std::exception_ptr& shortage) {
  std::vector<TableId> left_out;
  for (const TableId id : ids) {
    using Ending = ImageReader::Ending;
    ImageReader image(in, LogTime::min(),
                      is_last && id == ids.back() ? Ending::kWithStream : Ending::kBeforeAnother);
    const TableId receiver = receiver_of_image(id, image.totals().revision, list, gate.has_value());
    const bool is_staged = id != kMainTable && TableName::shown_as(list.names.at(id));
    try {
      restore_table(receiver, is_staged ? Side::kStaged : Side::kStable, image, list, gate);
    } catch (const HeapFull&) {
      if (!gate) {
        for (const auto& [other, table] : tables_) {
          const bool in_section = table->is_placed(), is_own_in_section = ids.front() != kMainTable;
          if (std::pair(in_section, in_section ? table->shown_as() : other) >
              std::pair(is_own_in_section, is_own_in_section ? ids.front() : id))
            table->give_way();
        }
        throw;
      }
      // A later table may have shrunk, and so make room for the next attempt.
      shortage = std::current_exception();
      left_out.push_back(receiver);
      while (!image.next().blocks.empty()) continue;
    }
  }
  return left_out;
}

void TableSet::restore(std::istream& in, std::optional<cluster::Position> gate) {
  if (in.peek() == kLegacyFormat) {
    std::istringstream converted(image_of_legacy_snapshot(in));
    return restore(converted, gate);
  }
  all();
  commons_.history.forget();
  TableList list = TableList::read(in);
  follow_checkpoint(list);
  become(list, gate);
  std::vector ids{kMainTable};
  for (const auto& [id, name] : list.names) ids.push_back(id);
  std::exception_ptr shortage;
  const std::vector<TableId> left_out = restore_images(in, ids, !is_divided_, list, gate, shortage);
  if (is_divided_) {
    const auto is_wanted = [this](TableId id) {
      return placement_of(id) != nullptr && is_placed_here(*placement_of(id));
    };
    read_sections(in, is_wanted,
                  [&](TableId id, TableList& section) { restore_section(in, id, section, gate, shortage); });
    has_swept_ = false;
  }
  make_room_for_successors(left_out, list, gate);
  if (shortage) std::rethrow_exception(shortage);
  for (const auto& [id, table] : tables_) {
    if (table->in_rollout() && !table->is_hidden()) table->start_side_counts();
  }
}

}  // namespace gracetree::classifier
