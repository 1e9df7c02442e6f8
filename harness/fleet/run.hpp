// `gracetree run` with machine.hosts above 1. See docs/internals/fleet.md.
#pragma once

#include <CLI/CLI.hpp>

#include "harness/fleet/fabric.hpp"
#include "harness/runner/command_line.hpp"

namespace gracetree::fleet {

struct Arguments {
  std::string cluster_file;  // empty: every member runs on this machine
  std::string member;
  std::string director;
  std::string timeline_file;
  std::string directory;
  std::string reclaim = "cluster";
  bool local_table = false;
  bool outside_faults = false;
};

// Adds the options to `command`, and to `program` the hidden subcommand by which it starts its own processes.
// `fabrics` are those that this program has besides gracetree's.
void add_arguments(CLI::App& program, CLI::App& command, Arguments& arguments,
                   const std::vector<const Fabric*>& fabrics = {});

// Runs the workload on one host or many, as it says, prints the report and returns the exit code.
int run(const workload::Workload& workload, const workload::RunArguments& common, const Arguments& arguments,
        const std::vector<const Fabric*>& fabrics = {});

}  // namespace gracetree::fleet
