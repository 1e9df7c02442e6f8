// What an operator or a controller can ask of a cluster, through a host on this machine or through a server.
#pragma once

#include <future>

#include "gracetree/classifier/cluster.hpp"
#include "gracetree/classifier/history.hpp"
#include "gracetree/classifier/watch.hpp"
#include "service/sets.hpp"

namespace gracetree::service {

using classifier::ChangeReceipt;

// Whom a wait is for.
struct Hosts {
  bool only_healthy = false;
  std::chrono::milliseconds allowance{};  // as for Client::wait_healthy
};

struct Waited {
  bool reached = false;
  cluster::Position through{};          // how far those hosts have come
  std::vector<std::string> left_out{};  // the hosts that were not waited for
};

// A classifier::WatchedChange, with its edits as text.
struct PrintedChange {
  std::uint64_t revision = 0;
  classifier::ChangeKind kind{};
  classifier::LogTime time{};
  std::string author;
  std::vector<std::string> edits;
};

struct RolloutStep {
  enum class Kind : std::uint8_t { kWiden, kPromote, kAbort };

  Kind kind = Kind::kWiden;
  std::string selector{};  // for kWiden
  std::optional<std::uint64_t> if_revision{};
};

// The calls are for one table, and are as in RuleClient or cluster::Client. They throw InputError for the
// caller's mistakes, and cluster::Error if the cluster cannot answer.
class Service {
 public:
  using Lines = std::span<const classifier::RuleLine>;
  using Write = std::function<void(std::string_view)>;
  // Gets the changes through a revision. It is called first with none, and so every 0.2 s while none come.
  // It returns whether to go on.
  using Watcher = std::function<bool(std::uint64_t revision, std::span<const PrintedChange>)>;

  virtual ~Service() = default;

  virtual void submit(std::span<const classifier::RuleEdit> edits, classifier::RuleClient::Done done,
                      const classifier::ChangeOptions& options) = 0;
  ChangeReceipt change(const classifier::RuleEdit& edit, const classifier::ChangeOptions& options = {}) {
    return change(std::span(&edit, 1), options);
  }
  ChangeReceipt change(std::span<const classifier::RuleEdit> edits,
                       const classifier::ChangeOptions& options = {}) {
    const auto promise = std::make_shared<std::promise<ChangeReceipt>>();
    auto future = promise->get_future();
    submit(
        edits, [promise](const ChangeReceipt& receipt) { promise->set_value(receipt); }, options);
    return future.get();
  }
  // With a `preview`, it changes nothing.
  virtual ChangeReceipt load(Lines lines, const classifier::LoadOptions& options,
                             classifier::LoadPreview* preview) = 0;
  virtual ChangeReceipt roll_back(const classifier::LoadOptions& options) = 0;
  virtual Waited wait(cluster::Position position, Hosts hosts) = 0;
  // Who holds frees. A server does not tell.
  virtual std::vector<cluster::Holder> holders() { return {}; }
  // As classifier::remark_on_edit(). A server does not tell.
  virtual std::string remark_on(const classifier::RuleEdit& /*edit*/) { return {}; }

  // These four count every change that was accepted before the call.
  virtual std::uint64_t revision() = 0;
  // Writes a rule file, and gives its revision.
  // With no side, it is the one that the host serves.
  virtual std::uint64_t list(const Write& write, classifier::RuleForm form,
                             std::optional<classifier::Side> side) = 0;
  // Writes the edits of RuleClient::diff(), one on a line, and gives the revision that they start from.
  virtual std::uint64_t diff(Lines lines, const Write& write) = 0;
  virtual std::vector<classifier::TableInfo> tables() = 0;

  // These four are as in RuleHistory. `table` need not be the service's own, so that it may have been
  // deleted.
  virtual void history(const classifier::HistoryQuery& query,
                       const std::function<bool(const classifier::PastChange&)>& visit) = 0;
  virtual std::uint64_t list_at(std::string_view table, const classifier::Moment& moment, const Write& write,
                                classifier::RuleForm form) = 0;
  virtual std::vector<classifier::ClusterEvent> events(std::optional<classifier::LogTime> since) = 0;
  virtual ChangeReceipt revert(std::uint64_t revision) = 0;

  // A packet that no rule matches gets number 0.
  virtual std::vector<classifier::RuleLine> look_up(std::span<const classifier::WidePacket> packets) = 0;
  virtual void print_answers(const std::filesystem::path& packets) = 0;
  // By default from the latest revision.
  virtual void watch(std::optional<std::uint64_t> after, const Watcher& watcher) = 0;
  virtual classifier::RuleCounts counters() = 0;

  virtual ChangeReceipt create_table(std::string_view name, const classifier::TableSettings& settings) = 0;
  virtual ChangeReceipt set_table(std::string_view name, const classifier::TableSettings& settings) = 0;
  virtual ChangeReceipt delete_table(std::string_view name) = 0;

  virtual ChangeReceipt label_host(std::string_view host, const std::vector<std::string>& changes) = 0;
  virtual ChangeReceipt step_rollout(const RolloutStep& step) = 0;
  virtual classifier::RolloutStatus rollout_status() = 0;
  virtual SetService& sets() = 0;
};

// A watch that needs its service no more.
struct OpenWatch {
  std::unique_ptr<classifier::RuleWatch> changes;
  std::uint64_t after = 0;
  classifier::LogTime time{};  // of that revision's change, if the host remembers it

  // As Service::watch() does. `pause` may lengthen the time between two looks at a quiet table.
  void follow(const Service::Watcher& watcher,
              const std::function<std::chrono::microseconds()>& pause = {}) const;
};

class HostService : public Service {
 public:
  virtual classifier::RuleClient& client() = 0;
  const classifier::Table& table() { return client().table(); }
  // As tables(), for one named table. Only its name, id and revision are sure to be set.
  virtual std::optional<classifier::TableInfo> find_table(std::string_view name) = 0;
  // As this host has them now.
  std::vector<classifier::TableInfo> tables_here();
  // The one that the host has now, which may be later than that of table().
  Domain open_domain_here();
  // What list() writes.
  virtual classifier::RuleClient::Listing listing(std::optional<classifier::Side> side) = 0;
  virtual classifier::RuleHistory history_of(std::string_view table) const = 0;
  // As classifier::families_of().
  virtual classifier::Family families() = 0;
  virtual OpenWatch open_watch(std::optional<std::uint64_t> after) = 0;
  void watch(std::optional<std::uint64_t> after, const Watcher& watcher) final {
    open_watch(after).follow(watcher);
  }
  virtual Waited wait_for(cluster::Position position, Hosts hosts, std::chrono::milliseconds timeout) = 0;
};

// Waits until the host has joined. Any number of threads may share the result. `stop` is as in
// cluster::ClientOptions.
std::unique_ptr<HostService> connect_to_host(const cluster::Config& config, cluster::MemberIndex host,
                                             std::chrono::milliseconds timeout,
                                             const classifier::RuleScope& scope,
                                             const std::stop_token& stop = {});

// As Service::list() does.
void write_listing(const classifier::RuleClient::Listing& listing, const Service::Write& write,
                   classifier::RuleForm form);
// About how many bytes that takes, with the listing's own.
std::uint64_t memory_to_write(const classifier::RuleClient::Listing& listing);

}  // namespace gracetree::service
