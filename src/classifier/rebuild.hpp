// Growth and renewal. A second index over the same rule blocks is filled a few buckets at a time, by the
// changes themselves, and takes the first one's place with one store. Lookups only ever read one complete
// index.
//
// While it is filled, every change takes the turn, and repeats in the new index what it does to buckets that
// have been copied. If a holder of the turn is killed, the new index may be wrong, and is dropped.
#pragma once

#include "classifier/layout.hpp"

namespace gracetree::classifier {

// For the holder of the turn, in a read section.
class Rebuilder {
 public:
  Rebuilder(const Table& table, Processor& processor)
      : table_(table),
        header_(TableAccess::header(table)),
        heap_(table.domain().base()),
        processor_(processor) {}

  // Does the share of the work of a change with so many edits, and sees that the table has an index with room
  // for them. Without `renew`, wear alone starts no rebuild. The table must be settled.
  Status before_change(std::uint64_t rules, std::size_t edits, bool renew);

  // Follows each store to a slot of the current index.
  void mirror(SlotPosition position, Ref before, Ref after) const {
    if (active() && Index::bucket_of(position) < header_.rebuild.cursor) [[unlikely]]
      repeat(before, after);
  }

  // Stops any rebuild. retire_spare() then frees its index.
  void cancel() const;
  void retire_spare() const;

 private:
  bool active() const {
    return (header_.closed.load(std::memory_order_relaxed) & TableHeader::kRebuilding) != 0;
  }
  TableRoot& root() const { return *header_.root_in(heap_); }
  Slot& spare() const;
  void repeat(Ref before, Ref after) const;
  Status make_root();
  Status start(std::uint64_t rules);
  Status advance(std::uint64_t edits);
  void finish(const Index& next);

  const Table& table_;
  TableHeader& header_;
  std::byte* const heap_;
  Processor& processor_;
};

}  // namespace gracetree::classifier
