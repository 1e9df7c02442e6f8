#include "harness/runner/host_setup.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "harness/runner/tracker.hpp"

namespace gracetree::workload {

// The checker inherits the cores of the thread that starts it.
std::unique_ptr<check::Session> start_checker(const Workload& workload, std::uint32_t rules,
                                              const std::vector<int>& cores) {
  constexpr std::uint32_t kTrackerThreadsPerProcess = 64;

  const Machine& machine = workload.machine;
  std::uint32_t burst = 0;
  std::uint32_t depth = 0;
  for (const Phase& phase : workload.phases) {
    burst = std::max(burst, phase.burst);
    if (phase.interrupts_per_second > 0) depth = std::max(depth, phase.interrupt_depth);
  }
  // Each processor may have one for its reads, one for its replacements, and one for a miscount.
  const std::uint32_t streams = machine.processors * (3 + depth) +
                                (machine.processes + machine.writers + 1) * kTrackerThreadsPerProcess;
  const std::vector<int> own = allowed_cores();
  run_on(cores);
  auto session = std::make_unique<check::Session>(
      check::Options{.rules = rules, .streams = streams, .section_reads = std::max(burst, 256U)});
  run_on(own);
  return session;
}

void require_runnable(const Workload& workload, const RunOptions& options) {
  const Traits traits = find_tracker(options.tracker).traits;
  const auto refuse = [&](std::string_view key) {
    throw BadWorkload(fmt::format("{}: the tracker {} cannot do this", key, options.tracker));
  };
  for (const Phase& phase : workload.phases) {
    if (phase.interrupts_per_second > 0 && !traits.interrupts) refuse("phase.interrupts_per_second");
    if (phase.expedited_per_second > 0 && !traits.native) refuse("phase.expedited_per_second");
  }
  for (const Fault& fault : workload.faults) {
    const bool harmless = fault.kind == FaultKind::kStallReader || fault.kind == FaultKind::kOffline;
    if (!harmless && !traits.native) refuse(fmt::format("fault.kind = \"{}\"", to_string(fault.kind)));
  }
  plan_cores(workload.machine, options.check, allowed_cores());
  if (const std::uint64_t room = available_threads();
      workload.machine.processors / workload.machine.processors_per_thread > room) {
    throw BadWorkload(fmt::format("machine.processors: the system has room for only {} more threads", room));
  }
}

Plan make_plan(const Workload& workload, const HostOptions& options, const CorePlan& cores,
               const check::Session* session) {
  Plan plan;
  plan.tracker = options.tracker;
  plan.domain = options.domain;
  plan.check_path = session != nullptr ? session->path() : "";
  plan.remote_writes = options.remote_writes;
  plan.host = options.host;
  plan.reader_mode = options.reader_mode;
  plan.paired = options.paired;
  plan.replica = options.replica;
  plan.one_process = find_tracker(options.tracker).traits.one_process;
  plan.seed = workload.seed;
  plan.retired_limit = workload.table.retired_limit;
  plan.processors = workload.machine.processors;
  plan.processors_per_thread = workload.machine.processors_per_thread;
  plan.first_cpu = options.first_cpu;
  plan.reader_processes = workload.machine.processes;
  plan.writers = workload.machine.writers;
  for (const Load& load : workload.phases) plan.loads.at(plan.phases++) = load;
  plan.cores_reserved = cores.housekeepers.front() != cores.readers.front();
  plan.reader_cores = cores.readers;
  plan.writer_cores = cores.writers;
  plan.housekeeper_cores = cores.housekeepers;
  return plan;
}

}  // namespace gracetree::workload
