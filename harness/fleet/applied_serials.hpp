// A replica's record of which submissions it has applied. It is part of the replicated state: it outlives a
// killed agent and travels in snapshots, so at the end it shows what the log really kept.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <iosfwd>

#include "harness/fleet/serial_set.hpp"

namespace gracetree::fleet {

// A submission's serial is its writer's number above a count that rises by one.
inline constexpr int kSerialCountBits = 48;
inline constexpr std::uint32_t kMaxWriters = 16'384;

// All-zero bytes are an empty set. One thread writes it, and may be killed at any instruction.
class AppliedSerials {
 public:
  // `again` says that a killed agent may have recorded this position in whole or part.
  void record(std::uint64_t position, std::uint64_t serial, bool again);
  void save(std::ostream& out) const;
  void load(std::istream& in);

  [[nodiscard]] SerialSet serials() const;
  // Counts a serial as often as it was recorded.
  [[nodiscard]] std::uint64_t records() const;
  [[nodiscard]] std::uint64_t position() const { return newest().position; }
  // Equal on replicas that met the same serials at the same positions.
  [[nodiscard]] std::uint64_t history() const { return newest().hash; }

 private:
  struct Run {
    std::uint64_t first;
    std::uint64_t end;
  };
  struct Step {
    std::uint64_t position;
    std::uint64_t hash;
  };
  static constexpr std::size_t kMaxRuns = std::size_t{1} << 20;

  [[nodiscard]] const Step& newest() const { return steps_[steps_[1].position > steps_[0].position ? 1 : 0]; }

  std::array<Step, 2> steps_;  // the older one is overwritten, hash first
  std::uint64_t run_count_;
  std::array<std::uint32_t, kMaxWriters> open_run_;  // by writer: index + 1
  std::array<Run, kMaxRuns> runs_;
};

}  // namespace gracetree::fleet
