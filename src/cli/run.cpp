#include "workload/run.hpp"

#include "cli/command.hpp"
#include "workload/command_line.hpp"

namespace gracetree::cli {
namespace {

void add_run(CLI::App& program) {
  const auto arguments = std::make_shared<workload::RunArguments>();
  CLI::App* command = program.add_subcommand("run", "Run a workload, and check that every promise held");
  workload::add_run_arguments(*command, *arguments);
  command->callback([arguments] {
    const workload::Workload job = workload::prepare_run(*arguments);
    if (job.machine.hosts > 1) throw workload::BadWorkload("machine.hosts: this build runs one host");
    throw CLI::RuntimeError(workload::print_report(run_on_one_host(job, arguments->options), *arguments));
  });
  workload::add_worker_command(program);
}

const CommandRegistration kRegistration(add_run);

}  // namespace
}  // namespace gracetree::cli
