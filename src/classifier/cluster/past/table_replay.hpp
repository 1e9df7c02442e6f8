// Replays a history, and picks out the changes of one table.
#pragma once

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/past/scratch_replica.hpp"
#include "classifier/cluster/records/layout.hpp"
#include "classifier/cluster/records/record.hpp"
#include "cluster/history/source.hpp"
#include "gracetree/classifier/history.hpp"

namespace gracetree::classifier {

class TableReplay {
 public:
  // A record for the table, which may yet be rejected.
  struct Candidate {
    const cluster::Record& record;
    const Conditions& conditions;
    std::span<const RuleEdit> edits;
    // A step of a rollout, or a change of labels, which may be one.
    const std::optional<LayoutChange>& layout;

    // Whether it replaces all the rules, for any host but those that join a rollout's staged side later.
    bool is_switch() const { return record.staged != nullptr || (layout && layout->ends_rollout()); }
    // Its edits may also name rules that have been deleted or given more time since it was proposed.
    bool is_expiry() const { return conditions.operation == TableOperation::kExpire; }
  };
  // Each may be empty.
  struct Hooks {
    // Ends the replay before the first batch that was logged after this time.
    std::optional<LogTime> until;
    // Comes before the replica sees the record.
    std::function<void(const Candidate&)> before;
    // Follows it if the record has made a revision. Returns whether to go on.
    std::function<bool(const Candidate&)> changed;
    // These see every batch, and each record that has created, deleted or set any table.
    std::function<void(const protocol::Delivery&)> batch;
    std::function<void(const Candidate&)> changed_tables;
  };

  // Restores the base. The table need not exist there.
  TableReplay(cluster::history::Source& source, const cluster::history::Base& base, std::uint64_t heap_bytes,
              TableId table);

  // Call it once.
  void run(const protocol::LogPoint& end, const Hooks& hooks);

  const protocol::LogPoint& start() const { return start_; }
  void observe_sets(SetObserver observer) { tables_.replica().observe_sets(std::move(observer)); }

  std::uint64_t revision() const { return revision_; }
  const Domain& domain() const { return tables_.domain(); }
  // Of the table, as it is now.
  TableInfo stored() const;
  // In order of key.
  std::vector<NewRule> rules_numbered(std::span<const std::uint32_t> numbers, Side side = Side::kStable);
  // What a load must ask for, to give plain rules the blocks that they have.
  std::uint32_t smallest_block();
  // Nothing if no table has the name at this point.
  // Throws InputError for a staged side that it lacks.
  std::optional<RuleClient::Listing> list(std::string_view name, Side side) const;

 private:
  cluster::history::Source& source_;
  const protocol::LogPoint start_;
  const TableId table_;
  ScratchReplica tables_;
  std::uint64_t revision_ = 0;
};

// Sorted, and each once.
std::vector<std::uint32_t> numbers_of(std::span<const RuleEdit> edits);
// Without its rules.
PastChange describe(const TableReplay::Candidate& change, std::uint64_t revision, const MemberNames& names);

}  // namespace gracetree::classifier
