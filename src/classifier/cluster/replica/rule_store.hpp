// Where a replica keeps one table's rules. A store judges nothing, so every kind gives the same verdicts.
//
// A change takes effect whole, together with its Terms::mark, wherever the agent is killed. A call that meets
// a shortage throws Error.
#pragma once

#include <bitset>
#include <memory>
#include <stop_token>

#include "classifier/cluster/records/image.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/write/exchange.hpp"
#include "gracetree/classifier/builder.hpp"
#include "gracetree/classifier/writer.hpp"
#include "host/heap/tidying.hpp"

namespace gracetree::classifier {

// One edit's effect. `before` has number 0 for an insertion, and `after` for an erasure.
struct Step {
  Rule before;
  NewRule after;
};

// Whether the edit is a replacement that leaves the rule's size and details alone.
inline bool keeps_block(const RuleEdit& edit) {
  return edit.operation == Operation::kReplace && !edit.bytes && !edit.details;
}

inline void replace_fields(Rule& rule, const RuleEdit& edit) {
  if (edit.match) rule.key.match = *edit.match;
  rule.action = edit.action.value_or(rule.action);
  rule.version = Edit{.version = edit.version.value_or(0)}.result(rule.version).version;
}

// A change that has passed its conditions, in two forms with the same effect.
struct JudgedChange {
  std::span<const Edit> edits;
  std::span<const Step> steps;
  Totals totals;  // afterwards, but for the revision and the mark
};

// What the build of a load must know to wait for memory.
struct LoadContext {
  std::uint64_t retired_reserve = 0;  // as in Conditions
  std::stop_token stop;
  std::function<bool()> is_next;  // as in cluster::StagedFile
  std::function<void()> tidy = {};
};

// How far a store has come in copying its blocks out of closed spans; see tidier.hpp.
struct Move {
  const host::Tidying& plan;
  Processor& processor;
  bool has_begun = false;
  std::optional<std::uint64_t> old_index = {};  // the Index::id() of one that is to be replaced
  std::uint64_t index = 0;                      // the Index::id() that `bucket` is of
  std::uint32_t bucket = 0;
  std::uint64_t bytes = 0;                       // that the last step has retired
  std::bitset<host::kSizeClasses> lacking = {};  // sizes for which the heap had no other block
  bool is_over = false;
};

// The calling thread's processor for all the stores of a domain. That thread must also drop it.
std::shared_ptr<Processor> replica_processor(const Domain& domain);

class RuleStore;

// The next table, which no lookup sees yet.
class StagedRules {
 public:
  virtual ~StagedRules() = default;

  // On any one thread, while the live table is edited. False if it was stopped or abandoned. Throws
  // FormatError, OutOfRoom or Error.
  virtual bool build_load(ImageReader& image, const LoadContext& context) = 0;

  // The rest is for the applier's thread.

  virtual void build_snapshot(ImageReader& image) = 0;
  // Gives the heap back, at once or as soon as the build notices.
  virtual void abandon() = 0;
  // Gives the lines what they take from the live rules, which must not change again. False unless a build has
  // succeeded. It may be repeated.
  virtual bool finish() = 0;
  virtual BlockSizes sizes() const = 0;
  // Makes the finished rules the table's.
  virtual void publish(const Terms& terms) = 0;
  // Or those of the table that theirs is paired with, which has none yet.
  virtual void publish_in(RuleStore& hidden, const Terms& terms) = 0;
};

// For the applier's thread, but for totals() and stage().
class RuleStore {
 public:
  virtual ~RuleStore() = default;

  virtual Totals totals() const = 0;
  // Whether the table has a rule with the key, and that rule a counter.
  virtual bool is_counted(const RuleKey& key) = 0;
  virtual void read_in_order(const RuleVisitor& visit) = 0;
  // The rules as they are now, for one reading on any thread while the table changes. Empty if the store
  // cannot do that.
  virtual RuleSource freeze() { return {}; }
  // The StagedRules before these must have been dropped or abandoned by the time that they are built.
  virtual std::shared_ptr<StagedRules> stage() = 0;
  // Before a snapshot of this size is built. True if the table had to be emptied for it.
  virtual bool make_room_for_snapshot(std::uint64_t footprint) = 0;
  virtual void release(cluster::Position through) = 0;
  // Frees what a killed agent was building. Any thread may call it.
  virtual void drop_leftovers() {}
  // Deletes a named table. It may be repeated, and nothing else follows but the end of a build.
  virtual void erase_table(const Disposal& disposal) = 0;

  // For a rollout, outside batches. The other store is of the same kind. The last two are as in exchange.hpp.
  virtual void pair_with(RuleStore& /*hidden*/) {}
  virtual HeldRules lend() = 0;
  virtual void adopt(const HeldRules& rules) = 0;

  // Calls `before_waiting` first, if another thread has the table's lock.
  virtual void begin_batch(const std::function<void()>& before_waiting) = 0;
  virtual void end_batch() = 0;
  // After the end of a batch in which a record threw: frees what that try has left. Gives the store's own
  // refusal of the record, if any.
  virtual std::optional<Status> give_back() { return std::nullopt; }
  // These two are for the Tidier. The first is for use in a section, and may give Structure::none.
  virtual Structure structure() const = 0;
  // Makes one step, which holds up the table's changes only briefly.
  virtual void move_some(Move& move) = 0;

  // The rest is for use within a batch.

  virtual Totals totals_in_batch() const { return totals(); }
  // For at most Writer::kEditsPrefetched. What a store holds for them, it gives up at the next call.
  virtual void prefetch(std::span<const RuleEdit> edits) = 0;
  virtual std::optional<NewRule> find(const RuleKey& key) const = 0;
  // Calls `visit` for the rules with the number until it returns true. A rule may come twice.
  virtual void for_each_numbered(std::uint32_t number, const std::function<bool(NewRule)>& visit) const = 0;
  virtual BlockSizes count_sizes() const = 0;
  virtual void apply(const JudgedChange& change, const Terms& terms) = 0;
  // The short way for a change of one edit that keeps_block(). Gives the new revision, or 0 if the change
  // must be judged.
  virtual std::uint64_t replace(const Conditions& conditions, const RuleEdit& edit,
                                const cluster::Record& record) = 0;
};

}  // namespace gracetree::classifier
