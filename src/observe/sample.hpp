// What the status commands see at one moment. JSON, text and metrics are all drawn from it.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "gracetree/cluster_types.hpp"
#include "gracetree/snapshot.hpp"

namespace gracetree::observe {

struct DomainSample {
  std::string name;
  Snapshot snapshot;

  std::size_t count(Mode mode) const {
    return static_cast<std::size_t>(std::ranges::count(snapshot.processors, mode, &ProcessorInfo::mode));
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

struct Sample {
  std::chrono::steady_clock::time_point taken = std::chrono::steady_clock::now();
  std::vector<DomainSample> domains;
  std::optional<cluster::Status> cluster;
  std::optional<cluster::ProcessorCounts> cluster_processors;
  std::vector<Failure> failures;
};

inline double seconds(std::chrono::nanoseconds time) { return std::chrono::duration<double>(time).count(); }

constexpr std::string_view to_string(Mode mode) {
  return mode == Mode::busy ? "busy" : mode == Mode::idle ? "idle" : "offline";
}

// A cluster's position or incarnation, as a plain number.
template <class Enum>
constexpr std::uint64_t number(Enum value) {
  return static_cast<std::uint64_t>(value);
}

}  // namespace gracetree::observe
