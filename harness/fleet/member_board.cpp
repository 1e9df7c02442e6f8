#include "harness/fleet/member_board.hpp"

namespace gracetree::fleet {

void FreeTimes::add(std::uint64_t through, workload::Time time) {
  if (through <= latest()) return;
  Entry& entry = entries_[count_ % kEntries];
  entry.through = through;
  entry.time = time;
  ++count_;
}

std::uint64_t FreeTimes::latest() const {
  const std::uint64_t count = count_;
  return count == 0 ? 0 : entries_[(count - 1) % kEntries].through.load();
}

std::optional<workload::Time> FreeTimes::find(std::uint64_t position, std::uint64_t& cursor) const {
  // A reader that was lapped gets a later time than the true one, never an earlier.
  const std::uint64_t count = count_;
  if (count - cursor > kEntries / 2) cursor = count - kEntries / 2;
  for (; cursor < count; ++cursor) {
    const Entry& entry = entries_[cursor % kEntries];
    if (entry.through >= position) return entry.time;
  }
  return std::nullopt;
}

}  // namespace gracetree::fleet
