#include "harness/fleet/run.hpp"

#include "cli/command.hpp"

namespace gracetree::cli {
namespace {

void add_run(CLI::App& program) {
  const auto arguments = std::make_shared<workload::RunArguments>();
  CLI::App* command = program.add_subcommand("run", "Run a workload, and check that every promise held");
  workload::add_run_arguments(*command, *arguments);
  const auto hosts = std::make_shared<fleet::Arguments>();
  fleet::add_arguments(program, *command, *hosts);
  command->callback([arguments, hosts] {
    const workload::Workload job = workload::prepare_run(*arguments);
    throw CLI::RuntimeError(fleet::run(job, *arguments, *hosts));
  });
  workload::add_worker_command(program);
}

const CommandRegistration kRegistration(add_run);

}  // namespace
}  // namespace gracetree::cli
