// Adds up every member's evidence, and judges the run.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "harness/fleet/evidence.hpp"
#include "harness/fleet/timeline.hpp"

namespace gracetree::fleet {

class Findings {
 public:
  struct Rules {
    workload::CheckLevel level = workload::CheckLevel::kEveryRead;
    bool applies_updates = true;
    // Faults that the workload does not list may strike. Reports are then listed but not judged, any share of
    // replacements may be refused, and members may be missing at the end.
    bool outside_faults = false;
    // The replicas keep no serials, only a count of their changes.
    bool shipped_agent = false;
    // Writers go on without the hosts that the root names, so it may name only those that have a fault.
    bool leaves_hosts_out = false;
  };

  // `names` has one for each member.
  Findings(workload::Workload workload, std::vector<std::string> names, Rules rules);

  void add(MemberIndex member, const Evidence& evidence);
  void starts_at(Nanoseconds start) { start_ = start; }
  void heard_of_free(std::uint64_t through, Nanoseconds now) { frontier_.heard(through, now); }

  [[nodiscard]] std::uint64_t freed_through() const { return frontier_.latest(); }
  [[nodiscard]] const Timeline& timeline() const { return timeline_; }
  [[nodiscard]] workload::RunReport report() const;

 private:
  struct Member {
    std::optional<Settled> settled;
    std::vector<Usage> usage;             // summed, by phase
    std::vector<std::uint64_t> accepted;  // by phase
  };
  struct SampledPosition {
    std::optional<Nanoseconds> begun;
    Nanoseconds last_freed = 0;
  };

  void take(MemberIndex member, const WriterTick& tick);
  void take(MemberIndex member, const Measured& measured);
  void take(MemberIndex member, const Usage& usage);
  void take(MemberIndex member, const Lag& lag);
  void take(MemberIndex member, const Sightings& sightings);
  void take(MemberIndex member, const Joined& joined);
  void take(MemberIndex member, const Announced& announced);
  void take(MemberIndex member, const Struck& struck);
  void take(MemberIndex member, const Settled& settled) { members_[member].settled = settled; }
  void take(MemberIndex, const Finished&) {}

  void judge_stalls_at_root(workload::RunReport& report) const;
  void judge_left_out(workload::RunReport& report) const;
  void require_every_fault(workload::RunReport& report) const;
  void judge_revisions(const Settled& replica, workload::RunReport& report) const;
  void judge_replicas(workload::RunReport& report) const;
  void describe_phase(std::size_t phase, double from_s, workload::PhaseReport& report) const;
  void describe_verdicts(std::size_t phase, workload::RunReport& report) const;
  void describe_last_frees(workload::RunReport& report) const;
  void describe_faults(workload::RunReport& report) const;
  [[nodiscard]] std::uint64_t calm_replacements() const;

  workload::Workload workload_;
  std::vector<std::string> names_;
  Rules rules_;
  std::vector<Member> members_;
  workload::HostResult sum_;
  std::vector<Verdicts> verdicts_;
  std::map<std::uint64_t, SampledPosition> sampled_;
  std::map<std::pair<std::size_t, std::string>, std::vector<double>> stages_us_;  // by phase and stage
  Nanoseconds start_ = 0;
  SerialSet accepted_;
  SerialSet refused_;
  SerialSet revisions_;
  std::map<std::size_t, workload::FaultReport> faults_;
  std::vector<workload::TrackerReport> stalls_at_root_;
  std::set<std::string> left_out_;
  FreeFrontier frontier_;
  Timeline timeline_;
  std::uint64_t lags_judged_ = 0;
  std::uint64_t skipped_ = 0;
  double slowest_join_s_ = 0;
};

}  // namespace gracetree::fleet
