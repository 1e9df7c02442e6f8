// Online edits of a table. Writers take no locks, and each edit takes effect in one swap of one slot, so
// any number of them may run in any processes, and be paused or killed anywhere.
#pragma once

#include "classifier/search.hpp"
#include "classifier/table.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {

enum class Outcome : std::uint8_t {
  kDone,
  kExists,     // an insertion's key is in the table
  kAbsent,     // another edit's key is not
  kTableFull,  // the table holds as many rules as it was created for
  kRefused,    // see Result::status
};

struct Result {
  Outcome outcome = Outcome::kDone;
  Status status = Status::ok;
  Rule before;    // the version unlinked; its number is 0 for an insertion
  Rule after;     // the version published; its number is 0 for an erasure
  Ref old_block;  // where `before` lies

  explicit operator bool() const { return outcome == Outcome::kDone; }
};

std::string_view describe(const Result& result);

// A new version that is built but not yet published.
class Replacement {
 public:
  // What Writer::commit() will do, or why there is nothing to commit.
  const Result& plan() const { return plan_; }

 private:
  friend class Writer;
  Result plan_;
  Slot* slot_ = nullptr;
  Draft draft_;
};

// One thread's means of editing a table. It must not outlive the table handle or the processor.
class Writer {
 public:
  enum class Company : std::uint8_t {
    kShared,
    kOnlyInserter,  // no other writer inserts, which spares each insertion its placeholder
  };

  Writer(const Table& table, Processor& processor, Company company = Company::kShared)
      : table_(table), index_(table.index()), processor_(processor), company_(company) {}

  // Makes the edit in a read section of its own. The old version is retired as `how` says; with
  // `how.keep_old`, Result::old_block is the caller's to free. A refusal changes nothing.
  Result apply(const Edit& edit, const Change& how = {});

  // A replacement in two steps, for callers that log it first or that protect readers by other means. The
  // caller stays in one read section for both. After Status::conflict, prepare again.
  Replacement prepare(const Edit& edit);
  Status commit(Replacement& replacement, const Change& how = {});

  // Brings what these edits will touch into the cache, so that their misses overlap. It pays most for about
  // kEditsPrefetched at a time. The caller is in a read section.
  static constexpr std::size_t kEditsPrefetched = 64;
  void prefetch(std::span<const Edit> edits) const;

  // For filling a table that nobody reads yet: adds a rule whose key is canonical and new, without
  // counting it. Call count_loaded() with the total afterwards. placement.hpp gives `home`.
  Status load(const Rule& rule, std::uint32_t bytes, Probe home);
  void count_loaded(std::int64_t rules) { index_.header->rules += rules; }

 private:
  Draft build(const Rule& rule, std::uint32_t bytes, Fingerprint fingerprint);
  Result replace(const Edit& edit, const Change& how);
  Result insert(const Edit& edit);
  Result insert_among_rivals(const RuleKey& key, Probe home, Draft& draft);
  Result cancel_rivals(const RuleKey& key, const Place& own);
  Result erase(const RuleKey& key, const Change& how);
  Status occupy(Probe home, Draft& draft, Place& place);

  const Table& table_;
  const Index& index_;
  Processor& processor_;
  Company company_;
};

}  // namespace gracetree::classifier
