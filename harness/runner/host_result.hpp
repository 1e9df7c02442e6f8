// One host's measurements, in a form that can be sent and added to other hosts' before it is reduced.
#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "harness/runner/histogram.hpp"
#include "harness/runner/judge.hpp"
#include "harness/runner/report.hpp"

namespace gracetree::workload {

struct PhaseResult {
  // Rates are over the whole phase, also where the host ran for only part of it.
  double reads_per_second = 0;
  std::array<double, 2> paired_reads_per_second{};  // with the tracker, and without
  double interrupts_per_second = 0;
  double signals_per_second = 0;
  double housekeeper_cores = 0;
  double caller_cores = 0;  // writers in the tracker, and readers in its slow paths
  double readers_held = 0;  // at safe points, on average
  std::uint64_t replaced = 0;
  std::uint64_t refused = 0;
  std::uint64_t expedited_requested = 0;
  std::uint64_t expedited_refused = 0;
  std::uint64_t peak_retired_bytes = 0;
  Histogram retire_to_free;
  Histogram writer_late;
  Histogram synchronize;
  Histogram expedited;
};

struct HostResult {
  std::vector<PhaseResult> phases;
  std::uint64_t reads = 0;
  std::uint64_t violations = 0;
  std::uint64_t wrong_answers = 0;
  std::uint64_t frees_accepted = 0;
  std::uint64_t frees_ran_once = 0;
  std::uint64_t frees_lost = 0;
  std::uint64_t frees_repeated = 0;
  std::uint64_t frees_interrupted = 0;  // by a kill; the count of leaked blocks vouches for these
  std::uint64_t calm_scheduled = 0;
  std::uint64_t calm_accepted = 0;
  std::uint64_t idle_wakeups = 0;
  double idle_seconds_watched = 0;
  std::uint64_t leaked_blocks = 0;
  std::uint64_t peak_memory_bytes = 0;
  std::uint64_t table_digest = 0;  // from the external checker; merge() leaves it alone
  std::vector<FaultReport> faults;
  std::vector<Cause> causes;
  std::vector<TrackerReport> reports;
  std::vector<std::string> problems;

  // Adds counts and rates, and keeps the larger of each peak.
  void merge(const HostResult& other);

  std::string serialize() const;
  static HostResult deserialize(std::string_view text);
};

// Reduces the histograms and judges the tracker's reports.
RunReport make_report(const Workload& workload, CheckLevel level, const HostResult& result);

void to_json(nlohmann::json& json, const Histogram& histogram);
void from_json(const nlohmann::json& json, Histogram& histogram);

}  // namespace gracetree::workload
