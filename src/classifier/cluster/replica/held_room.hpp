// The room that waits for frees: the spans of deleted and replaced tables, and of sizes that have lost rules.
//
// The live tables no longer count those, and the cap counts only blocks. So a change may take more spans only
// if they fit beside the held ones. What is held follows from the log, since each record says how far frees
// could run. Records of earlier releases hold nothing, and so every replica agrees after an upgrade.
#pragma once

#include "classifier/cluster/records/record.hpp"
#include "classifier/cluster/replica/shared_state.hpp"

namespace gracetree::classifier {

// For the applier's thread.
class HeldRoom {
 public:
  explicit HeldRoom(StoredHeldRoom& stored) : stored_(stored) {}

  // Whether the record may take `more` bytes, beside live tables of `used`.
  bool allows(const cluster::Record& record, const Conditions& conditions, std::uint64_t used,
              std::uint64_t more) const;

  // Comes before the record deletes or replaces tables of these sizes. Only its first call counts.
  void add_old_tables(const cluster::Record& record, std::span<const BlockSizes> tables);
  // The same for room that placed tables give back.
  void add_old_bytes(const cluster::Record& record, std::uint64_t more);
  // Follows each change of a live table's BlockSizes::held.
  void set_old_blocks(TableId table, std::span<const HeldSpans> held);
  std::uint64_t bytes(cluster::Position reclaimed) const;
  // Brings StoredHeldRoom::bytes_now() up to date.
  void tell_writers(cluster::Position reclaimed);

  void list_in(TableList& list) const;
  void set_old_tables(std::span<const HeldSpans> held);

 private:
  std::span<const HeldSpans> old_tables() const { return stored_.old_tables[stored_.current].get(); }

  StoredHeldRoom& stored_;
  std::map<TableId, std::vector<HeldSpans>> old_blocks_;  // none is empty
};

}  // namespace gracetree::classifier
