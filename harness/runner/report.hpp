// What a run found, on one host or many. docs/reference/workloads.md defines each figure.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "harness/runner/histogram.hpp"
#include "harness/runner/workload.hpp"

namespace gracetree::workload {

enum class CheckLevel : std::uint8_t { kEveryRead, kInline };
std::string_view to_string(CheckLevel level);

struct PhaseReport {
  std::string name;
  double reads_per_second = 0;
  std::optional<double> reads_vs_none;
  double replaces_per_second = 0;
  std::uint64_t replaces_refused = 0;
  Percentiles retire_to_free;
  Percentiles writer_late;
  Percentiles synchronize;
  Percentiles expedited_wait;
  struct {
    std::uint64_t requested = 0;
    std::uint64_t completed = 0;
    std::uint64_t refused = 0;
  } expedited;
  std::uint64_t peak_retired_bytes = 0;
  double tracker_cpu_cores = 0;
  std::map<std::string, double> extra;                 // further figures, shown under their own names
  std::map<std::string, Percentiles> extra_latencies;  // likewise; names end in "_us"
};

struct FaultReport {
  FaultKind kind = FaultKind::kStallReader;
  double at_s = 0;
  double until_s = 0;
  std::vector<std::string> victims;
};

// Something that the tracker said. `kind` is "stall", "nesting", "crash" or "silent-host".
struct TrackerReport {
  std::string kind;
  std::string name;
  double at_s = 0;
  std::string detail;
};

struct RunReport {
  std::string name;
  std::string tracker = "gracetree";
  std::uint64_t seed = 0;
  struct {
    CheckLevel level = CheckLevel::kEveryRead;
    std::uint64_t reads = 0;
    std::uint64_t violations = 0;
    std::uint64_t wrong_answers = 0;
  } checker;
  struct {
    std::uint64_t accepted = 0;
    std::uint64_t ran_once = 0;
    std::uint64_t lost = 0;
    std::uint64_t repeated = 0;
  } frees;
  // Replacements that were due outside faults and their recovery, and how many of those were accepted.
  struct {
    std::uint64_t scheduled = 0;
    std::uint64_t accepted = 0;
  } schedule;
  std::uint64_t idle_wakeups = 0;
  std::uint64_t leaked_blocks = 0;
  std::uint64_t peak_memory_bytes = 0;
  std::vector<PhaseReport> phases;
  std::vector<FaultReport> faults;
  std::vector<TrackerReport> reports;
  std::map<std::string, double> extra;
  // Failures that the counts above do not show, such as a late or false report, one sentence each.
  std::vector<std::string> problems;

  // Every reason why the run is not ok: the counts, then `problems`.
  std::vector<std::string> failures() const;
  bool ok() const { return failures().empty(); }
};

std::string to_json(const RunReport& report);
enum class Detail : std::uint8_t { kSummary, kEverything };
std::string to_text(const RunReport& report, Detail detail = Detail::kSummary);

}  // namespace gracetree::workload
