#include "classifier/cluster/replica/arrivals.hpp"

#include "classifier/cluster/records/placed_sections.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;

constexpr std::size_t kMostKeptBytes = 256 << 20;
// The log waits while the applier makes kept changes, so it makes about so many at a time.
constexpr std::size_t kEditsInSlice = 2048;

}  // namespace

bool Arrivals::begin_gaining() {
  for (const TableId id : tables_.awaited()) arrivals_[id];
  return !arrivals_.empty();
}

void Arrivals::end_gaining() {
  while (!arrivals_.empty()) drop(arrivals_.begin()->first);
  kept_bytes_ = 0;
}

void Arrivals::drop(TableId id) {
  if (tables_.lacks(id) || arrivals_.at(id).table.shown) tables_.erase_unseen(id, arrivals_.at(id).table);
  arrivals_.erase(id);
}

void Arrivals::keep(TableId id, const cluster::Record& record) {
  Arrival& arrival = arrivals_.at(id);
  if (record.position <= arrival.last_kept) return;
  if (kept_bytes_ > kMostKeptBytes) return spoil(id, record.position);
  arrival.records.push_back({record, std::string(record.update), tables_.placement_of(id)->ceiling});
  arrival.last_kept = record.position;
  kept_bytes_ += sizeof(Kept) + record.update.size();
}

void Arrivals::spoil(TableId id, Position position) {
  if (!expects(id)) return;
  Arrival& arrival = arrivals_.at(id);
  arrival.spoiled_at = position;
  for (const Kept& kept : std::exchange(arrival.records, {}))
    kept_bytes_ -= sizeof(Kept) + kept.update.size();
}

void Arrivals::spoil_all(Position position) {
  for (const auto& [id, arrival] : arrivals_) spoil(id, position);
}

// A table's own replicas must be gone before its slots are.
void Arrivals::foresee(const cluster::Record& record, const Conditions& conditions) {
  if (arrivals_.empty()) return;
  const TableId named = tables_.id_of_placed(conditions.table_name);
  if (conditions.operation == TableOperation::kDelete && expects(named)) drop(named);
  if (conditions.operation == TableOperation::kSet) spoil(named, record.position);
  const std::optional<LayoutChange> change = LayoutChange::decode(conditions.layout);
  if (!change || conditions.operation != TableOperation::kArrange) return;
  const TableId id = record.staged != nullptr ? record.staged->part : conditions.table;
  if (!change->is_of_placement()) spoil(id, record.position);
  if (change->kind != LayoutChange::Kind::kLabel) return;
  // Only its holders know whether a rollout asks about the label.
  for (const auto& [each, arrival] : arrivals_) {
    if (tables_.placement_of(each)->allotted.second_side) spoil(each, record.position);
  }
}

void Arrivals::drop_unwanted() {
  for (auto arrival = arrivals_.begin(); arrival != arrivals_.end();) {
    const TableId id = (arrival++)->first;
    if (!tables_.awaited().contains(id)) drop(id);
  }
}

Arrivals::Arrival* Arrivals::find(TableId id, Position checkpoint) {
  if (!expects(id)) return nullptr;
  if (arrivals_.at(id).spoiled_at <= checkpoint) return &arrivals_.at(id);
  drop(id);
  return nullptr;
}

void Arrivals::gain(std::istream& snapshot, const Gain& gain) {
  std::set<TableId> wanted;
  gain.on_replicas_thread([&] {
    for (const auto& [id, arrival] : arrivals_) wanted.insert(id);
  });
  if (wanted.empty()) return;
  std::exception_ptr failure;  // One table that finds no memory must not keep out the others.
  read_sections(
      snapshot, [&](TableId id) { return wanted.erase(id) != 0 && !gain.stop.stop_requested(); },
      [&](TableId id, TableList& section) {
        try {
          gain_table(snapshot, id, section, gain);
        } catch (const Error&) {
          failure = std::current_exception();
        }
      });
  if (failure) std::rethrow_exception(failure);
  require_format(wanted.empty(), "the checkpoint lacks a table");
}

// This thread shares a table only while it builds, since the applier may wait for it to let go.
void Arrivals::gain_table(std::istream& in, TableId id, TableList& section, const Gain& gain) {
  const auto with_arrival = [&](const std::function<void(Arrival&)>& work) {
    bool goes_on = false;
    gain.on_replicas_thread([&] {
      Arrival* const arrival = find(id, gain.position);
      if (arrival == nullptr) return;
      try {
        work(*arrival);
      } catch (...) {
        if (expects(id)) drop(id);
        throw;
      }
      goes_on = true;
    });
    return goes_on;
  };
  std::vector<std::weak_ptr<TableReplica>> sides;  // in the order of their images
  const auto make = [&](Arrival& arrival) {
    const auto& [shown, hidden] = arrival.table = tables_.make_unseen(id, section);
    sides = {shown};
    if (hidden) sides.insert(shown->own_side() == Side::kStable ? sides.end() : sides.begin(), hidden);
  };
  if (!with_arrival(make)) return;
  for (const std::weak_ptr<TableReplica>& side : sides) {
    ImageReader image(in, LogTime::min(), ImageReader::Ending::kBeforeAnother);
    if (const auto table = side.lock()) table->build_image(image, gain.stop);
    if (!with_arrival([&](Arrival& /*arrival*/) { side.lock()->restore(image, section, gain.position); }))
      return;
  }
  // A lookup through an old handle may have begun while the slot was empty.
  while (tables_.domain().synchronize(std::chrono::milliseconds(100)) != Status::ok) {
    if (gain.stop.stop_requested()) return;
  }
  bool is_revealed = false;
  const auto finish = [&](Arrival& arrival) {
    if (!catch_up(arrival, gain.position)) return;
    gain.note_gained(id);
    tables_.reveal_unseen(std::exchange(arrival.table, {}), section);
    arrivals_.erase(id);
    is_revealed = true;
    gained_();
  };
  while (!is_revealed && with_arrival(finish)) continue;
}

// Each slice has twice the records that have come since the last, so the rest shrinks at any rate of changes.
bool Arrivals::catch_up(Arrival& arrival, Position checkpoint) {
  std::deque<Kept>& records = arrival.records;
  const std::size_t before = std::min(arrival.left_after_last_slice, records.size());
  const std::size_t most_left = before - std::min(before, records.size() - before);
  TableReplica& table = *arrival.table.shown;
  std::vector<RuleEdit> edits;
  table.begin_batch([] {});
  try {
    for (std::size_t made = 0; !records.empty() && (made < kEditsInSlice || records.size() > most_left);
         records.pop_front()) {
      auto& [record, update, ceiling] = records.front();
      kept_bytes_ -= sizeof(Kept) + update.size();
      if (record.position <= checkpoint) continue;
      record.update = update;
      record.interrupted = false;
      edits.clear();
      const Conditions conditions = decode_change(update, edits).value_or(Conditions{});
      for (const Side side : {Side::kStable, Side::kStaged}) table.side(side).place(ceiling);
      table.decide_edits(record, conditions, edits);
      made += 1 + edits.size();
    }
  } catch (...) {
    table.end_batch();
    table.give_back({});
    throw;
  }
  table.end_batch();
  arrival.left_after_last_slice = records.size();
  return records.empty();
}

}  // namespace gracetree::classifier
