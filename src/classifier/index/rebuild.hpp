// Growth and renewal. A second index over the same rule blocks is filled a few buckets at a time, by the
// changes themselves, and takes the first one's place with one store. Lookups only ever read one complete
// index.
//
// While it is filled, every change takes the lock, and repeats in the new index what it does to buckets that
// have been copied. If a holder of the writer lock is killed or loses it, the new index may be wrong, and is
// dropped.
#pragma once

#include "classifier/index/search.hpp"
#include "classifier/write/writer_lock.hpp"

namespace gracetree::classifier {

// For a block that no other host knows of. Where frees wait for a gate they may fill the cap, and only a free
// that has a gate is then accepted. So it gets the gate that is already open.
inline Change local_retirement(const Domain& domain) { return {.disposal = {.gate = domain.gate()}}; }

// For the holder of the writer lock, in a read section. Status::conflict says to take the lock anew and try
// again.
class Rebuilder {
 public:
  Rebuilder(const Table& table, const WriterLock& lock, Processor& processor)
      : table_(table),
        header_(TableAccess::header(table)),
        heap_(table.domain().base()),
        lock_(lock),
        state_(lock.workspace().rebuild),
        processor_(processor) {}

  // Does the share of the work of a change with so many edits, and sees that the table has an index with room
  // for them. Without `renew`, wear alone starts no rebuild. `gate` is the change's. The table must be
  // settled.
  Status before_change(std::uint64_t rules, std::size_t edits, bool renew, std::uint64_t gate);

  // Follows each store to a slot of the current index.
  void mirror(SlotPosition position, Ref before, Ref after) const {
    if (active() && Index::bucket_of(position) < state_.cursor) [[unlikely]]
      repeat(before, after);
  }

  // Follows the erasure of what a slot of the current index held, and counts the traces that are left.
  void release(const Index& index, const IndexEntry& entry) const;

  // Begins a rebuild for so many rules unless one is active, and does the share of so many edits.
  Status renew(std::uint64_t rules, std::uint64_t edits);
  bool active() const { return lock_.has(Workspace::kRebuilding); }

  // For a table that has none.
  Status make_root();

  // Stops any rebuild, also one that an earlier holder is about to finish. retire_spare() then frees its
  // index, and returns false if that is refused.
  void cancel() const;
  bool retire_spare() const;

 private:
  TableRoot& root() const { return *header_.root_in(heap_); }
  Slot& spare() const;
  void repeat(Ref before, Ref after) const;
  void count_wasted_searches(const Index& index);
  bool is_worn(const Index& index, std::uint64_t rules) const;
  bool is_backed() const;
  Status start(std::uint64_t rules);
  Status advance(std::uint64_t edits);
  Status finish(const Index& next);

  const Table& table_;
  TableHeader& header_;
  std::byte* const heap_;
  const WriterLock& lock_;
  Workspace::Rebuild& state_;
  Processor& processor_;
  std::uint64_t gate_ = 0;
};

}  // namespace gracetree::classifier
