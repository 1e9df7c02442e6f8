// The room that waits for frees: that of deleted and replaced tables.
//
// The live tables no longer count it, and nor does the cap. So a table may grow only as far as it fits beside
// that room. What is held follows from the log, since each record says how far frees could run. Records of
// earlier releases hold nothing, and so every replica agrees after an upgrade.
#pragma once

#include "classifier/cluster/records/record.hpp"
#include "classifier/cluster/replica/shared_state.hpp"

namespace gracetree::classifier {

// For the applier's thread.
class HeldRoom {
 public:
  // The flag is as in Commons.
  HeldRoom(StoredHeldRoom& stored, const std::atomic<bool>& by_size) : stored_(stored), by_size_(by_size) {}

  std::uint64_t bytes(cluster::Position reclaimed) const;
  // Comes before the record deletes or replaces tables of so many bytes, or takes them from an allotment.
  // Only its first call counts.
  void add_old_bytes(const cluster::Record& record, std::uint64_t more);
  // For span_rule.hpp. It follows each change of a live table's BlockSizes::held.
  void set_old_blocks(TableId table, std::span<const HeldSpans> held);
  // Brings StoredHeldRoom::bytes_now() up to date.
  void tell_writers(cluster::Position reclaimed);

  void list_in(TableList& list) const;
  void set_old_tables(std::span<const HeldSpans> held);

 private:
  std::span<const HeldSpans> old_tables() const { return stored_.old_tables[stored_.current].get(); }

  StoredHeldRoom& stored_;
  const std::atomic<bool>& by_size_;
  std::map<TableId, std::vector<HeldSpans>> old_blocks_;  // none is empty
};

}  // namespace gracetree::classifier
