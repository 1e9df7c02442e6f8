#include "harness/fleet/findings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::fleet {
namespace {

using workload::seconds;

constexpr std::uint64_t kMostSkipsListed = 8;

// Whether a fault may have kept a host's news from the root in the two seconds after `from_s`.
bool is_link_disturbed(const workload::Workload& workload, double from_s) {
  return std::ranges::any_of(workload.faults, [from_s](const workload::Fault& fault) {
    return hits_agents(fault) && from_s + workload::kReportDeadlineSeconds > seconds(fault.at) &&
           from_s < seconds(fault.at + fault.length + kRecovery);
  });
}

bool may_lose_receipts(const workload::Fault& fault) {
  using enum workload::FaultKind;
  if (fault.target == workload::FaultTarget::kRoot) return false;
  if (fault.kind == kKillProcess) return fault.target != workload::FaultTarget::kTracker;
  return fault.kind == kKillHost || fault.kind == kWipeHost || fault.kind == kRollbackHost;
}

bool same_state(const Settled& a, const Settled& b) {
  return a.table_digest == b.table_digest && a.history == b.history && a.records == b.records;
}

double median(std::vector<double> values) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

Findings::Findings(workload::Workload workload, std::vector<std::string> names, Rules rules)
    : workload_(std::move(workload)),
      names_(std::move(names)),
      rules_(rules),
      members_(names_.size(), {.usage = std::vector<Usage>(workload_.phases.size()),
                               .accepted = std::vector<std::uint64_t>(workload_.phases.size())}),
      verdicts_(workload_.phases.size()) {
  sum_.phases.resize(workload_.phases.size());
}

void Findings::add(MemberIndex member, const Evidence& evidence) {
  std::visit([&](const auto& item) { this->take(member, item); }, evidence);
}

void Findings::take(MemberIndex, const WriterTick& tick) {
  accepted_.merge(tick.accepted);
  refused_.merge(tick.refused);
  revisions_.merge(tick.revisions);
  timeline_.add(tick);
}

void Findings::take(MemberIndex member, const Measured& measured) {
  workload::HostResult result = measured.result;
  // Every host has a processor of this name, and a fault on one host excuses no report on another.
  const auto add_host = [&](std::string& name) {
    if (name == classifier::kReplicaProcessorName) name = names_[member] + "/" + name;
  };
  for (workload::Cause& cause : result.causes) add_host(cause.name);
  for (workload::TrackerReport& report : result.reports) add_host(report.name);
  sum_.merge(result);
  for (const workload::FaultReport& part : std::exchange(sum_.faults, {})) {
    const auto planned =
        std::ranges::min_element(workload_.faults, {}, [&part](const workload::Fault& fault) {
          return std::pair(fault.kind != part.kind || hits_agents(fault),
                           std::abs(seconds(fault.at) - part.at_s));
        });
    take(member, Struck{static_cast<std::size_t>(planned - workload_.faults.begin()), part.at_s, part.until_s,
                        part.victims});
  }
  for (std::size_t phase = 0; phase < measured.verdicts.size(); ++phase) {
    verdicts_.at(phase).merge(measured.verdicts[phase]);
    members_[member].accepted[phase] += measured.verdicts[phase].accept_times.count();
  }
}

void Findings::take(MemberIndex, const Sightings& sightings) {
  for (const auto& [position, time] : sightings.begun) sampled_[position].begun = time;
  for (const auto& [position, time] : sightings.freed) {
    sampled_[position].last_freed = std::max(sampled_[position].last_freed, time);
  }
}

void Findings::take(MemberIndex member, const Usage& usage) {
  timeline_.add(usage, workload_.machine.is_coordinator(member));
  const std::chrono::duration<double> middle(usage.at_s - usage.seconds / 2);
  const std::size_t phase = phase_at(workload_, std::chrono::round<workload::Duration>(middle));
  for (const auto& [stage, time] : usage.stages_us) stages_us_[{phase, stage}].push_back(time);
  Usage& sum = members_[member].usage[phase];
  sum.seconds += usage.seconds;
  sum.cpu_s += usage.cpu_s;
  sum.etcd_cpu_s += usage.etcd_cpu_s;
  sum.messages += usage.messages;
  sum.bytes += usage.bytes;
  sum.batches += usage.batches;
}

void Findings::take(MemberIndex member, const Lag& lag) {
  ++lags_judged_;
  if (!frontier_.was_freed(lag.position, lag.time) || ++skipped_ > kMostSkipsListed) return;
  sum_.problems.push_back(fmt::format("{} was skipped: position {} was freed before it applied it",
                                      names_[member], lag.position));
}

void Findings::take(MemberIndex, const Joined& joined) {
  slowest_join_s_ = std::max(slowest_join_s_, joined.took_s);
}

// A host's own reports are judged as that host heard them.
void Findings::take(MemberIndex, const Announced& announced) {
  workload::TrackerReport report{announced.kind, announced.name, announced.at_s, announced.detail};
  if (report.kind == "silent-host" || report.kind == "slow-host") left_out_.insert(report.name);
  if (report.kind == "stall") stalls_at_root_.push_back(report);
  if (report.kind == "silent-host" || report.kind == "breach" || report.kind == "log-lost")
    sum_.reports.push_back(std::move(report));
}

void Findings::take(MemberIndex, const Struck& struck) {
  const workload::FaultReport first{workload_.faults.at(struck.fault).kind, struck.at_s, struck.until_s};
  workload::FaultReport& fault = faults_.try_emplace(struck.fault, first).first->second;
  fault.at_s = std::min(fault.at_s, struck.at_s);
  fault.until_s = std::max(fault.until_s, struck.until_s);
  fault.victims.insert(fault.victims.end(), struck.victims.begin(), struck.victims.end());
}

// A kill or a wipe may wait for a busy disk, and so outlast its plan. Nothing is owed for that extra time.
std::uint64_t Findings::calm_replacements() const {
  std::set<workload::Duration> edges{workload::Duration{}};
  for (const workload::Phase& phase : workload_.phases) edges.insert(*edges.rbegin() + phase.duration);
  for (const workload::Fault& fault : workload_.faults) {
    edges.insert({fault.at, fault.at + fault.length + kRecovery});
  }
  workload::Workload as_run = workload_;
  for (const auto& [index, struck] : faults_) {
    workload::Fault& fault = as_run.faults[index];
    const auto until = std::chrono::round<workload::Duration>(std::chrono::duration<double>(struck.until_s));
    if (until <= fault.at + fault.length + kTickPeriod) continue;
    fault.length = until - fault.at;
    edges.insert(until + kRecovery);
  }
  double total = 0;
  for (auto edge = edges.begin(); *edge < workload_.duration(); ++edge) {
    const workload::Phase& phase = workload_.phases[phase_at(workload_, *edge)];
    if (is_disturbed(workload_, *edge) || phase.overload) continue;
    const workload::Duration end = *std::next(edge);
    const double scheduled = phase.replaces_per_second * seconds(end - *edge);
    const auto accepted = static_cast<double>(timeline_.accepted(seconds(*edge), seconds(end)));
    total += is_disturbed(as_run, *edge) ? std::min(scheduled, accepted) : scheduled;
  }
  return static_cast<std::uint64_t>(total);
}

void Findings::judge_stalls_at_root(workload::RunReport& report) const {
  for (const workload::Cause& cause : sum_.causes) {
    if (cause.kind != "stall" || !cause.due || is_link_disturbed(workload_, cause.from_s)) continue;
    if (std::ranges::none_of(stalls_at_root_, [&cause](const workload::TrackerReport& named) {
          return named.name == cause.name && named.at_s >= cause.from_s &&
                 named.at_s <= cause.from_s + workload::kReportDeadlineSeconds;
        })) {
      report.problems.push_back(fmt::format("the root did not name {}, which stalled at {:.2f} s, in time",
                                            cause.name, cause.from_s));
    }
  }
}

void Findings::judge_left_out(workload::RunReport& report) const {
  report.extra["hosts_left_out"] = static_cast<double>(left_out_.size());
  std::set<std::string> blameless = left_out_;
  for (const auto& [index, fault] : faults_) {
    for (const std::string& victim : fault.victims) blameless.erase(victim.substr(0, victim.find('/')));
  }
  if (rules_.outside_faults || blameless.empty()) return;
  report.problems.push_back(
      fmt::format("the root left out {}, which had no fault", fmt::join(blameless, ", ")));
}

// Each accepted change must have a revision of the final table to itself. One that shares it was lost. A
// revision that no receipt names is a change applied twice or after its refusal, unless a writer never learnt
// its fate.
void Findings::judge_revisions(const Settled& replica, workload::RunReport& report) const {
  SerialSet made;
  made.insert_run(replica.loaded_at + 1, replica.loaded_at + 1 + replica.records);
  report.frees.accepted = accepted_.size();
  report.frees.ran_once = std::min(revisions_.count_shared_with(made), report.frees.accepted);
  report.frees.lost += report.frees.accepted - report.frees.ran_once;
  if (rules_.outside_faults || std::ranges::any_of(workload_.faults, may_lose_receipts)) return;
  std::uint64_t most = report.frees.ran_once;
  for (const Verdicts& verdicts : verdicts_) most += verdicts.unknown;
  report.frees.repeated += replica.records - std::min(replica.records, most);
}

// Frees count log records. Each host's own copies were counted by its checker or its census.
void Findings::judge_replicas(workload::RunReport& report) const {
  const Settled* reference = nullptr;
  for (const Member& member : members_) {
    if (member.settled &&
        (reference == nullptr || member.settled->serials.size() > reference->serials.size())) {
      reference = &*member.settled;
    }
  }
  std::vector<std::string_view> missing;
  std::vector<std::string_view> different;
  for (std::size_t member = 0; member < members_.size(); ++member) {
    const std::optional<Settled>& settled = members_[member].settled;
    if (!settled) {
      if (!workload_.machine.is_coordinator(member)) missing.push_back(names_[member]);
      continue;
    }
    if (!same_state(*settled, *reference)) different.push_back(names_[member]);
    report.leaked_blocks += settled->leaked_blocks;
    ++report.extra["replicas_compared"];
  }
  if (!missing.empty()) report.extra["replicas_missing"] = static_cast<double>(missing.size());
  if (!missing.empty() && (!rules_.outside_faults || reference == nullptr)) {
    report.problems.push_back(fmt::format("no final replica from {}", fmt::join(missing, ", ")));
  }
  if (!different.empty()) {
    report.problems.push_back(fmt::format("replicas differ from the rest on {}", fmt::join(different, ", ")));
  }
  if (reference == nullptr) return;
  if (rules_.shipped_agent) return judge_revisions(*reference, report);

  const SerialSet& kept = reference->serials;
  const std::uint64_t repeated = reference->records - kept.size();
  report.frees.accepted = accepted_.size();
  report.frees.ran_once = accepted_.count_shared_with(kept);
  report.frees.lost += report.frees.accepted - report.frees.ran_once;
  report.frees.repeated += repeated;
  report.frees.ran_once -= std::min(repeated, report.frees.ran_once);
  if (const std::uint64_t wrongly = refused_.count_shared_with(kept); wrongly != 0) {
    report.problems.push_back(fmt::format("{} refused replacements were applied all the same", wrongly));
  }
}

void Findings::describe_phase(std::size_t phase, double from_s, workload::PhaseReport& report) const {
  const double length = seconds(workload_.phases[phase].duration);
  report.peak_retired_bytes =
      std::max(report.peak_retired_bytes, timeline_.peak_retired_bytes(from_s, from_s + length));

  std::vector<double> host_cores;
  const auto raise = [&report](const char* name, double value) {
    report.extra[name] = std::max(report.extra[name], value);
  };
  // A host that catches up takes batches much faster than they are made.
  std::vector<double> batch_rates;
  for (const Member& member : members_) {
    const Usage& usage = member.usage[phase];
    if (usage.batches != 0) batch_rates.push_back(static_cast<double>(usage.batches) / usage.seconds);
  }
  const double batches_per_second = median(batch_rates);
  raise("batches_per_second", batches_per_second);
  for (std::size_t member = 0; member < members_.size(); ++member) {
    const Usage& usage = members_[member].usage[phase];
    if (usage.seconds <= 0) continue;
    const double cores = usage.cpu_s / usage.seconds;
    report.tracker_cpu_cores += usage.cpu_s / length;
    if (!workload_.machine.is_coordinator(member)) host_cores.push_back(cores);
    raise(workload_.machine.is_coordinator(member) ? "busiest_coordinator_cores" : "busiest_agent_cores",
          cores);
    raise("busiest_etcd_cores", usage.etcd_cpu_s / usage.seconds);
    raise("busiest_bytes_per_second", std::round(static_cast<double>(usage.bytes) / usage.seconds));
    if (batches_per_second > 0) {
      raise("busiest_messages_per_batch",
            static_cast<double>(usage.messages) / usage.seconds / batches_per_second);
    }
  }
  for (const auto& [key, times] : stages_us_) {
    if (key.first == phase) report.extra[key.second] = median(times);
  }
  report.extra["median_agent_cores"] = median(host_cores);
}

void Findings::describe_verdicts(std::size_t phase, workload::RunReport& report) const {
  const Verdicts& verdicts = verdicts_[phase];
  workload::PhaseReport& out = report.phases[phase];
  if (verdicts.accept_times.count() != 0)
    out.extra_latencies["accepted_us"] = verdicts.accept_times.percentiles();
  if (verdicts.in_force_times.count() != 0)
    out.extra_latencies["in_force_us"] = verdicts.in_force_times.percentiles();
  if (verdicts.healthy_times.count() != 0)
    out.extra_latencies["healthy_us"] = verdicts.healthy_times.percentiles();
  if (verdicts.refusal_times.count() != 0)
    out.extra_latencies["refused_us"] = verdicts.refusal_times.percentiles();
  if (verdicts.unknown != 0) out.extra["replaces_unknown"] = static_cast<double>(verdicts.unknown);
  if (verdicts.late != 0 && !rules_.outside_faults) {
    report.problems.push_back(
        fmt::format("{} replacements of {} had no verdict within 1 s", verdicts.late, out.name));
  }
  if (!workload_.phases[phase].overload || verdicts.accept_times.count() == 0) return;
  std::vector<double> accepted;
  for (const MemberIndex member : members_of_writers(workload_)) {
    accepted.push_back(static_cast<double>(members_[member].accepted[phase]));
  }
  if (!accepted.empty())
    out.extra["least_over_most_accepted"] =
        std::ranges::min(accepted) / std::max(1.0, std::ranges::max(accepted));
}

void Findings::describe_last_frees(workload::RunReport& report) const {
  std::vector<workload::Histogram> times(workload_.phases.size());
  for (const auto& [position, sample] : sampled_) {
    if (!sample.begun || sample.last_freed == 0) continue;
    times[phase_at(workload_, workload::Duration(*sample.begun - start_))].record(
        std::max<Nanoseconds>(0, sample.last_freed - *sample.begun));
  }
  for (std::size_t phase = 0; phase < times.size(); ++phase) {
    if (times[phase].count() != 0)
      report.phases[phase].extra_latencies["last_host_free_us"] = times[phase].percentiles();
  }
}

void Findings::require_every_fault(workload::RunReport& report) const {
  for (std::size_t index = 0; index < workload_.faults.size(); ++index) {
    const workload::Fault& fault = workload_.faults[index];
    if (!hits_agents(fault) || faults_.contains(index)) continue;
    report.problems.push_back(fmt::format("the fault due at {:.2f} s never struck", seconds(fault.at)));
  }
}

void Findings::describe_faults(workload::RunReport& report) const {
  for (const auto& [index, fault] : faults_) {
    report.faults.push_back(fault);
    // Another coordinator takes over at once. A host holds frees until it is back.
    const workload::Fault& planned = workload_.faults[index];
    const bool takeover = planned.target == workload::FaultTarget::kRoot && planned.count == 1;
    const double recovery_s = timeline_.recovery(takeover ? fault.at_s : fault.until_s);
    report.extra[fmt::format("fault{}_recovery_s", index)] = recovery_s;
    report.extra[fmt::format("fault{}_slowest_s", index)] =
        timeline_.slowest(fault.at_s, fault.until_s + std::max(recovery_s, seconds(kRecovery)));
  }
  std::ranges::stable_sort(report.faults, {}, &workload::FaultReport::at_s);
}

workload::RunReport Findings::report() const {
  workload::HostResult sum = sum_;
  sum.violations += skipped_;
  sum.calm_scheduled = rules_.applies_updates && !rules_.outside_faults ? calm_replacements() : 0;
  if (rules_.outside_faults) {
    sum.causes.clear();
    sum.reports.clear();
  }
  workload::RunReport report = make_report(workload_, rules_.level, sum);
  if (rules_.outside_faults) {
    report.reports = sum_.reports;
  } else {
    judge_stalls_at_root(report);
    require_every_fault(report);
  }

  if (rules_.leaves_hosts_out) judge_left_out(report);
  judge_replicas(report);
  double from_s = 0;
  for (std::size_t phase = 0; phase < workload_.phases.size(); ++phase) {
    describe_phase(phase, from_s, report.phases[phase]);
    describe_verdicts(phase, report);
    from_s += seconds(workload_.phases[phase].duration);
  }
  describe_last_frees(report);
  describe_faults(report);
  report.extra["hosts"] = workload_.machine.hosts;
  report.extra["slowest_join_s"] = slowest_join_s_;
  report.extra["longest_halt_s"] = timeline_.longest_halt();
  report.extra["lags_judged"] = static_cast<double>(lags_judged_);
  return report;
}

}  // namespace gracetree::fleet
