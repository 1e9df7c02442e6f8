// Reading and undoing a table's earlier changes, from the coordinators' history. See docs/guide/backups.md.
//
//   RuleHistory history(config, config.index_of("host0"));
//   history.changes({.number = 7}, [](const PastChange& change) { ...; return true; });
//   history.revert(41, client);
//
// Limits: as far back as Config::history_bytes reaches. Costs: each call replays a checkpoint and the log
// after it in this process, which takes about 50 bytes for each rule of the cluster. It delays no change.
#pragma once

#include "gracetree/classifier/cluster.hpp"
#include "gracetree/classifier/sets.hpp"
#include "gracetree/classifier/watch.hpp"

namespace gracetree::classifier {

struct PastChange {
  std::uint64_t revision = 0;
  ChangeKind kind = ChangeKind::kEdits;
  LogTime time{};
  std::string author;  // as in WatchedChange
  // The rules that it replaced or deleted, and those that it put in. A load or a rollback lists only the
  // rules of HistoryQuery::number.
  std::vector<RuleLine> before, after;
  // For a step of a rollout, which counts as a load: what it was, such as "widened to 10%". During a rollout,
  // `before` and `after` are of the stable side.
  std::string rollout{};
};

struct PastSetChange {
  enum class Kind : std::uint8_t { kEdit, kCreation, kQuota, kDeletion };

  std::uint64_t revision = 0;  // of the set, or 0 for its deletion
  Kind kind = Kind::kEdit;
  LogTime time{};
  std::string author;
  Prefixes removed = {}, added = {};  // A deletion lists none.
};

// A change of the cluster's tables, settings or hosts.
struct ClusterEvent {
  cluster::Position position{};
  LogTime time{};
  std::string author;  // The log names one only for a change of tables.
  std::string text;    // such as "table ddos was deleted"
};

struct HistoryQuery {
  std::optional<std::uint32_t> number{};  // only the changes of the rules with this number
  std::optional<LogTime> since{};         // by default, as far back as the history goes
};

// Give one of the two.
struct Moment {
  std::optional<std::uint64_t> revision{};
  // By the root's clock. It finds the table that had the name then, even if that has been deleted.
  std::optional<LogTime> time{};
  Side side = Side::kStable;  // kStaged needs a moment at which the table was in a rollout
};

// The change that undoes an earlier one.
struct Undo {
  std::string conflict;         // If a later change has touched the same rules, this says which.
  std::vector<RuleEdit> edits;  // Each has its condition.
  // A load, a rollback, or a change whose undoing would not fit in one change is undone by loading the rules
  // of this revision, if the table is still at the one that is being undone.
  std::optional<std::uint64_t> revision_to_load;
  std::uint32_t rule_bytes = kMinRuleBytes;

  ChangeReceipt refusal() const {
    return {.effect = Effect::kRefused,
            .rejection = Rejection::kChanged,
            .outcome = cluster::Outcome::kRejected,
            .reason = conflict};
  }
};

// Each call counts every change that was accepted before it. A revision or a time that the history lacks
// throws InputError, which gives the range that is kept. A failure of the cluster throws cluster::Error.
class RuleHistory {
 public:
  // `host` runs on this machine. Its certificate is used to dial the coordinators.
  RuleHistory(cluster::Config config, cluster::MemberIndex host, std::string_view table = kMainTableName,
              std::chrono::milliseconds timeout = std::chrono::seconds(10), std::stop_token stop = {});

  // Oldest first, until `visit` returns false.
  void changes(const HistoryQuery& query, const std::function<bool(const PastChange&)>& visit) const;
  RuleClient::Listing list(const Moment& moment) const;
  // The same two for the address sets that have had the name, whichever the table is.
  void set_changes(std::string_view name, std::optional<LogTime> since,
                   const std::function<bool(const PastSetChange&)>& visit) const;
  SetListing set_at(std::string_view name, const Moment& moment) const;
  // Of the whole cluster, oldest first.
  std::vector<ClusterEvent> events(std::optional<LogTime> since = {}) const;
  Undo undo_of(std::uint64_t revision) const;
  // Makes that change through a client of the same table.
  ChangeReceipt revert(std::uint64_t revision, RuleClient& client) const;

 private:
  class Inquiry;
  friend class RuleWatch;

  // The next changes as a watch gives them: at least one, and as many as fit some tens of megabytes.
  std::vector<WatchedChange> watched_after(TableId table, std::uint64_t revision) const;

  cluster::Config config_;
  cluster::MemberIndex host_;
  std::string table_;
  std::chrono::milliseconds timeout_;
  std::stop_token stop_;
};

}  // namespace gracetree::classifier
