#include "classifier/cluster/replica/held_room.hpp"

#include "classifier/cluster/replica/quota.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;

// The most that the live tables and the held spans may take together. Ordinary changes leave some for
// emergencies. A load does not, and may even pass the room, so an emergency can borrow from the unused cap.
std::uint64_t room_with_held(const cluster::Record& record, const Conditions& conditions,
                             std::uint64_t held) {
  if (conditions.held_rule == HeldRule::kOrdinary)
    return conditions.room - std::min(conditions.room / 16, held);
  const std::uint64_t borrowed = std::min(conditions.retired_reserve.value_or(0) / 2, 2 * kSmallestTable);
  return conditions.room +
         std::max(borrowed, may_use_reserve(record, conditions) ? emergency_reserve(conditions) : 0);
}

}  // namespace

std::uint64_t HeldRoom::bytes(Position reclaimed) const {
  std::uint64_t sum = bytes_held(old_tables(), reclaimed);
  for (const auto& [table, held] : old_blocks_) sum += bytes_held(held, reclaimed);
  return sum;
}

// With nothing held, the judge has seen that the change fits beside its own old versions.
bool HeldRoom::allows(const cluster::Record& record, const Conditions& conditions, std::uint64_t used,
                      std::uint64_t more) const {
  if (conditions.held_rule == HeldRule::kIgnored || more == 0) return true;
  const std::uint64_t held = bytes(record.reclaimed);
  return held == 0 || used + held + more <= room_with_held(record, conditions, held);
}

void HeldRoom::add_old_tables(const cluster::Record& record, std::span<const BlockSizes> tables) {
  std::uint64_t more = 0;
  for (const BlockSizes& sizes : tables) {
    more += sizes.footprint() - footprint_of_counters(sizes.notes.counters) +
            bytes_held(sizes.held, record.reclaimed);
  }
  add_old_bytes(record, more);
}

void HeldRoom::add_old_bytes(const cluster::Record& record, std::uint64_t more) {
  std::vector next(old_tables().begin(), old_tables().end());
  if (!next.empty() && next.back().until == record.position) return;
  std::erase_if(next, [&](const HeldSpans& table) { return table.until <= record.reclaimed; });
  // The last entry of a full list stands for several tables, until the last of them is freed.
  if (next.size() < TableList::kMostOldTables) next.emplace_back();
  next.back().until = record.position;
  next.back().spans += static_cast<std::uint32_t>(more / kExtentUnitBytes);
  set_old_tables(next);
}

void HeldRoom::set_old_tables(std::span<const HeldSpans> held) {
  stored_.old_tables[stored_.current ^ 1].set(held);
  stored_.current ^= 1;
}

void HeldRoom::set_old_blocks(TableId table, std::span<const HeldSpans> held) {
  if (held.empty()) {
    old_blocks_.erase(table);
  } else {
    old_blocks_[table].assign(held.begin(), held.end());
  }
}

// Writers read the figure for each change, so it is stored only when there is news.
void HeldRoom::tell_writers(Position reclaimed) {
  Position last = old_tables().empty() ? Position{} : old_tables().back().until;
  for (const auto& [table, held] : old_blocks_)
    last = std::max(last, std::ranges::max(held, {}, &HeldSpans::until).until);
  if (stored_.until != last) stored_.until = last;
  if (const std::uint64_t held = bytes(reclaimed); stored_.bytes != held) stored_.bytes = held;
}

void HeldRoom::list_in(TableList& list) const {
  list.old_tables.assign(old_tables().begin(), old_tables().end());
  list.old_blocks = old_blocks_;
}

}  // namespace gracetree::classifier
