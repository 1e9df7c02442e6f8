// The changes that need the turn. view.hpp says how readers see them whole.
#pragma once

#include <map>

#include "classifier/details/details.hpp"
#include "classifier/index/rebuild.hpp"
#include "classifier/index/search.hpp"
#include "classifier/write/lanes.hpp"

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
Outcome find_target(const Index& index, const Edit& edit, Wanted wanted, Place& found, Fetch fetch = {}) {
  if (!index) return Outcome::kAbsent;
  if (edit.target == Target::kKey || edit.operation == Operation::kInsert) {
    found = locate(index, edit.key.canonical(), wanted, fetch).value_or(Place{});
    return found.held ? Outcome::kDone : Outcome::kAbsent;
  }
  Outcome outcome = Outcome::kAbsent;
  for_each_numbered(
      index, edit.key.number,
      [&](const Place& place) {
        if (!wanted(index.stored(place.held))) return false;
        if (outcome == Outcome::kDone && place.position != found.position) outcome = Outcome::kAmbiguous;
        if (outcome == Outcome::kAbsent) outcome = Outcome::kDone;
        found = place;
        return outcome == Outcome::kAmbiguous;
      },
      fetch);
  return outcome;
}

// As Writer::prefetch().
void prefetch_edits(const Index& index, Processor& processor, std::span<const Edit> edits);

// Lasts for one turn, in a read section. Status::conflict says that nothing was changed, and to try again.
class Editor {
 public:
  Editor(const Table& table, const Turn& turn, Processor& processor)
      : table_(table),
        header_(TableAccess::header(table)),
        turn_(turn),
        desk_(turn.desk()),
        journal_(desk_.journal),
        processor_(processor),
        rebuilder_(table, turn, processor) {}

  ~Editor();
  Editor(const Editor&) = delete;
  Editor& operator=(const Editor&) = delete;

  // Until this gives Status::ok, the other calls must not be made.
  Status settle(std::chrono::nanoseconds patience);

  // With `expected`, gives Status::conflict unless the one edit's rule lies there.
  Result change(std::span<const Edit> edits, const Terms& terms, bool keep_old = false, Ref expected = {});
  Result switch_to(Draft& root, const Totals& contents, const Terms& terms);
  // Leaves no root and no totals, as in a new table. It needs a firm turn, and is repeated if it is
  // interrupted.
  Status clear(const Disposal& disposal);

  // Puts a copy of the version in its place, in a draft of its size. The caller has found it in this turn.
  Status relocate(const Place& place, Draft& draft, const Disposal& disposal);

  // For a run of changes in one firm turn, each of which replaces the only rule with a number by one of the
  // same size, with the same details. The run calls nothing else, and ends at the first refusal.
  bool begin_run();
  // Null if no rule has the number, or several do, or there is no room for a new match.
  const Rule* find_only(std::uint32_t number, bool for_new_match, const Terms& terms, Place& place);
  Status replace(const Place& place, const Rule& next, bool same_match, const Terms& terms);
  std::uint64_t revision() const { return after_.revision; }

 private:
  // editor.cpp
  bool conclude(bool commit);
  bool open(const Terms& terms);
  Result make(const Edit& edit, bool may_swap, Ref expected);
  Status replace_in_place(const Place& place, const Rule& rule, std::uint32_t bytes,
                          const PackedDetails* details);
  Status link(const Rule& rule, std::uint32_t bytes, const PackedDetails* details);
  Status mark_dead(const Place& place);
  Status end_version(const Place& place);
  Result mark_postponed(Result result);
  bool begin();
  bool touch(SlotPosition position, Ref block);
  Status swap(Slot& slot, Ref before, Draft& draft);
  void write_totals();
  Status unlink_dead();
  Status unlink_listed();
  Status unlink(const Journal::Touch& touch);
  Status vacate(const Journal::Touch& touch);
  bool add_to_trail(Ref block) const;
  // recovery.cpp
  Status clear_lanes(std::chrono::nanoseconds patience);
  Status outrun(const Place& place);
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
  const Turn& turn_;
  Desk& desk_;
  Journal& journal_;
  Processor& processor_;
  Rebuilder rebuilder_;
  bool in_run_ = false;

  // Of the change in hand.
  Index index_;
  Epoch epoch_ = 0;       // the table's before it
  bool staging_ = false;  // whether find_only() found that lookups want no replacement in place
  Totals before_, after_;
  Change how_;
  std::vector<Journal::Touch> overflow_;
  bool has_vacated_ = false;  // the journal lists slots that this editor has emptied in good order
  std::optional<std::map<const StoredRule*, Place>> postponed_;  // see end_version()
};

}  // namespace gracetree::classifier
