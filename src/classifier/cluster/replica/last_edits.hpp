// The revision at which each rule number was last edited, for RuleEdit::if_unchanged_since.
//
// A deleted rule needs an entry as much as a live one, so no bounded memory can answer for all time. This one
// is a list of pages, each a hash table from numbers to revisions. Edits go to the newest page. Once that is
// full, a new page replaces the oldest, and the *horizon* rises to the last revision that was forgotten. For
// a revision from the horizon on, the answer is exact. journal/conditional-edits.md has the other designs.
//
// Invariants:
//  - What the pages hold follows from the log alone, and a snapshot carries it. Only the place of an entry
//    within its page is this member's own.
//  - Every call that writes may be interrupted at any point and repeated.
//  - With no page in use, the horizon is the table's revision. That is so below FeatureLevel::k0_8, and after
//    a switch, which counts as an edit of every rule.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "classifier/cluster/records/table_list.hpp"
#include "classifier/hash.hpp"
#include "gracetree/classifier/rule_file.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::classifier {

// In the table's SharedState. Only the applier's thread writes it.
struct StoredLastEdits {
  struct Page {
    Slot cells;
    std::atomic<std::uint64_t> base;  // the revision before its first
    std::atomic<std::uint64_t> last;  // its latest revision, or 0 if the page is not in use
    std::atomic<std::uint64_t> seed;  // of the hash, so that no choice of numbers makes searches long
  };

  // Of the heap. Any thread or process may ask.
  std::uint64_t blocks() const {
    return std::ranges::count_if(pages,
                                 [](const Page& page) { return static_cast<bool>(page.cells.load()); });
  }

  std::atomic<std::uint64_t> horizon;
  std::array<Page, EditedRules::kMostPages> pages;
  // Cells that belong in the newest page, in order. They are put there together, so that their misses
  // overlap.
  std::atomic<std::uint32_t> waiting_count;
  std::array<std::atomic<std::uint64_t>, 64> waiting;
};

// For the applier's thread.
class LastEdits {
 public:
  static constexpr std::uint64_t kPageBytes = 1 << 20;
  // A table's first page begins with this much, and grows fourfold whenever it needs more.
  static constexpr std::uint64_t kSmallPageBytes = 1 << 10;

  enum class Answer : std::uint8_t { kUnchanged, kChanged, kForgotten };

  LastEdits(Domain domain, StoredLastEdits& stored) : domain_(std::move(domain)), stored_(stored) {}

  // Whether a change after `since` has edited the number. `revision` is the table's.
  Answer ask(std::uint32_t number, std::uint64_t since, std::uint64_t revision);

  // The steps that note the change which gives `revision`. A table with more `rules` keeps more pages. The
  // last two throw Error if memory is short.
  bool needs_page(std::span<const RuleEdit> edits, std::uint64_t revision);
  void add_page(std::uint64_t revision, std::uint64_t rules);
  void note(std::span<const RuleEdit> edits, std::uint64_t revision);
  void forget();

  EditedRules copy();
  void restore(const EditedRules& edited);

  // The heap that the pages take. The room does not count it, so it comes from the heap's slack.
  std::uint64_t bytes() const;
  void free_pages();

 private:
  using Page = StoredLastEdits::Page;
  // A number in the high half, and in the low half how far its revision is past the page's base. 0 is free.
  using Cell = std::atomic<std::uint64_t>;
  static_assert(EditedRules::kNumbersInPage < kPageBytes / sizeof(Cell));

  // A page's cells, as this process finds them.
  struct Cells {
    std::span<Cell> all;  // a power of two
    std::uint64_t seed = 0;

    std::size_t home_of(std::uint32_t number) const { return mix(seed + number) & (all.size() - 1); }
    // The number's cell, or else the free one that it would take.
    Cell& cell_of(std::uint32_t number) const;
  };

  Cells cells_of(const Page& page) const;
  void find_newest();
  void begin_page(std::uint64_t base, std::uint64_t last);
  bool is_newest_small() const { return cells_.all.size_bytes() < kPageBytes; }
  void enlarge_newest();
  void put(std::uint64_t cell);
  // Empties StoredLastEdits::waiting.
  void settle();

  const Domain domain_;
  StoredLastEdits& stored_;

  // The newest page. It is null if none is in use, or until it has been looked for.
  Page* newest_ = nullptr;
  Cells cells_;
  std::uint32_t numbers_ = 0;
};

}  // namespace gracetree::classifier
