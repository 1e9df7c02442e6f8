// The changes that need the writer lock. view.hpp says how readers see them whole.
#pragma once

#include <map>

#include "classifier/details/details.hpp"
#include "classifier/forest/scout.hpp"
#include "classifier/index/rebuild.hpp"
#include "classifier/index/search.hpp"
#include "classifier/write/exchange.hpp"
#include "classifier/write/lanes.hpp"
#include "classifier/write/stamp.hpp"
#include "host/write/series.hpp"

namespace gracetree::classifier {

// For TableAccess::sole_writer(), in place of kMaxEditsInChange.
inline constexpr std::size_t kMaxEditsOfSoleWriter = 200'000;

inline Result result_of(Status status) {
  return {.outcome = status == Status::ok ? Outcome::kDone : Outcome::kRefused, .status = status};
}

// The version that a replacement or an insertion publishes over `before`.
inline Rule next_version(const Edit& edit, const Rule& before) {
  Rule rule = edit.result(before.version);
  if (edit.target == Target::kNumber && edit.replaces()) rule.key = before.key;
  return rule;
}

// Finds the rule that an edit names, among the versions that `wanted` accepts.
template <typename Wanted, typename Fetch = NoFetch>
Outcome find_target(const Index& index, const Edit& edit, Wanted wanted, IndexEntry& found,
                    Fetch fetch = {}) {
  if (!index) return Outcome::kAbsent;
  const bool only_by_key = edit.target == Target::kKey || edit.operation == Operation::kInsert;
  if (only_by_key || edit.target == Target::kKeyOrNumber) {
    found = locate(index, edit.key.canonical(), wanted, fetch).value_or(IndexEntry{});
    if (found.held || only_by_key) return found.held ? Outcome::kDone : Outcome::kAbsent;
  }
  Outcome outcome = Outcome::kAbsent;
  for_each_numbered(
      index, edit.key.number,
      [&](const IndexEntry& entry) {
        if (!wanted(index.stored(entry.held))) return false;
        if (outcome == Outcome::kDone && entry.position != found.position) outcome = Outcome::kAmbiguous;
        if (outcome == Outcome::kAbsent) outcome = Outcome::kDone;
        found = entry;
        return outcome == Outcome::kAmbiguous;
      },
      fetch);
  return outcome;
}

// As Writer::prefetch(), for up to kMostPrefetched edits. Gives the blocks that most likely have their
// numbers.
std::span<Ref> prefetch_edits(const Index& index, Processor& processor, std::span<const Edit> edits,
                              std::span<Ref, kMostPrefetched> blocks);

// Lasts while the writer lock is held, in a read section. Status::conflict says that nothing was changed, and
// to try again.
class Editor {
 public:
  Editor(const Table& table, const WriterLock& lock, Processor& processor)
      : table_(table),
        header_(TableAccess::header(table)),
        lock_(lock),
        workspace_(lock.workspace()),
        journal_(workspace_.journal),
        processor_(processor),
        rebuilder_(table, lock, processor) {}

  ~Editor();
  Editor(const Editor&) = delete;
  Editor& operator=(const Editor&) = delete;

  // Until this gives Status::ok, the other calls must not be made.
  Status settle(std::chrono::nanoseconds patience);

  // With `expected`, gives Status::conflict unless the one edit's rule lies there.
  Result change(std::span<const Edit> edits, const Terms& terms, bool keep_old = false, Ref expected = {});
  Result switch_to(Draft& root, const Totals& contents, const Terms& terms);
  // Leaves no root and no totals, as in a new table. It needs a firm lock, and is repeated if it is
  // interrupted.
  Status clear(const Disposal& disposal);
  // See exchange.hpp.
  Status lend(HeldRules& rules);
  void adopt(const HeldRules& rules);

  // Puts a copy of the version in its place, in a draft of its size. The caller has found it under this lock.
  Status relocate(const IndexEntry& entry, Draft& draft, const Disposal& disposal);

  // For a run of changes of one edit each, under one firm lock. It ends at the first refusal.
  bool begin_run();
  bool is_settled() const { return journal_.kind.load(std::memory_order_relaxed) == Journal::Kind::kNone; }
  // Comes before each of the next three. False if the run is over, or there is no room for a new match.
  bool continue_run(bool for_new_match, std::uint64_t gate) {
    if (!is_settled()) return false;
    epoch_ = header_.load_phase().epoch();
    staging_ = header_.wants_staging(epoch_);
    return !(for_new_match || staging_ || lock_.has(Workspace::kRebuilding)) || prepare_index(gate);
  }
  // Replaces the only rule with a number by a StoredRule::copy_to() of it. Only the match of a rule without
  // details may differ, and no rule may have the new key.
  Status replace(const IndexEntry& entry, Draft& draft, const Stamp& stamp);
  // Inserts a valid and canonical rule without details, whose key no rule has.
  Status insert(const Rule& rule, std::uint32_t bytes, const Stamp& stamp);
  Status erase(const IndexEntry& entry, const Stamp& stamp);
  const Index& index() const { return index_; }
  Structure structure() const { return header_.root_in(index_.heap)->structure; }
  // The run's next change of a match follows the ways that the caller gives the scout.
  Scout& new_scout();
  host::Series& series() { return series_; }
  // After the run's last change.
  const Totals& totals() const { return after_; }

 private:
  // editor.cpp
  bool conclude(bool commit);
  Status conclude_in_run(Status staged);
  bool open(const Terms& terms);
  void open_in_run(const Stamp& stamp);
  void prefetch_together(std::span<const Edit> edits);
  void prefetch_number(const Edit& edit);
  void prefetch_slots(const Edit& edit);
  Result make(const Edit& edit, bool may_swap, Ref expected);
  Status replace_in_place(const IndexEntry& entry, const Rule& rule, std::uint32_t bytes,
                          const PackedDetails* details);
  Status put_in_place(const IndexEntry& entry, Draft& draft);
  Status link(const Rule& rule, std::uint32_t bytes, const PackedDetails* details);
  Status link(Draft& draft);
  Status replace_staged(const IndexEntry& entry, Draft& draft, bool same_match);
  bool prepare_index(std::uint64_t gate);
  bool in_series(const Change& how) const { return lock_.has(Workspace::kFirm) && host::Series::takes(how); }
  Status mark_dead(const IndexEntry& entry);
  Status end_version(const IndexEntry& entry);
  Result mark_postponed(Result result);
  bool begin();
  bool touch(SlotPosition position, Ref block);
  Status swap(Slot& slot, Ref before, Draft& draft);
  void write_totals();
  Status unlink_dead();
  void prefetch_unlinks(std::uint32_t first, std::uint32_t end);
  Status unlink_listed();
  Status unlink(const Journal::Touch& touch);
  Status vacate(const Journal::Touch& touch);
  bool add_to_unlink_log(Ref block) const;
  // recovery.cpp
  Status clear_lanes(std::chrono::nanoseconds patience);
  Status outrun(const IndexEntry& entry, std::uint64_t gate);
  Status decide_swap();
  bool abandon();
  bool undo(const Journal::Touch& touch);
  void plug(Slot& slot);
  bool leap() const;
  // overflow.cpp
  void empty_journal();
  bool refill_journal();
  std::vector<Journal::Touch> take_overflow();

  const Table& table_;
  TableHeader& header_;
  const WriterLock& lock_;
  Workspace& workspace_;
  Journal& journal_;
  Processor& processor_;
  Rebuilder rebuilder_;
  host::Series series_{processor_};
  Scout scout_;
  bool in_run_ = false;

  // Of the change in hand.
  Index index_;
  Epoch epoch_ = 0;       // the table's before it
  bool staging_ = false;  // whether continue_run() found that lookups want no replacement in place
  Totals before_, after_;
  Change how_;
  std::vector<Journal::Touch> overflow_;
  bool has_vacated_ = false;  // the journal lists slots that this editor has emptied in good order
  std::optional<std::map<const StoredRule*, IndexEntry>> postponed_;  // see end_version()
};

}  // namespace gracetree::classifier
