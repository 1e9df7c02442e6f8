// Changing a table while readers classify. Any number of writers may run, in any processes.
//
// A change is all or nothing, wherever its writer is killed or paused. Single replacements that keep their
// rule's match run side by side, and other changes take turns. Other writers take the turn from a killed
// writer at once, and from a paused one after 0.2 ms. They wait 26 ms instead if it is rebuilding a large
// index, or has lost its turn twice in a row. The exception is a writer that is paused with Change::keep_old,
// whose readers the domain may not know: after 10 s behind that one, or 200 ms in a read section, a change
// gives Status::timed_out.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "gracetree/classifier/compiler.hpp"
#include "gracetree/classifier/table.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {

class TableBuilder;
enum class Grip : std::uint8_t;

inline constexpr std::size_t kMaxEditsInChange = 8192;

enum class Outcome : std::uint8_t {
  kDone,
  kExists,         // a new key is in the table already
  kAbsent,         // the rule to replace or erase is not
  kTableFull,      // the table holds Table::kMaxCapacity rules
  kRefused,        // see Result::status
  kAmbiguous,      // several rules have the number that names the rule
  kOtherRevision,  // the table is not at Terms::if_revision
};

// Unless the outcome is kDone, nothing has changed.
struct Result {
  Outcome outcome = Outcome::kDone;
  Status status = Status::ok;
  Rule before;    // the version that the last edit unlinked; its number is 0 for an insertion
  Rule after;     // the version that it published; its number is 0 for an erasure
  Ref old_block;  // where `before` lies
  // These two are set by the calls that take Terms.
  std::uint32_t edit = 0;      // the place in the change of the edit that failed
  std::uint64_t revision = 0;  // the table's, after the change or at its refusal

  explicit operator bool() const { return outcome == Outcome::kDone; }
};

// The outcome, as a phrase for a message.
std::string_view describe(const Result& result);

// The conditions of a change, and what goes with it.
struct Terms {
  Disposal disposal = {};  // of all that the change unlinks
  std::optional<std::uint64_t> if_revision = {};
  std::optional<std::uint64_t> revision = {};  // the table's afterwards, in place of the next
  std::optional<std::uint64_t> mark = {};      // stored with the change, as Totals::mark
};

// A new version that is built but not yet published.
class Replacement {
 public:
  // What Writer::commit() will do, or why there is nothing to commit.
  const Result& plan() const { return plan_; }

 private:
  friend class Writer;
  Edit edit() const;
  Result plan_;
  std::uint32_t bytes_ = 0;
  std::uint32_t position_ = 0;
  std::uint64_t phase_ = 0;
  Slot* slot_ = nullptr;  // null if the match changes
  Draft draft_;
  Details details_;  // as the edit gave them
};

// One thread's means of editing a table. It must not outlive the table handle or the processor.
// For a large table it keeps a Compiler, and so may start a thread.
class Writer {
 public:
  // The choice makes no difference: with either, the totals are exact wherever the writer is killed.
  enum class Company : std::uint8_t { kShared, kOnlyInserter };

  // The processor is the calling thread's, in the table's domain. Throws Error for a table that `gracetree
  // agent` keeps, which only a RuleClient may change.
  Writer(const Table& table, Processor& processor, Company company = Company::kShared);
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;
  ~Writer();

  // Makes one edit. The old version is retired as `how.disposal` says. With `how.keep_old`, Result::old_block
  // is the caller's to free, and the index is rebuilt only to grow.
  Result apply(const Edit& edit, const Change& how = {});
  // Makes up to kMaxEditsInChange edits as one change. Each edit sees those before it.
  Result apply(std::span<const Edit> edits, const Terms& terms = {});
  // Makes the builder's rules the table's, as one change, and retires all the old rules together. It first
  // calls TableBuilder::finish(), and after that takes constant time. If it fails, it may be called again.
  Result switch_to(TableBuilder& builder, const Terms& terms = {});

  // A replacement in two steps, for callers that log it first or that protect readers by other means. The
  // caller stays in one read section for both. After Status::conflict, prepare again.
  Replacement prepare(const Edit& edit);
  Status commit(Replacement& replacement, const Change& how = {});

  // Finishes or undoes the change of a writer that was killed, and retires what a change could not for the
  // cap on retired bytes. Every change does this first.
  Status settle();

  // Brings what these edits will touch into the cache, so that their misses overlap. It pays most for about
  // kEditsPrefetched at a time. The caller is in a read section.
  static constexpr std::size_t kEditsPrefetched = 64;
  void prefetch(std::span<const Edit> edits) const;
  // The same for edits of the rules with these numbers.
  void prefetch(std::span<const std::uint32_t> numbers) const;

 private:
  friend struct TableAccess;
  Writer(const Table& table, Processor& processor, Grip grip)
      : table_(table), processor_(processor), grip_(grip) {}

  template <typename Work>
  Result in_turn(bool in_section, bool firm, bool lanes_will_do, Work work);
  template <typename Work>
  Result until_decided(bool in_section, Work work);
  void keep_compiled();
  std::optional<Status> commit_beside_others(Replacement& replacement, const Change& how);

  const Table& table_;
  Processor& processor_;
  Grip grip_{};
  bool timed_out_ = false;           // the last wait for a turn did, so the next in a section is short
  bool unsettled_ = false;           // the last change has versions left to retire
  unsigned turns_lost_ = 0;          // in a row
  unsigned changes_uncompiled_ = 0;  // that have found the table in want of compiling
  std::optional<std::uint32_t> lane_;
  std::optional<Compiler> compiler_;
};

}  // namespace gracetree::classifier
