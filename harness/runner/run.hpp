// A whole run on one host: the domain, the table, the processes and the cleaning up.
#pragma once

#include <functional>

#include "harness/runner/host_run.hpp"

namespace gracetree::workload {

// The workload of `gracetree run` with no file: harness/workloads/main.toml.
Workload main_job();

// Writes progress to standard error. Throws BadWorkload, before it starts, for a workload that does not fit.
// Call it before the process has other threads: it takes over SIGINT, SIGTERM and SIGHUP, which remove the
// domain and end the process.
RunReport run_on_one_host(const Workload& workload, const RunOptions& options);

}  // namespace gracetree::workload
