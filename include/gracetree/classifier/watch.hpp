// Following the changes of a cluster's table, from any process of a host. See docs/guide/mitigating.md.
//
//   RuleWatch watch(config, host, listing.revision);
//   while (const auto change = watch.next(1h)) ...
//
// Limits: a host remembers its latest changes in a ring, of 20 MiB in the default heap. Earlier ones come
// from the coordinators' history, in a thread of the watch, with the limits and costs of a RuleHistory.
// Costs: a watcher that keeps up only reads that ring, every 5 ms. A watcher never delays a change or a free.
#pragma once

#include "gracetree/classifier/rule_file.hpp"
#include "gracetree/cluster_config.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::classifier {

enum class ChangeKind : std::uint32_t { kEdits, kExpiry, kLoad, kRollback };  // NOLINT(performance-enum-size)

struct WatchedChange {
  std::uint64_t revision = 0;
  ChangeKind kind = ChangeKind::kEdits;
  LogTime time{};
  std::string author;           // "AUTHOR@MEMBER", or just the member if the writer named no author
  std::vector<RuleEdit> edits;  // they repeat the change on a copy; a load or a rollback has none
};

// A watch cannot go on from its revision: the next change is no longer kept, or the table is deleted.
class WatchEnded : public cluster::Error {
 public:
  using cluster::Error::Error;
};

class RuleWatch {
 public:
  // Gives the changes after `revision`. Throws InputError if the host has no such table. The agent is needed
  // only to name a host that the cluster file lacks: such a host's first change waits while the agent is
  // down, and next() may then return half a second late.
  RuleWatch(const cluster::Config& config, cluster::MemberIndex host, std::uint64_t revision,
            std::string_view table = kMainTableName);
  ~RuleWatch();
  RuleWatch(const RuleWatch&) = delete;
  RuleWatch& operator=(const RuleWatch&) = delete;

  // The change with the next revision, or nothing if this host has not made it within `timeout`. Throws
  // WatchEnded, or another cluster::Error if the host has been fenced, or stays out after a leave.
  std::optional<WatchedChange> next(std::chrono::milliseconds timeout);
  // Whether next() has given nothing only because the change is still being read from the history.
  bool is_reading_history() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace gracetree::classifier
