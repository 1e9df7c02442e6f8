#include "harness/runner/host_result.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace gracetree::workload {

void to_json(nlohmann::json& json, const Histogram& histogram) { json = histogram.pack(); }
void from_json(const nlohmann::json& json, Histogram& histogram) { histogram = Histogram::unpack(json); }

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultReport, kind, at_s, until_s, victims)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Cause, kind, name, from_s, until_s, due)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrackerReport, kind, name, at_s, detail)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PhaseResult, reads_per_second, paired_reads_per_second,
                                   interrupts_per_second, signals_per_second, housekeeper_cores, caller_cores,
                                   readers_held, replaced, refused, expedited_requested, expedited_refused,
                                   peak_retired_bytes, retire_to_free, writer_late, synchronize, expedited)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostResult, phases, reads, violations, wrong_answers, frees_accepted,
                                   frees_ran_once, frees_lost, frees_repeated, frees_interrupted,
                                   calm_scheduled, calm_accepted, idle_wakeups, idle_seconds_watched,
                                   leaked_blocks, peak_memory_bytes, table_digest, faults, causes, reports,
                                   problems)

namespace {

template <class Result, class... Fields>
void add(Result& sum, const Result& other, Fields... fields) {
  ((sum.*fields += other.*fields), ...);
}

template <class Item>
void append(std::vector<Item>& all, const std::vector<Item>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

void merge_phase(PhaseResult& sum, const PhaseResult& other) {
  using P = PhaseResult;
  add(sum, other, &P::reads_per_second, &P::interrupts_per_second, &P::signals_per_second,
      &P::housekeeper_cores, &P::caller_cores, &P::readers_held, &P::replaced, &P::refused,
      &P::expedited_requested, &P::expedited_refused);
  for (const int mode : {0, 1}) sum.paired_reads_per_second[mode] += other.paired_reads_per_second[mode];
  sum.peak_retired_bytes = std::max(sum.peak_retired_bytes, other.peak_retired_bytes);
  for (const auto histogram : {&P::retire_to_free, &P::writer_late, &P::synchronize, &P::expedited}) {
    (sum.*histogram).merge(other.*histogram);
  }
}

PhaseReport make_phase_report(const Phase& phase, const PhaseResult& result) {
  const double length = seconds(phase.duration);
  PhaseReport report{
      .name = phase.name,
      .reads_per_second = result.reads_per_second,
      .replaces_per_second = static_cast<double>(result.replaced) / length,
      .replaces_refused = result.refused,
      .retire_to_free = result.retire_to_free.percentiles(),
      .writer_late = result.writer_late.percentiles(),
      .synchronize = result.synchronize.percentiles(),
      .expedited_wait = result.expedited.percentiles(),
      .expedited = {result.expedited_requested, result.expedited.count(), result.expedited_refused},
      .peak_retired_bytes = result.peak_retired_bytes,
      .tracker_cpu_cores = result.housekeeper_cores + result.caller_cores};
  report.extra["housekeeper_cpu_cores"] = result.housekeeper_cores;
  report.extra["readers_held_at_safe_points"] = result.readers_held;
  if (const auto [tracked, bare] = result.paired_reads_per_second; bare > 0) {
    report.reads_per_second = tracked;
    report.reads_vs_none = tracked / bare;
  }
  if (phase.synchronize_per_second > 0) {
    report.extra["synchronize_per_second"] = static_cast<double>(report.synchronize.count) / length;
  }
  if (phase.interrupts_per_second > 0) {
    report.extra["interrupts_per_second"] = std::round(result.interrupts_per_second);
    report.extra["signals_per_second"] = std::round(result.signals_per_second);
  }
  return report;
}

}  // namespace

void HostResult::merge(const HostResult& other) {
  phases.resize(std::max(phases.size(), other.phases.size()));
  for (std::size_t i = 0; i < other.phases.size(); ++i) merge_phase(phases[i], other.phases[i]);
  using H = HostResult;
  add(*this, other, &H::reads, &H::violations, &H::wrong_answers, &H::frees_accepted, &H::frees_ran_once,
      &H::frees_lost, &H::frees_repeated, &H::frees_interrupted, &H::calm_scheduled, &H::calm_accepted,
      &H::idle_wakeups, &H::idle_seconds_watched, &H::leaked_blocks);
  peak_memory_bytes = std::max(peak_memory_bytes, other.peak_memory_bytes);
  append(faults, other.faults);
  append(causes, other.causes);
  append(reports, other.reports);
  append(problems, other.problems);
}

std::string HostResult::serialize() const {
  return nlohmann::json(*this).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

HostResult HostResult::deserialize(std::string_view text) { return nlohmann::json::parse(text); }

RunReport make_report(const Workload& workload, CheckLevel level, const HostResult& result) {
  RunReport report{
      .name = workload.name,
      .seed = workload.seed,
      .checker = {level, result.reads, result.violations, result.wrong_answers},
      .frees = {result.frees_accepted, result.frees_ran_once, result.frees_lost, result.frees_repeated},
      .schedule = {result.calm_scheduled, result.calm_accepted},
      .idle_wakeups = result.idle_wakeups,
      .leaked_blocks = result.leaked_blocks,
      .peak_memory_bytes = result.peak_memory_bytes,
      .faults = result.faults,
      .reports = result.reports,
      .problems = result.problems};
  for (std::size_t i = 0; i < result.phases.size(); ++i) {
    report.phases.push_back(make_phase_report(workload.phases.at(i), result.phases[i]));
  }
  std::ranges::stable_sort(report.faults, {}, &FaultReport::at_s);
  std::ranges::stable_sort(report.reports, {}, &TrackerReport::at_s);
  report.extra["idle_seconds_watched"] = std::round(result.idle_seconds_watched);
  if (result.frees_interrupted > 0) {
    report.extra["frees_interrupted"] = static_cast<double>(result.frees_interrupted);
  }
  append(report.problems, judge_reports(result.causes, result.reports));
  return report;
}

}  // namespace gracetree::workload
