// Runs one host's readers, writers, phases and faults on a domain that already holds the table.
#pragma once

#include <memory>
#include <thread>

#include "harness/runner/busy_assigner.hpp"
#include "harness/runner/fault_injector.hpp"
#include "harness/runner/host_setup.hpp"
#include "harness/runner/interrupts.hpp"
#include "harness/runner/meter.hpp"
#include "harness/runner/tracker.hpp"

namespace gracetree::workload {

// Use it from one thread, in the order of the members below. The processes end with that thread.
class HostRun {
 public:
  // `workload` is this host's share. Its faults are injected on time. Throws BadWorkload.
  HostRun(const Workload& workload, const TableSource& table, const HostOptions& options);
  ~HostRun();

  const Board& board() const { return board_; }

  // Starts the processes, and returns when they are ready. It moves this thread to the housekeeping cores.
  void start();
  // The first phase starts at `start`, which may be past. Busy readers start at once.
  void begin(Time start);
  // Returns false, early, once a process has ended that no fault killed.
  bool run_until(Time time);
  void inject(const Fault& fault) { faults_.inject(fault); }
  // Faults of the whole host. After kill_all(), which returns the figures so far, only the destructor is
  // left.
  void pause_all() { faults_.pause_host(); }
  void resume_all() { faults_.resume_host(); }
  HostResult kill_all();
  // Ends the faults, and brings readers and writers to rest.
  void stop_load();
  // Waits for every free, stops the processes, and audits the heap and the checker's stream.
  HostResult finish();

 private:
  HostResult result_so_far();
  void enter_phase(std::uint32_t phase);
  void plan_churn(std::uint32_t phase);
  void tick();
  void audit_in_background(const std::stop_token& stop);
  void sample_memory();
  bool wait_for(Duration limit, const std::function<bool()>& done);
  void set_stage(Stage stage);
  void read_notices(HostResult& result) const;

  Workload workload_;
  const TrackerType& tracker_;
  std::uint32_t rules_;
  CorePlan cores_;
  std::unique_ptr<check::Session> own_session_;
  check::Session* session_;  // null with --check inline
  Board board_;
  Domain domain_;
  WorkerProcesses crew_;
  Timeline timeline_;
  BusyAssigner roster_;
  IdleAudit audit_;
  FaultInjector faults_;
  Meter meter_;
  bool loading_ = false;
  bool was_calm_ = false;
  bool failed_ = false;
  std::uint64_t peak_memory_ = 0;
  std::vector<std::string> problems_;
  std::optional<InterruptSenders> interrupts_;
  std::jthread auditor_;
};

}  // namespace gracetree::workload
