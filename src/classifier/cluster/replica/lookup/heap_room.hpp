// Finds room in a host's heap for the next table, or for a change that did not fit.
#pragma once

#include <mutex>

#include "classifier/cluster/replica/rule_store.hpp"
#include "classifier/cluster/replica/shared_state.hpp"

namespace gracetree::classifier {

// Compiled forms are no part of the room, so those of all tables give way to the needs of any.
void drop_compiled_forms(const Table& any);

class HeapRoom {
 public:
  // Whoever holds `edit_mutex` may edit the table.
  HeapRoom(const Table& table, SharedState& shared, std::mutex& edit_mutex)
      : table_(table), shared_(shared), edit_mutex_(edit_mutex) {}

  // Whether a table of `next` bytes surely fits beside the live table and the last one, which may not be
  // freed yet. The figures miss the spans that rules were spread over before counting began.
  bool surely_fits(std::uint64_t next) const;
  // Gives the last table and the compiled form time to be freed. If a reader holds them for longer, the build
  // finds out.
  void await(std::uint64_t next, const LoadContext& load);
  // On the staging thread. Throws Error if earlier tables keep the room.
  void make_for_load(std::uint64_t next, const LoadContext& load);
  // Frees what a failed try has left. The applier's own frees may be queued behind the record itself, so
  // another processor does it.
  void settle();

  // Before the live table is retired under this gate.
  void note_switch(std::uint64_t gate);
  void note_short_load() { build_was_short_ = true; }
  void set_snapshot_was_short(bool was_short) { restore_was_short_ = was_short; }

 private:
  // Of the regions and the other tables.
  std::uint64_t bytes_beside() const;
  std::uint64_t bytes_of_old_tables() const;
  // By the log's figures, and in every member's heap.
  bool has_room(std::uint64_t more) const;
  // Old tables are outside the cap, and must not take the bytes that are set aside for the changes that will
  // be accepted while frees are held. The log does not know of them, so the load is refused here.
  void await_old_tables(std::uint64_t next, const LoadContext& load);
  // Whether frees may be behind a gate that only the applier opens, while the applier waits for the build.
  bool keeps_gate_shut(const LoadContext& load) const;
  // A build may also have failed for want of a run of spans, which the figures do not show.
  void tidy_for(std::uint64_t next, const LoadContext& load);

  const Table& table_;
  SharedState& shared_;
  std::mutex& edit_mutex_;
  OldTables& old_tables_ = SharedState::of(table_.domain()).old_tables;
  const StoredHeldRoom& held_room_ = SharedState::of(table_.domain()).held_room;
  std::atomic<std::uint64_t> retiring_bytes_ = 0;  // the footprint of the table before this one
  std::atomic<bool> build_was_short_ = false;
  std::atomic<bool> restore_was_short_ = false;
};

}  // namespace gracetree::classifier
