// Turns the board's running counts into figures for each phase.
#pragma once

#include "harness/runner/host_result.hpp"
#include "harness/runner/worker_processes.hpp"

namespace gracetree::workload {

class Meter {
 public:
  Meter(const Board& board, WorkerProcesses& crew);

  // Ends the phase that is being measured, if any, and starts on `phase`, if any.
  void turn_to(std::optional<std::uint32_t> phase);
  // Call every few milliseconds. `calm`: no fault was active or being recovered from since the last call.
  void tick(std::uint64_t retired_bytes, bool calm);
  // With --paired: switches readers between the tracker and no synchronisation.
  void switch_mode();

  // Fills in the phases, the schedule and the readers' own checks.
  void read_into(HostResult& result) const;

 private:
  struct Mark {
    Time time{};
    std::array<std::uint64_t, 2> reads{};
    std::array<Duration, 2> mode_time{};
    std::uint64_t interrupts = 0;
    std::uint64_t signals = 0;
    Duration housekeeping{};
  };

  Mark mark();
  void count_mode_time(Time now);
  std::uint64_t scheduled_before(Time time) const;

  const Board& board_;
  WorkerProcesses& crew_;
  std::vector<PhaseResult> phases_;
  std::optional<std::uint32_t> phase_;
  Mark phase_start_;
  std::array<Duration, 2> mode_time_{};
  Time mode_counted_{};
  Time ticked_{};  // the last tick, and three figures as of then
  bool calm_ = false;
  std::uint64_t scheduled_ = 0;
  std::uint64_t accepted_ = 0;
  std::uint64_t calm_scheduled_ = 0;
  std::uint64_t calm_accepted_ = 0;
};

}  // namespace gracetree::workload
