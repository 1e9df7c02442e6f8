// gracetree-bench: the runner and report of `gracetree run`, over any tracker.
#include <iostream>

#include "fleet/baselines.hpp"
#include "harness/fleet/run.hpp"

namespace gracetree::workload {
namespace {

int run_bench(int argc, char** argv) {
  const std::map<std::string, ReaderMode> modes = {
      {"plain", ReaderMode::kPlain}, {"yield", ReaderMode::kYield}, {"tuned", ReaderMode::kTuned}};
  CLI::App program{"Run a gracetree workload over any tracker", "gracetree-bench"};
  RunArguments arguments;
  std::string mode = "plain";
  add_run_arguments(program, arguments);
  const std::vector<const fleet::Fabric*> baselines = bench::baselines();
  std::vector<std::string> trackers = tracker_names();
  for (const fleet::Fabric* baseline : baselines) trackers.push_back(baseline->name());
  fleet::Arguments hosts;
  fleet::add_arguments(program, program, hosts, baselines);
  program.add_option("--tracker", arguments.options.tracker, "The tracker")
      ->check(CLI::IsMember(trackers))
      ->capture_default_str();
  program.add_option("--readers", mode, "How a peer's readers share cores")
      ->check(CLI::IsMember(modes))
      ->capture_default_str();
  program.add_flag("--paired", arguments.options.paired,
                   "Switch readers between the tracker and no synchronisation, and report reads_vs_none");
  add_worker_command(program);
  try {
    program.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : kExitBadInput;
  }
  arguments.options.reader_mode = modes.at(mode);
  const Workload workload = prepare_run(arguments);
  return fleet::run(workload, arguments, hosts, baselines);
}

}  // namespace
}  // namespace gracetree::workload

int main(int argc, char** argv) {
  try {
    return gracetree::workload::run_bench(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "gracetree-bench: " << error.what() << '\n';
    return gracetree::workload::kExitBadInput;
  }
}
