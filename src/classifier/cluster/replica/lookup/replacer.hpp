// The short way for the main job: a run of single edits by the table's only writer.
//
// It keeps the lock for the whole run. A rule that is alone with its number needs no more judging, since its
// replacement keeps the size. So replacements are prepared in stages, each of which overlaps the cache misses
// of many: find their slots, fetch their rules, and allocate and clear their new blocks. Each then takes
// effect by itself, in the log's order. See journal/applying-replacements.md.
#pragma once

#include "classifier/cluster/replica/rule_store.hpp"
#include "classifier/write/editor.hpp"

namespace gracetree::classifier {

// A replacer lasts within one read section, and while it does nothing else may change the table.
class Replacer {
 public:
  Replacer(const Table& table, Processor& processor)
      : table_(table), lock_(table, processor, Grip::kFirm, {}, 0) {
    if (lock_) editor_.emplace(table, lock_, processor);
    ready_ = lock_ && editor_->begin_run();
  }

  // Prepares for up to kMostPrefetched edits, in place of any earlier ones.
  void prepare(std::span<const RuleEdit> edits);

  // Calls `announce(before, after)` and makes an edit that keeps_block(). False if it must go the long way.
  template <typename Announce>
  bool replace(const Conditions& conditions, const RuleEdit& edit, const Stamp& stamp, Status& status,
               Announce announce);
  // Makes a judged insertion or erasure that has no details. Nothing if it must go the long way.
  std::optional<Status> insert_or_erase(const Edit& edit, const Terms& terms);
  // Makes any edit that has been judged. Nothing if the table must be settled first.
  std::optional<Result> make(const Edit& edit, const Terms& terms);

  // False if the table has no index, or must be settled first. Otherwise all its versions are visible.
  bool is_running() const { return ready_ && editor_->is_settled(); }
  // These two are for a run that goes on.
  const Totals& totals() const { return editor_->totals(); }
  const Rule* find(const RuleKey& key) const;

 private:
  // The rest of the processor's drafts are for the index and the forest.
  static constexpr std::size_t kDraftsTogether = kMaxDrafts / 2;
  static constexpr std::size_t kFetchedAgain = 4;  // edits ahead

  // Sets the entry of the only rule with the number, and gives a draft of its size, if there is one.
  Draft* find_prepared(std::uint32_t number, IndexEntry& entry);
  Draft* find_and_allocate(std::uint32_t number, IndexEntry& entry);
  std::optional<IndexEntry> entry_of(const RuleKey& key) const;
  void allocate_from(std::size_t first);
  void forget();

  const Table& table_;
  WriterLock lock_;
  std::optional<Editor> editor_;
  bool ready_ = false;

  // The prepared edits, in order. Where an edit has a size, no rule with its number lay anywhere but at its
  // position. Replacements may have moved that rule since, but they add none.
  std::array<std::uint32_t, kMostPrefetched> numbers_;
  std::array<SlotPosition, kMostPrefetched> positions_;
  std::array<std::uint32_t, kMostPrefetched> bytes_;  // or 0
  std::size_t prepared_ = 0;
  std::size_t next_ = 0;
  std::size_t allocated_ = 0;  // The drafts are for the replacements from `first_drafted_` up to this one.
  std::size_t first_drafted_ = 0;
  std::array<Draft, kDraftsTogether> drafts_;
  Draft single_;
};

inline Draft* Replacer::find_prepared(std::uint32_t number, IndexEntry& entry) {
  while (next_ < prepared_ && numbers_[next_] != number) ++next_;
  if (next_ == prepared_) return nullptr;
  const std::size_t own = next_++;
  if (own >= allocated_) allocate_from(own);
  const Index& index = editor_->index();
  // The first cache has lost some of what prepare() fetched.
  if (own + kFetchedAgain < prepared_) {
    prefetch_to_write(&index.slot(positions_[own + kFetchedAgain]));
    prefetch_to_write(index.heap + index.slot(positions_[own + kFetchedAgain - 1]).load().offset());
  }
  entry = {positions_[own], index.held_at(positions_[own])};
  Draft& draft = drafts_[own - first_drafted_];
  return draft && is_block(entry.held) && index.rule(entry.held)->key.number == number ? &draft : nullptr;
}

template <typename Announce>
bool Replacer::replace(const Conditions& conditions, const RuleEdit& edit, const Stamp& stamp, Status& status,
                       Announce announce) {
  if (!ready_ || !editor_->continue_run(edit.match.has_value(), stamp.gate)) return false;
  IndexEntry entry;
  Draft* draft = find_prepared(edit.number, entry);
  const bool is_prepared = draft != nullptr;
  if (!is_prepared && (draft = find_and_allocate(edit.number, entry)) == nullptr) return false;
  const StoredRule& before = editor_->index().stored(entry.held);
  if (!conditions.allows(is_prepared ? bytes_[next_ - 1] : table_.bytes_of(before.rule)) ||
      (edit.match && before.details() != nullptr)) {
    *draft = {};
    return false;
  }
  StoredRule& after = before.copy_to(draft->data());
  replace_fields(after.rule, edit);
  announce(before.rule, after.rule);
  status = editor_->replace(entry, *draft, stamp);
  return true;
}

}  // namespace gracetree::classifier
