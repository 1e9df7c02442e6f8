// Each change raises its table's revision by one, so a watcher tells by the revisions what it has missed.
#include "gracetree/classifier/watch.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <future>
#include <semaphore>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/member_domains.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/cluster/replica/history.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/client/session.hpp"
#include "gracetree/classifier/history.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kPoll = 5ms;
constexpr auto kLookForNewDomain = 500ms;
constexpr auto kAgentTimeout = 500ms;
// A host that is being stopped leaves first, and its agent runs on for less than this.
constexpr auto kLongestStop = 10s;
constexpr auto kHistoryTimeout = 3s;

// A replay holds a copy of the cluster's rules, and a server may have many watchers that are behind.
std::counting_semaphore<> replay_turns(2);

void finish_edits(WatchedChange& change) {
  for (RuleEdit& edit : change.edits) {
    fix_deadline(edit.match.value_or(Match{}), edit.details, change.time);
    edit.if_unchanged_since.reset();  // It would mean nothing to a table that copies this one.
  }
}

}  // namespace

class RuleWatch::Impl {
 public:
  Impl(const cluster::Config& config, cluster::MemberIndex host, std::uint64_t revision,
       std::string_view table)
      : config_(config),
        member_(config.members.at(host)),
        name_(table),
        revision_(revision),
        source_(std::make_unique<Source>(open_hosts_table(member_, name_))) {}

  ~Impl() { stop_.request_stop(); }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  bool is_reading_history() const { return replay_.valid(); }

  std::optional<WatchedChange> next(std::chrono::milliseconds timeout) {
    if (auto change = read()) return change;
    for (const auto deadline = Clock::now() + std::min(timeout, cluster::Client::kForever);;) {
      follow_host();
      if (Clock::now() >= deadline) return std::nullopt;
      host::sleep_for(kPoll);
      if (auto change = read()) return change;
    }
  }

 private:
  struct Source {
    explicit Source(Table opened) : table(std::move(opened)) {}

    // If the log has lost a change, its revision comes again at another time.
    std::optional<std::int64_t> time_of(std::uint64_t revision) {
      History::Head head;
      std::string record;
      for (std::uint64_t after = 0; history.read(after, head, record);) {
        if (head.table == table.id() && head.revision == revision) return head.time_ms;
      }
      return std::nullopt;
    }

    const Table table;
    const SharedState& shared = SharedState::of(table);
    History history{table.domain()};
    std::uint64_t cursor = 0;
  };

  // Until a host has joined, it may be replaying changes that the cluster has lost.
  std::optional<WatchedChange> read() {
    const Table& table = source_->table;
    const Membership::State state = table.domain().membership().state;
    if (state == Membership::State::joining) return std::nullopt;
    if (replay_.valid() || !recalled_.empty()) return read_history();
    const std::uint64_t recorded = source_->shared.recorded_revision;
    const bool exists = table.exists();
    History::Head head;
    for (auto after = source_->cursor; source_->history.read(after, head, record_); source_->cursor = after) {
      if (head.table != table.id() || head.revision <= revision_) continue;
      if (head.revision != revision_ + 1) return ask_history(head.revision - 1);
      if (!names_.contains(head.origin) && must_wait_for_names(state)) return std::nullopt;
      source_->cursor = after;
      ++revision_;
      return change_of(head);
    }
    if (!exists) refuse_placed_table(table.domain(), name_);
    if (!exists) throw WatchEnded(fmt::format("the table {} has been deleted", name_));
    if (recorded > revision_) return ask_history(recorded);
    if (state == Membership::State::fenced) throw cluster::Error(member_.name + " has been fenced");
    return std::nullopt;
  }

  // For the changes that the host has forgotten, which are those up to `forgotten`.
  std::nullopt_t ask_history(std::uint64_t forgotten) {
    const auto replay = [this, forgotten, table = source_->table.id(), revision = revision_] {
      while (!replay_turns.try_acquire()) {
        if (stop_.stop_requested()) return std::vector<WatchedChange>{};
        host::sleep_for(kPoll);
      }
      const auto release = [](std::counting_semaphore<>* turns) { turns->release(); };
      const std::unique_ptr<std::counting_semaphore<>, decltype(release)> turn(&replay_turns, release);
      try {
        return RuleHistory(config_, config_.index_of(member_.name), name_, kHistoryTimeout, stop_.get_token())
            .watched_after(table, revision);
      } catch (const std::exception& error) {
        throw ChangeForgotten(
            fmt::format("revision {} is too old: {} remembers only the changes after revision {}, and {}",
                        revision, member_.name, forgotten, error.what()));
      }
    };
    replay_ = std::async(std::launch::async, replay);
    return std::nullopt;
  }

  std::optional<WatchedChange> read_history() {
    if (replay_.valid()) {
      if (replay_.wait_for(0s) != std::future_status::ready) return std::nullopt;
      recalled_ = replay_.get();
      std::ranges::reverse(recalled_);
    }
    WatchedChange change = std::move(recalled_.back());
    recalled_.pop_back();
    if (recalled_.empty()) recalled_.shrink_to_fit();
    revision_ = change.revision;
    finish_edits(change);
    return change;
  }

  WatchedChange change_of(const History::Head& head) {
    WatchedChange change{head.revision, head.kind, LogTime(std::chrono::milliseconds(head.time_ms)), {}, {}};
    const std::string_view author = decode_change(record_, change.edits).value_or(Conditions{}).author;
    if (head.kind == ChangeKind::kExpiry) change.author = "expiry@";
    if (!author.empty() && is_printable(author)) (change.author = author) += '@';
    change.author += name_of(head.origin);
    finish_edits(change);
    return change;
  }

  // Asks the agent, which knows from the log the hosts that the cluster file lacks. No answer is waited for
  // in a process that lacks the agent's folder, or on a host that is no member.
  bool must_wait_for_names(Membership::State state) try {
    const cluster::MemberIndex host = config_.index_of(member_.name);
    if (::access(config_.directory_of(host).c_str(), X_OK) != 0) return false;
    cluster::Session agent(config_, host, {.timeout = kAgentTimeout});
    names_.merge(agent.call({{"verb", "names"}}).get<MemberNames>());
    return false;
  } catch (const cluster::Error&) {
    return state == Membership::State::joined;
  }

  const std::string& name_of(cluster::MemberId id) {
    if (const auto known = names_.find(id); known != names_.end()) return known->second;
    return names_[id] = fmt::format("member-{}", id);
  }

  // A watch outlasts a restart of its host. A host that stays out would show it a quiet table for good.
  void require_member() {
    if (!stays_out()) return out_since_.reset();
    if (!out_since_) out_since_ = Clock::now();
    if (Clock::now() - *out_since_ > kLongestStop)
      throw cluster::Error(member_.name + " has left the cluster");
  }

  bool stays_out() const try {
    if (source_->table.domain().membership().state != Membership::State::left) return false;
    asio::io_context io;
    return cluster::connect_to_agent(io, config_.directory_of(config_.index_of(member_.name))).has_value();
  } catch (const std::exception&) {
    return false;
  }

  // Then the host has no other domain, and opening one to see costs far more.
  bool is_current() const try {
    return cluster::Staleness(source_->table.domain()).get().value_or(1s) < 1s;
  } catch (const cluster::Error&) {
    return false;
  }

  // A host that is started anew has another domain, whose history begins at a checkpoint.
  void follow_host() {
    if (Clock::now() - looked_at_ < kLookForNewDomain) return;
    looked_at_ = Clock::now();
    require_member();
    if (is_current()) return;
    std::optional<Table> table;
    try {
      const Domain domain = Domain::open(member_.domain, {.create = false, .housekeeping = false});
      if (domain.id() == source_->table.domain().id() ||
          domain.membership().state != Membership::State::joined)
        return;
      table = Table::open(domain, name_);
    } catch (const NotHeld&) {
      throw;
    } catch (const Error&) {
      return;
    }
    if (!table || table->id() != source_->table.id())
      throw WatchEnded(fmt::format("the table {} has been deleted", name_));
    const cluster::ResumeState* const agent = cluster::ResumeState::find(table->domain());
    if (agent == nullptr || agent->cluster != config_.id)
      throw cluster::Error(member_.name + " now belongs to another cluster");
    auto next = std::make_unique<Source>(*std::move(table));
    const auto before = source_->time_of(revision_), after = next->time_of(revision_);
    if (next->table.revision() < std::min(revision_, source_->table.revision()) ||
        (before && after && before != after))
      refuse_lost_revision(revision_);
    source_ = std::move(next);
  }

  const cluster::Config config_;
  const cluster::Member member_;
  const std::string name_;
  MemberNames names_ = names_in(config_);
  std::uint64_t revision_;
  std::unique_ptr<Source> source_;
  Clock::time_point looked_at_ = Clock::now();
  std::optional<Clock::time_point> out_since_;
  std::string record_;
  std::vector<WatchedChange> recalled_;  // from the history, with the next change last
  std::stop_source stop_;
  std::future<std::vector<WatchedChange>> replay_;  // last, since it uses the others until it is destroyed
};

RuleWatch::RuleWatch(const cluster::Config& config, cluster::MemberIndex host, std::uint64_t revision,
                     std::string_view table)
    : impl_(std::make_unique<Impl>(config, host, revision, table)) {}

RuleWatch::~RuleWatch() {
  const host::CancellationHeld held;
  impl_.reset();
}

bool RuleWatch::is_reading_history() const { return impl_->is_reading_history(); }

std::optional<WatchedChange> RuleWatch::next(std::chrono::milliseconds timeout) {
  const host::CancellationHeld held;
  return impl_->next(timeout);
}

}  // namespace gracetree::classifier
