#include "classifier/forest/follower.hpp"

#include "classifier/forest/tree_editor.hpp"

namespace gracetree::classifier {
namespace {

Identity identity_in(const Forest& forest, const Index& index) {
  return forest.index_id == index.id() ? Identity::kWithPosition : Identity::kWithoutPosition;
}

// False if the forest has no room or is overworked, or the process has no memory.
bool insert_rule(Forest& forest, const Index& index, SlotPosition position) noexcept try {
  bool fits = true;
  forest.credit_rule();
  forest.take_in(index, {position, index.held_at(position)}, [&](const auto& entry) {
    fits = fits && insert_entry(forest, entry, identity_in(forest, index));
  });
  forest.insertions.store(forest.insertions.load(host::kRelaxed) + 1, host::kRelaxed);
  return fits;
} catch (const std::bad_alloc&) {
  return false;
}

// Without positions, one lane may serve two rules whose entries are alike.
template <std::size_t kWords>
bool may_have_twin(Forest& forest, const Index& index, const Entry<kWords>& entry) {
  if (forest.is_overworked()) return true;
  bool found = false;
  const bool searched = forest.for_each_scored(index, entry.score, [&](Ref held) {
    forest.for_each_entry_of(index, {entry.position, held},
                             [&]<std::size_t kOther>(const Entry<kOther>& other) {
                               forest.charge(1);
                               if constexpr (kOther == kWords) found = found || other == entry;
                             });
  });
  return found || !searched;
}

void erase_rule(Forest& forest, const Index& index, const IndexEntry& indexed) {
  const Identity identity = identity_in(forest, index);
  forest.credit_rule();
  forest.for_each_entry_of(index, indexed, [&](const auto& entry) {
    if (identity == Identity::kWithPosition || !may_have_twin(forest, index, entry))
      erase_entry(forest, entry, identity);
  });
}

}  // namespace

void Follower::add(SlotPosition position) const {
  const std::uint64_t record = LinkLog::of(*first_seen_, heap_).append({position, LinkLog::Event::kLinked});
  if (catch_up()) return;
  // A forest with another log was planned from an index that had the link.
  if (Forest* const now = forest(); now != nullptr && now->log == first_seen_->log)
    host::raise(now->missing, record + 1);
  catch_up();  // the lock's holder may have left before it could see the mark
}

void Follower::remove(const WriterLock& lock, const Index& index, const IndexEntry& indexed) const {
  const std::uint64_t record =
      LinkLog::of(*first_seen_, heap_).append({indexed.position, LinkLog::Event::kErased});
  if (const Held forest_lock = try_lock()) {
    Forest* const now = forest();
    // Once the writer lock is lost, the same entries may be those of a successor's rule.
    if (now != nullptr && now->log == first_seen_->log && lock.kept()) {
      if (now->applied == record && now->serves(index) && !now->is_lost()) {
        erase_rule(*now, index, indexed);
        now->applied.store(record + 1, host::kRelease);
      }
    }
  }
  if (lags(forest())) catch_up();
}

void Follower::after_change(const Totals& totals) const {
  TableHeader::Tail& tail = TableAccess::header(table_).tail();
  const Index index = root_ != nullptr ? root_->index_in(heap_) : Index{};
  if (!index || tail.wants_compiling) return;
  const bool wants_plan = first_seen_ != nullptr ? first_seen_->is_worn(index, totals.rules)
                                                 : gains_from_forest(index, totals.rules);
  if (wants_plan || tail.huge_pages.are_due(totals.bytes)) tail.wants_compiling = true;
}

void Follower::before_new_index() const {
  if (first_seen_ == nullptr) return;
  catch_up();
  LinkLog::of(*first_seen_, heap_).note_new_index();
}

void Follower::after_interruption() const {
  if (first_seen_ != nullptr) first_seen_->has_strays = true;
}

bool Follower::lags(const Forest* forest) const {
  return forest != nullptr && !forest->is_lost() &&
         (!forest->is_current() || forest->applied != LinkLog::of(*forest, heap_).count());
}

bool Follower::catch_up() const {
  while (lags(forest())) {
    const Held lock = try_lock();
    if (!lock) return false;
    Forest* const now = forest();
    if (!lags(now)) continue;
    apply_log(*now, LinkLog::of(*now, heap_).count());
    const std::uint64_t missing = now->missing.load();
    if (missing != 0 && missing <= now->applied) host::swap_if(now->missing, missing, 0);
  }
  return true;
}

void Follower::apply_log(Forest& forest, std::uint64_t end) const {
  const LinkLog& log = LinkLog::of(forest, heap_);
  const Index index = root_->index_in(heap_);
  for (std::uint64_t next = forest.applied; next < end; forest.applied.store(++next, host::kRelease)) {
    const std::optional<LinkLog::Record> record = log.at(next);
    if (record && record->event == LinkLog::Event::kErased) {
      forest.has_strays = true;
    } else if (!record || !log.is_of_current_index(next) || !forest.serves(index) ||
               !insert_rule(forest, index, record->position)) {
      forest.missing = Forest::kLost;
      return;
    }
  }
}

}  // namespace gracetree::classifier
