#include <iostream>
#include <vector>

#include "cli/command.hpp"

namespace gracetree::cli {
namespace {

std::vector<CommandRegistration::Add>& commands() {
  static std::vector<CommandRegistration::Add> all;
  return all;
}

}  // namespace

CommandRegistration::CommandRegistration(Add add) { commands().push_back(add); }

}  // namespace gracetree::cli

int main(int argc, char** argv) {
  using namespace gracetree::cli;
  CLI::App app{"Hierarchical RCU grace period tracker", "gracetree"};
  app.set_version_flag("--version", GRACETREE_VERSION);
  app.require_subcommand(1);
  for (const auto add : commands()) add(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  } catch (const std::exception& error) {
    std::cerr << "gracetree: " << error.what() << '\n';
    return kExitBadInput;
  }
  return 0;
}
