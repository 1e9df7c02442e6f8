// What the status commands see at one moment. JSON, text and metrics are all drawn from it.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "gracetree/classifier/cluster.hpp"
#include "gracetree/cluster_types.hpp"
#include "gracetree/heap_usage.hpp"
#include "gracetree/snapshot.hpp"

namespace gracetree::observe {

struct DomainSample {
  std::string name;
  Snapshot snapshot;
  std::optional<HeapUsage> heap;  // it takes time in proportion to the heap, so only `status` asks
  std::optional<std::chrono::microseconds> staleness{};  // of a cluster's replica

  std::size_t count(Mode mode) const {
    return static_cast<std::size_t>(std::ranges::count(snapshot.processors, mode, &ProcessorInfo::mode));
  }

  // A process that is stopped or frozen has a housekeeper, but keeps no house.
  std::size_t housekeeping_processes() const {
    return snapshot.housekeeping_overdue < std::chrono::seconds(2) ? snapshot.processes.size() : 0;
  }

  // The processors that hold the oldest grace period or have stayed in one section, longest first.
  std::vector<ProcessorInfo> holders() const {
    std::vector<ProcessorInfo> found;
    for (const auto& processor : snapshot.processors) {
      if (processor.holds_grace_period || processor.held_for.count() > 0) found.push_back(processor);
    }
    std::ranges::stable_sort(found, std::greater{}, &ProcessorInfo::held_for);
    return found;
  }
};

// A domain or cluster that could not be read.
struct Failure {
  std::string target;
  std::string cause;
};

struct TableSample {
  classifier::TableInfo info;
  std::vector<classifier::RuleCount> counts;
};

struct Sample {
  std::chrono::steady_clock::time_point taken = std::chrono::steady_clock::now();
  std::vector<DomainSample> domains;
  std::optional<cluster::Status> cluster;
  std::vector<cluster::NodeStatus> coordinators;  // only if there is no root
  std::optional<cluster::ProcessorCounts> cluster_processors;
  std::optional<classifier::TableStatus> table;        // of the member that was asked
  std::vector<std::string> tables_in_rollout;          // the same
  std::vector<TableSample> tables;                     // the same, only for metrics
  std::optional<std::uint64_t> cluster_retired_limit;  // the same
  std::vector<Failure> failures;
};

inline double seconds(std::chrono::nanoseconds time) { return std::chrono::duration<double>(time).count(); }

// The longest recent time of each stage of a record's way, as the root and the member that was asked see it.
inline std::vector<std::pair<const char*, std::chrono::microseconds>> stage_times(
    const cluster::Status& status) {
  return {{"host_queue", status.local.times.queue}, {"root_queue", status.times.queue},
          {"commit", status.times.commit},          {"wave", status.times.wave},
          {"apply", status.local.times.apply},      {"local_grace", status.local.times.grace}};
}

// From a time in seconds since 1970 until now.
inline std::chrono::seconds since(std::int64_t unix_s) {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now().time_since_epoch()) -
         std::chrono::seconds(unix_s);
}

constexpr std::string_view to_string(Mode mode) {
  return mode == Mode::busy ? "busy" : mode == Mode::idle ? "idle" : "offline";
}

// A cluster's position or incarnation, as a plain number.
template <class Enum>
constexpr std::uint64_t number(Enum value) {
  return static_cast<std::uint64_t>(value);
}

}  // namespace gracetree::observe
