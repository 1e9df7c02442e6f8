// Watches `gracetree agent` from another process, through the installed client and the member's domain.
//
// No fault pauses or kills this process alone, so it sees how far a stopped agent has come.
#include "classifier/cluster/replica/applied_position.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "cluster/agent/identity/ownership.hpp"
#include "harness/fleet/member_domain.hpp"
#include "harness/fleet/observer.hpp"
#include "harness/fleet/serials.hpp"
#include "harness/fleet/stored_table.hpp"

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using workload::Clock;
using workload::Time;

// A free is timed when the gate is next seen, so these add to the times in the report.
constexpr auto kGatePeriodOnOneHost = 100us;
constexpr auto kGatePeriodWithWriters = 1ms;
constexpr auto kGatePeriod = 4ms;
constexpr auto kLagPeriod = 5s;
constexpr auto kCalmReportPeriod = 1s;

bool is_same(const cluster::Report& a, const cluster::Report& b) {
  return std::tie(a.kind, a.name, a.detail) == std::tie(b.kind, b.name, b.detail);
}

class ShippedAgent final : public Observed {
 public:
  ShippedAgent(const Part& part, Domain domain)
      : part_(part),
        board_(*part.board),
        domain_(std::move(domain)),
        client_(part.config, part.member, {.timeout = 500ms}) {}

  std::optional<cluster::NodeStatus> status() override {
    try {
      cluster::NodeStatus status = client_.node_status();
      if (status.is_root() && board_.started()) ask_root();
      return status;
    } catch (const cluster::Error&) {
      return std::nullopt;
    }
  }

  cluster::RootTimes stage_times() override { return stage_times_; }

  bool open_to_readers() override {
    if (!part_.workload.machine.is_coordinator(part_.member) && stored_totals(domain_).rules == 0)
      return false;
    board_.ready = true;
    return true;
  }

  Settled settle() override {
    const std::uint64_t loaded_at = classifier::SharedState::of(domain_).last_switch();
    return {.table_digest = stored_summary(domain_).digest,
            .records = stored_totals(domain_).revision - loaded_at,
            .loaded_at = loaded_at,
            .leaked_blocks = count_leaks(part_, domain_)};
  }

  [[noreturn]] void watch_domain() {
    const bool has_writers =
        !writers_on(part_.workload, part_.member).empty() || Serials(part_.workload).readers_replace();
    workload::Duration period = kGatePeriod;
    if (has_writers)
      period = part_.workload.machine.hosts == 1 ? kGatePeriodOnOneHost : kGatePeriodWithWriters;
    for (Time next_tick{};; std::this_thread::sleep_for(period)) {
      const std::uint64_t gate = domain_.gate();
      const Time now = Clock::now();
      if (gate > board_.frees.latest()) board_.frees.add(gate, now);
      if (!board_.ready || now < next_tick) continue;
      next_tick = now + kTickPeriod;
      board_.last_update = static_cast<std::uint64_t>(
          classifier::AppliedPosition::unpack(stored_totals(domain_).mark).position);
      if (!part_.workload.machine.is_coordinator(part_.member)) note_lag(now);
    }
  }

 private:
  // The position is read after `now`, so the next had not been applied then.
  void note_lag(Time now) {
    const cluster::ResumeState* resume = cluster::ResumeState::find(domain_);
    if (resume == nullptr) throw std::runtime_error("the agent has left no mark in its domain");
    const std::uint64_t applied = resume->point().position.value;
    const bool stood_still = std::exchange(applied_, applied) == applied;
    if (!stood_still && now - lag_noted_ < kLagPeriod) return;
    lag_noted_ = now;
    part_.tell(Lag{applied + 1, now.time_since_epoch().count()});
  }

  // The answer lists every host, so the root is asked often only while its reports have a deadline.
  void ask_root() {
    const Time now = Clock::now();
    if (now - root_asked_ < kCalmReportPeriod && !is_disturbed(part_.workload, now - board_.start.load()))
      return;
    root_asked_ = now;
    cluster::Status status = client_.status();
    if (!status.root) return;
    stage_times_ = status.mean_times;
    std::size_t known = std::min(reports_.size(), status.reports.size());
    while (
        !std::ranges::equal(std::span(reports_).last(known), std::span(status.reports).first(known), is_same))
      --known;
    for (const cluster::Report& report : std::span(status.reports).subspan(known))
      part_.tell(Announced{report.kind, report.name, board_.seconds_at(Clock::now()), report.detail});
    reports_ = std::move(status.reports);
  }

  const Part& part_;
  MemberState& board_;
  const Domain domain_;

  // The observer's thread has these.
  cluster::Client client_;
  Time root_asked_{};
  cluster::RootTimes stage_times_;
  std::vector<cluster::Report> reports_;

  // And watch_domain() these.
  std::uint64_t applied_ = 0;
  Time lag_noted_{};
};

// `gracetree agent` refuses a table that was made before the domain was its member's.
void claim_for_agent(const Part& part, const Domain& domain) {
  struct Classifier final : cluster::Replica {
    [[nodiscard]] std::string_view application() const override { return "classifier"; }
    void release(cluster::Position /*through*/) override {}
    void snapshot(std::ostream& /*out*/) override {}
    void restore(std::istream& /*in*/) override {}
  };
  const Classifier replica;
  cluster::Folder folder(part.config, part.member, replica.application());
  cluster::claim_domain(domain, part.config, part.member, replica, folder);
}

}  // namespace

void run_observer(const Part& part) {
  const workload::TableSource source(part.workload);
  Domain domain = open_member_domain(part, {.housekeeping = false, .log_reports = false});
  if (part.launch.local_table) {
    if (cluster::ResumeState::find(domain) == nullptr) claim_for_agent(part, domain);
    source.fill(domain, {.threads = part.launch.shares_machine ? 1U : 0U});
  }
  part.board->table_built = true;
  while (!part.board->may_serve) std::this_thread::sleep_for(2ms);

  ShippedAgent agent(part, std::move(domain));
  const Observer observer(part, source, agent);
  agent.watch_domain();
}

}  // namespace gracetree::fleet
