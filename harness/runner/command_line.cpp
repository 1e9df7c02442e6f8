#include "harness/runner/command_line.hpp"

#include <iostream>

#include "harness/runner/run.hpp"

namespace gracetree::workload {

void add_run_arguments(CLI::App& command, RunArguments& arguments) {
  command.add_option("FILE", arguments.file, "Workload file; by default the main job, sized to this machine")
      ->check([](const std::string& file) { return file.empty() ? "the name is empty" : ""; });
  command.add_flag("--json", arguments.json, "Print the report as JSON");
  command.add_flag("--details", arguments.details, "Print every measurement, in place of a summary");
  command
      .add_option_function<std::string>(
          "--check",
          [&](const std::string& level) {
            arguments.check = level == "inline" ? CheckLevel::kInline : CheckLevel::kEveryRead;
          },
          "every-read (the default) streams every read to the external checker; inline is for timing")
      ->check(CLI::IsMember({"every-read", "inline"}));
  command.add_option("--seed", arguments.seed, "Use this seed instead of the file's")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX).description(""));
}

Workload prepare_run(RunArguments& arguments) {
  RunOptions& options = arguments.options;
  options.check = arguments.check.value_or(options.paired ? CheckLevel::kInline : CheckLevel::kEveryRead);
  if (options.paired && options.check != CheckLevel::kInline) {
    throw BadWorkload("--paired needs --check inline: unsynchronised reads cannot go to the checker");
  }
  Workload workload = arguments.file.empty() ? main_job() : load_workload(arguments.file);
  workload.seed = arguments.seed.value_or(workload.seed);
  return workload;
}

int print_report(const RunReport& report, const RunArguments& arguments) {
  const Detail detail = arguments.details ? Detail::kEverything : Detail::kSummary;
  std::cout << (arguments.json ? to_json(report) : to_text(report, detail)) << std::flush;
  if (!std::cout) throw std::runtime_error("cannot write the report");
  return report.ok() ? 0 : 1;
}

void add_worker_command(CLI::App& program) {
  const auto arguments = std::make_shared<std::pair<std::string, std::uint32_t>>();
  CLI::App* command = program.add_subcommand(kWorkerCommand)->group("");
  command->add_option("BOARD", arguments->first)->required();
  command->add_option("PROCESS", arguments->second)->required();
  command->callback(
      [arguments] { throw CLI::RuntimeError(run_worker(arguments->first, arguments->second)); });
}

}  // namespace gracetree::workload
