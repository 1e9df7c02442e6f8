#include "classifier/cluster/replica/held_room.hpp"

namespace gracetree::classifier {

using cluster::Position;

std::uint64_t HeldRoom::bytes(Position reclaimed) const {
  std::uint64_t sum = 0;
  for (const HeldSpans& tables : old_tables())
    sum += tables.until > reclaimed ? tables.spans * std::uint64_t{kExtentUnitBytes} + tables.block_bytes : 0;
  if (by_size_) return sum;
  for (const auto& [table, held] : old_blocks_) sum += bytes_held(held, reclaimed);
  return sum;
}

void HeldRoom::add_old_bytes(const cluster::Record& record, std::uint64_t more) {
  std::vector next(old_tables().begin(), old_tables().end());
  if (!next.empty() && next.back().until == record.position) return;
  std::erase_if(next, [&](const HeldSpans& table) { return table.until <= record.reclaimed; });
  // The last entry of a full list stands for several tables, until the last of them is freed.
  if (next.size() < TableList::kMostOldTables) next.emplace_back();
  next.back().until = record.position;
  more += next.back().block_bytes;
  next.back().spans += static_cast<std::uint32_t>(more / kExtentUnitBytes);
  next.back().block_bytes = static_cast<std::uint32_t>(more % kExtentUnitBytes);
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
  if (!by_size_) {
    for (const auto& [table, held] : old_blocks_)
      last = std::max(last, std::ranges::max(held, {}, &HeldSpans::until).until);
  }
  if (stored_.until != last) stored_.until = last;
  if (const std::uint64_t held = bytes(reclaimed); stored_.bytes != held) stored_.bytes = held;
}

void HeldRoom::list_in(TableList& list) const {
  list.old_tables.assign(old_tables().begin(), old_tables().end());
  list.old_blocks = old_blocks_;
}

}  // namespace gracetree::classifier
