// The options and the ending that `gracetree run` and `gracetree-bench` share.
#pragma once

#include <CLI/CLI.hpp>

#include "harness/runner/host_run.hpp"

namespace gracetree::workload {

inline constexpr int kExitBadInput = 2;

struct RunArguments {
  std::string file;  // empty: the main job
  std::optional<std::uint64_t> seed;
  std::optional<CheckLevel> check;
  bool json = false;
  bool details = false;
  RunOptions options;
};

void add_run_arguments(CLI::App& command, RunArguments& arguments);

// Loads the workload, and settles `arguments.options`. Throws BadWorkload.
Workload prepare_run(RunArguments& arguments);
// Prints the report, and returns the exit code: 0 if every promise held, and otherwise 1.
int print_report(const RunReport& report, const RunArguments& arguments);

// Adds the hidden subcommand by which the program starts its reader and writer processes.
void add_worker_command(CLI::App& program);

}  // namespace gracetree::workload
