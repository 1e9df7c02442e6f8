// Changing the rules of a running cluster, and keeping its table in an agent. See docs/guide/rules.md.
//
//   RuleClient rules(config, config.index_of("host0"));
//   rules.load(read_rule_file("policy.rules"));
//   const ChangeReceipt receipt = rules.submit(RuleEdit{.number = 10, .action = 2});
//
// A change is judged at its place in the log, alike on every host. It takes effect whole, under one new
// revision, or not at all.
//
// Limits: 100,000 edits and 8 MiB in one change; anything larger is a load. Costs: a change waits for one
// commit of the log. During a load, each host holds both tables.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "gracetree/classifier/rollout.hpp"
#include "gracetree/classifier/rule_file.hpp"
#include "gracetree/classifier/table.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::classifier {

// The most edits in one change. Anything larger is a load.
inline constexpr std::size_t kMaxEditsInRecord = 100'000;

// The condition that a change failed. The numbers are stored.
enum class Rejection : std::uint8_t {
  kNone = 0,
  kMalformed = 1,      // a value is out of range, or the bytes are not a change of this release
  kExists = 2,         // the table has a rule with the new number and match
  kAbsent = 3,         // it has no rule to replace or erase
  kAmbiguous = 4,      // several rules have the number, and none has the edit's match
  kNoRoom = 5,         // the heap would not hold the result
  kOtherRevision = 6,  // the table is not at `if_revision`, or has yet to reach `if_unchanged_since`
  kOvertaken = 7,      // another load came before this rollback
  kOutgrown = 8,       // a rule's block was made larger while the change was on its way; it may be sent again
  kNoTable = 9,        // the table does not exist, or has been deleted
  kTableExists = 10,   // a table has the new name
  kTooManyTables = 11,    // see kMaxNamedTables
  kTooManyCounters = 12,  // see kMaxCounters
  kSessionEnded = 13,     // this client has an ended session or an outdated table, so make another
  kChanged = 14,          // a change after RuleEdit::if_unchanged_since has touched the rule
  kTooOld = 15,           // the table no longer knows whether one has; read the rule again
  kOverQuota = 16,        // the table would be larger than its quota
  kInRollout = 17,        // the table is in a rollout, which must first be promoted or aborted
  kNoRollout = 18,        // it is in none, or the one that the step was meant for has ended
  kNoHost = 19,           // no host has that name, or matches that selector
  kTooManyLabels = 20,    // see kMaxLabelsOfHost and kMaxSelectorsOfRollout
  kNotHeld = 21,          // this host does not hold the table, so send the change through one that does
  kAborted = 22,          // the last load began a rollout that was aborted, so a rollback has nothing to undo
  kNoSet = 32,            // the set does not exist, or a rule names one that does not
  kSetExists = 33,        // a set has the new name
  kSetInUse = 34,         // a rule names the set
  kTooManySets = 35,      // see kMaxSets
};

enum class Effect : std::uint8_t {
  kApplied,  // the change has taken effect on this host, and will on every other
  kRefused,  // it had no effect, and never will
  kUnknown,  // contact was lost: it takes effect once or not at all
};

struct ChangeReceipt {
  Effect effect = Effect::kUnknown;
  // For kRefused: the condition that failed, or kNone if the cluster turned the change away unjudged. Then
  // `outcome` says why, and the same change may succeed later.
  Rejection rejection = Rejection::kNone;
  cluster::Outcome outcome = cluster::Outcome::kUnknown;
  std::uint32_t edit = 0;        // the place in the change of the edit that failed, from 0
  std::uint64_t revision = 0;    // the table's, after the change or at its rejection
  cluster::Position position{};  // for cluster::Client::wait_in_force
  std::uint64_t discarded = 0;  // by a rollback: the changes since the last load; see also LoadOptions::stage
  std::string reason;           // a sentence for an operator; if it was applied, mostly empty
  std::uint64_t expired = 0;    // by a load or its preview: the lines that had expired when it began
  std::optional<Side> side{};   // during a rollout: the side that refused an edit, unless both did alike

  explicit operator bool() const { return effect == Effect::kApplied; }
};

struct ChangeOptions {
  std::optional<std::uint64_t> if_revision{};
  // As in cluster::Submission. The handler runs only if the change takes effect.
  cluster::HandlerKind handler{};
  std::string_view payload{};
  bool emergency = false;  // as in cluster::Submission
};

struct LoadOptions {
  std::optional<std::uint64_t> if_revision{};
  std::uint32_t rule_bytes = kMinRuleBytes;  // each rule's block; a rollback keeps the sizes that it finds
  std::function<void(const cluster::LoadProgress&)> progress{};
  std::function<void()> confirm{};  // as in cluster::LoadOptions
  // Whether the table may be left with no rule. By default a load may do that, and a rollback may not. If it
  // may not, a load throws InputError, and a rollback is refused as kMalformed.
  std::optional<bool> allow_empty{};
  // A selector; see rollout.hpp. The load then begins a rollout, and only the selected hosts switch to it.
  // ChangeReceipt::discarded counts the changes made while it was being built, which only the stable side
  // has.
  std::optional<std::string> stage{};
};

// What a load would do to the table at one revision. Rules are paired by their matches, and lines
// that have expired are left out.
struct LoadPreview {
  std::uint64_t revision = 0;
  std::uint64_t inserted = 0;
  std::uint64_t deleted = 0;
  std::uint64_t changed = 0;  // rules that stay, with another action
  std::uint64_t renumbered = 0;
  std::uint64_t amended = 0;  // rules that stay, with another deadline, counter, comment or version
};

// The table `main`, and how full all the tables are together. Hosts that have applied the same records agree.
struct TableStatus {
  std::uint64_t revision = 0;
  std::uint64_t rules = 0;
  std::uint64_t used_bytes = 0;  // the most heap that the rules and their indexes take
  std::uint64_t room_bytes = 0;  // what used_bytes may rise to; during a load, both tables count
};

// Nothing if the domain has no table. It needs no processor, and takes constant time.
std::optional<TableStatus> table_status(const Domain& domain, const cluster::Config& config);

// A table's size is the bytes of its rules' blocks, and this much more for each rule.
inline constexpr std::uint64_t kIndexBytesOfRule = 96;
inline constexpr std::uint64_t kNoQuota = UINT64_MAX;

// What is left empty stays as it is. Any setting needs cluster::FeatureLevel::k0_8.
struct TableSettings {
  std::optional<std::uint64_t> quota_bytes{};  // the largest size that the table may have, or kNoQuota
  // A selector; see rollout.hpp. Only those hosts then hold the table, which may not be `main`. The call
  // returns once they have it, and only then do the earlier ones give it up.
  std::optional<std::string> placed_on{};
};

struct TableInfo {
  std::string name;
  TableId id = kMainTable;
  std::uint64_t revision = 0;
  std::uint64_t rules = 0;
  std::uint64_t used_bytes = 0;  // of the room
  std::uint64_t size_bytes = 0;  // what its quota limits
  std::optional<std::uint64_t> quota_bytes{};
  bool unfinished_restore = false;  // A restore of the cluster has begun and has not ended.
  // The selectors of its rollout, if it is in one. `used_bytes` then counts both sides.
  std::vector<std::string> staged_on{};
  // The selector of the hosts that hold it, or two while it is being moved. With none, all hosts do.
  std::vector<std::string> placed_on{};
  // If not, list_tables() knows only its name, its id, its placement and its room.
  bool is_held = true;
};

// A member's tables as it has them now: `main`, and then the others by name. It needs no processor.
std::vector<TableInfo> list_tables(const Domain& domain);

// This host's own counts, for each of the table's rules that has a counter, in order of key.
std::vector<RuleCount> local_counts(const Domain& domain, TableId table);

struct RuleCounts {
  std::vector<RuleCount> rules;            // in order of key
  std::vector<std::string> missing_hosts;  // hosts that did not answer
};

class RuleWatch;

// What a client changes, and in whose name.
struct RuleScope {
  std::string table{kMainTableName};
  // For watchers: up to 63 bytes of UTF-8, with no control characters. It goes with each change, unchecked.
  std::string author{};
  std::uint64_t session = 0;  // 0 for none
};

// Submits changes through the agent of one host on this machine. Thread-safe, like cluster::Client, whose
// rules for callbacks and busy processors hold here too.
class RuleClient {
 public:
  using Done = std::function<void(const ChangeReceipt&)>;

  // Waits up to options.timeout until the host has joined. Throws cluster::Error if it has not,
  // std::invalid_argument if the member is a coordinator or keeps no table, and InputError if the scope is
  // wrong.
  RuleClient(const cluster::Config& config, cluster::MemberIndex host, cluster::ClientOptions options = {},
             RuleScope scope = {});
  ~RuleClient();
  RuleClient(const RuleClient&) = delete;
  RuleClient& operator=(const RuleClient&) = delete;

  // Submits the edits as one change, in which each sees those before it, and returns. `done` runs exactly
  // once, perhaps inside the call. One client's changes take effect in the order of submission.
  void submit(std::span<const RuleEdit> edits, Done done, const ChangeOptions& options = {});
  // The same, waiting for the receipt.
  ChangeReceipt submit(std::span<const RuleEdit> edits, const ChangeOptions& options = {});
  ChangeReceipt submit(const RuleEdit& edit, const ChangeOptions& options = {});

  // Waits until this host has applied every change accepted before the call, and gives that revision.
  ChangeReceipt catch_up();

  // Makes the table hold exactly these rules, as one change, while lookups and other changes go on. The
  // lines are in order of key, as read_rule_file() gives them; others are refused as kMalformed.
  ChangeReceipt load(std::span<const RuleLine> lines, const LoadOptions& options = {});
  // Judges a load against this host's table, and changes nothing. An effect of kApplied means that it would
  // be. It takes time and memory in proportion to the table.
  ChangeReceipt preview(std::span<const RuleLine> lines, LoadPreview& preview,
                        const LoadOptions& options = {});
  // Returns to the table from before the last load, as one change. See LoadOptions::allow_empty.
  ChangeReceipt roll_back(const LoadOptions& options = {});

  // This host's rules at one revision, in order of key, while changes go on.
  struct Listing {
    std::uint64_t revision = 0;
    std::vector<Rule> rules;
    std::vector<Details> details = {};  // of each rule, or empty if none has any

    // A rule with its details, as load() and format_rule_line() take it.
    RuleLine line(std::size_t index) const {
      const Rule& rule = rules[index];
      return {rule.key, rule.action, rule.version, details.empty() ? Details{} : details[index]};
    }
  };
  Listing list();
  // One side of the table's rollout, whichever this host is on. Throws InputError if the table is in none,
  // unless the side is kStable.
  Listing list(Side side);

  // The edits that would make the table equal to the lines, in order of number. The lines mean what they do
  // in a load, but one with `expires-in` is met by any deadline within that time. The revision counts every
  // change that was accepted before the call. Throws InputError unless the lines are as load() takes them,
  // and cluster::Error if this host cannot catch up.
  struct Difference {
    std::uint64_t revision = 0;
    std::vector<RuleEdit> edits;
  };
  Difference diff(std::span<const RuleLine> lines);

  // The changes after that revision; see watch.hpp. The result may outlive the client.
  std::unique_ptr<RuleWatch> watch(std::uint64_t revision) const;
  // The sums over all the hosts, for the rules that have counters on this one. It needs no root. Throws
  // cluster::Error if this host's agent does not answer.
  RuleCounts counters();

  // For a program that passes on others' changes, as `gracetree serve` does. The receipt's position is a new
  // session for RuleScope. From there on, changes of the session `previous` are refused if they have this
  // client's author. Only the part of an author before any slash counts. A session that is older than the
  // last 512 which this author has ended is refused too.
  ChangeReceipt begin_session(std::uint64_t previous = 0);

  // Any client may change the tables. One whose own table is deleted gets kNoTable from then on, or
  // kSessionEnded if it was made while its host could not catch up.
  ChangeReceipt create_table(std::string_view name, const TableSettings& settings = {});
  // A quota below the table's size is refused as kOverQuota. The table's revision does not change.
  ChangeReceipt set_table(std::string_view name, const TableSettings& settings);
  ChangeReceipt delete_table(std::string_view name);
  // Deletes the table by the same steps as a load, with `confirm` and `progress`, so that no change comes
  // between the last confirmation and the deletion.
  ChangeReceipt delete_table(const TableInfo& table, const LoadOptions& options);

  // Each change is `KEY=VALUE`, or `KEY-` to remove a label. The receipt has no revision.
  ChangeReceipt label_host(std::string_view host, const std::vector<std::string>& changes);
  // Each is one change of the table. Widening adds the selected hosts to the staged side.
  ChangeReceipt widen_rollout(std::string_view selector, std::optional<std::uint64_t> if_revision = {});
  ChangeReceipt promote_rollout(std::optional<std::uint64_t> if_revision = {});
  ChangeReceipt abort_rollout(std::optional<std::uint64_t> if_revision = {});
  // Asks every host for its side. Throws cluster::Error if this host cannot catch up.
  RolloutStatus rollout_status();

  // As list_tables(), but the hosts that hold the other tables are asked for their revisions, rules and
  // sizes. Those stay 0 if no holder answers. Throws cluster::Error if this host cannot catch up.
  std::vector<TableInfo> tables();

  // This host's table, in the domain that it had when the client was made. The client runs no housekeeper
  // there.
  const Table& table() const;
  // Whether the host had caught up when the client was made. If not, its table may already have been deleted,
  // and another created under the same name.
  bool has_latest_table() const;
  // For wait_in_force(), synchronize() and status().
  cluster::Client& cluster();

  // For a program whose replica wraps the classifier's and adds to its records: the two halves of submit().
  struct Encoded {
    std::string update;
    std::uint32_t retired_bytes = 0;
    cluster::FeatureLevel needs = cluster::FeatureLevel::k0_7;
  };
  Encoded encode(std::span<const RuleEdit> edits, std::optional<std::uint64_t> if_revision = {}) const;
  static ChangeReceipt interpret(const cluster::Receipt& receipt);

 private:
  friend class SetClient;
  struct Parts;
  Parts parts();

  class Impl;
  std::unique_ptr<Impl> impl_;
};

// The name of the processor that applies records. It is idle between calls.
inline constexpr std::string_view kReplicaProcessorName = "replica";

// The observers run on the agent's thread that applies records. They are called again for a record that an
// agent died in, unless the change had taken effect.
struct ReplicaOptions {
  // The most threads that build a loaded table or write a snapshot; 0 for one a core.
  unsigned threads = 0;
  // Called for each edit of a change that has passed its conditions, before lookups can see any of them.
  // `before` has number 0 for an insertion, and `after` for an erasure.
  std::function<void(cluster::Position, const Rule& before, const Rule& after)> before_edit{};
  // The same for a load or a rollback.
  std::function<void(cluster::Position)> before_switch{};
  // Called once lookups see the change, load or rollback.
  std::function<void(cluster::Position, std::uint64_t revision)> after_change{};
  // For a coordinator: keep 46 bytes of each rule, and no table for lookups. The verdicts and snapshots are
  // the same. A domain that has a replica already keeps its kind.
  bool compact = false;
  // The name by which selectors know this host. By default it is the one that the agent runs under.
  std::string host{};
};

// The replica that `gracetree agent` runs. It creates the domain's table, or takes over the one that is
// there; nothing else may edit that table. Options::on_free sees each version that an edit unlinked, with
// the edit's position in Free::note[0].
std::unique_ptr<cluster::Replica> make_replica(const Domain& domain, ReplicaOptions options = {});

}  // namespace gracetree::classifier
