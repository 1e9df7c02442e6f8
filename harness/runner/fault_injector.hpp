// Carries out single-host faults, and works out which reports each makes due or permits.
#pragma once

#include <deque>
#include <random>

#include "harness/runner/idle_audit.hpp"
#include "harness/runner/judge.hpp"
#include "harness/runner/timeline.hpp"
#include "harness/runner/worker_processes.hpp"

namespace gracetree::workload {

class FaultInjector {
 public:
  FaultInjector(const Board& board, WorkerProcesses& crew, IdleAudit& audit, Timeline& timeline);

  // Starts the fault now; the timeline carries it on. A processor or process that is already under a fault
  // is passed over, so there may be fewer victims than asked for.
  void inject(const Fault& fault);
  // Stops every process that is running. Nobody is then left to make a report, so none is due.
  void pause_host();
  void resume_host();
  // Reports whose deadline has not passed are no longer due, on processors whose names start with `prefix`.
  void excuse_due_reports(const std::string& prefix);
  // Ends every fault as soon as possible.
  void heal_all() { healing_ = true; }

  bool active() const { return active_ > 0; }
  // Outside every fault and the recovery after it.
  bool calm() const;
  // When the last report that is due will have had its time.
  Time reports_due_by() const;
  // Whether the processor was killed before a report on what it began at `at_s` fell due.
  bool killed_around(const std::string& name, double at_s) const;

  const std::vector<FaultReport>& faults() const { return faults_; }
  std::vector<Cause> causes() const { return {causes_.begin(), causes_.end()}; }
  const std::vector<std::string>& problems() const { return problems_; }

 private:
  // One victim's part in a fault.
  struct Hit {
    Fault fault;
    std::size_t report = 0;
    std::uint32_t victim = 0;  // a processor or a process
    Time began{};
  };

  bool free_processor(std::uint32_t processor) const;
  std::vector<std::uint32_t> choose_processors(const Fault& fault);
  std::vector<std::uint32_t> choose_processes(const Fault& fault);

  void stall(const Hit& hit);
  void take_offline(const Hit& hit);
  void miscount(const Hit& hit);
  void hit_process(const Hit& hit);
  void pause(const Hit& hit, ProcessorSlot* held);
  void kill(const Hit& hit, ProcessorSlot* held);
  ProcessorSlot* hold_a_reader(std::uint32_t process);

  std::vector<Cause*> stop_process(std::uint32_t process, const ProcessorSlot* held);

  bool over(const Hit& hit) const { return healing_ || Clock::now() >= hit.began + hit.fault.length; }
  void when(std::function<bool()> ready, Timeline::Action action);
  void finish(const Hit& hit);
  Cause& add_cause(const char* kind, std::string name, Time from, bool due);
  void end_cause(Cause& cause);

  const Board& board_;
  WorkerProcesses& crew_;
  IdleAudit& audit_;
  Timeline& timeline_;
  std::mt19937_64 random_;
  std::vector<bool> process_hit_;
  std::vector<std::uint32_t> paused_with_host_;
  std::vector<Cause*> host_causes_;
  std::uint32_t active_ = 0;
  bool healing_ = false;
  Time last_ended_{};
  std::vector<FaultReport> faults_;
  std::deque<Cause> causes_;  // never moves its elements
  std::vector<std::string> problems_;
};

}  // namespace gracetree::workload
