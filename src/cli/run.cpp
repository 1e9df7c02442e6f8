// `gracetree run` hands over to a program of its own, so that the agent's binary has no fault injector.
#include "cli/command.hpp"
#include "cli/hand_over.hpp"

namespace gracetree::cli {
namespace {

void add_run(CLI::App& program) {
  CLI::App* command = program.add_subcommand("run", "Run a workload, and check that every promise held");
  command->set_help_flag();
  command->prefix_command();
  command->callback([command] {
    std::vector<std::string> words = command->remaining();
    words.insert(words.begin(), "run");
    hand_over("gracetree-run", std::move(words));
  });
}

const CommandRegistration kRegistration(add_run);

}  // namespace
}  // namespace gracetree::cli
