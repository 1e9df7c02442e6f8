// How a table's forest follows its changes.
//
// A writer that has lost the writer lock may run on, so the forest has a lock of its own, for which no writer
// waits. A writer logs each slot that it has filled, and then loads the forest. If it gets the forest's lock,
// it applies the log. Otherwise it marks the forest as missing the record, and lookups use the index until
// the lock's holder, or after a death the next writer, has caught up. Either way that is done before the
// change is committed.
//
// The compiler swaps in a forest that is marked as missing records, and only then reads the log's count.
// Those steps and the writer's are sequentially consistent, so one of the two sees the other's.
//
// A version's entries are erased after the version has entered the ring of view.hpp, where lookups of earlier
// epochs find it. An erasure that cannot be made at once is left out, and the forest is planned again.
#pragma once

#include "classifier/forest/link_log.hpp"
#include "classifier/index/search.hpp"
#include "classifier/write/writer_lock.hpp"

namespace gracetree::classifier {

// The caller is in a read section. For a table with no forest, each call is two loads.
class Follower {
 public:
  Follower(const Table& table, const Processor& processor)
      : table_(table),
        processor_(processor),
        heap_(table.domain().base()),
        root_(TableAccess::header(table).root_in(heap_)),
        first_seen_(forest()) {}

  // Null if the table had none when this follower was made.
  const Forest* first_seen() const { return first_seen_; }

  void linked(SlotPosition position) const {
    if (first_seen_ != nullptr) add(position);
  }
  // `indexed` is of `index`, and says what the slot held.
  void erased(const WriterLock& lock, const Index& index, const IndexEntry& indexed) const {
    if (first_seen_ != nullptr) remove(lock, index, indexed);
  }
  // Sets Tail::wants_compiling if it is time.
  void after_change(const Totals& totals) const;
  void before_new_index() const;
  // After a writer was killed or passed, perhaps between a slot's erasure and its entries'.
  void after_interruption() const;

  bool is_being_compiled() const {
    return first_seen_ != nullptr && LinkLog::of(*first_seen_, heap_).is_being_read();
  }
  bool has_trees() const { return first_seen_ != nullptr && !first_seen_->is_lost(); }

  // Applies the log. False if another thread has the lock.
  bool catch_up() const;

 private:
  Forest* forest() const {
    return root_ != nullptr ? table_.domain().get<Forest>(root_->forest.load()) : nullptr;
  }
  Held try_lock() const { return {TableAccess::locks(table_).forest, processor_}; }
  void add(SlotPosition position) const;
  void remove(const WriterLock& lock, const Index& index, const IndexEntry& indexed) const;
  void apply_log(Forest& forest, std::uint64_t end) const;
  bool lags(const Forest* forest) const;

  const Table& table_;
  const Processor& processor_;
  std::byte* const heap_;
  TableRoot* const root_;
  Forest* const first_seen_;
};

}  // namespace gracetree::classifier
