// `gracetree run` hands over to a program of its own, so that the agent's binary has no fault injector.
#include <unistd.h>

#include <filesystem>
#include <system_error>

#include "cli/command.hpp"

namespace gracetree::cli {
namespace {

[[noreturn]] void become_runner(std::vector<std::string> words) {
  const auto runner = std::filesystem::read_symlink("/proc/self/exe").replace_filename("gracetree-run");
  words.insert(words.begin(), {runner.string(), "run"});
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  execv(runner.c_str(), arguments.data());
  throw std::system_error(errno, std::generic_category(), "cannot start " + runner.string());
}

void add_run(CLI::App& program) {
  CLI::App* command = program.add_subcommand("run", "Run a workload, and check that every promise held");
  command->set_help_flag();
  command->prefix_command();
  command->callback([command] { become_runner(command->remaining()); });
}

const CommandRegistration kRegistration(add_run);

}  // namespace
}  // namespace gracetree::cli
