// `gracetree status`: one look at domains or a cluster.
#include <iostream>
#include <memory>

#include "cli/command.hpp"
#include "cli/status_target.hpp"
#include "observe/json.hpp"
#include "observe/text.hpp"

namespace gracetree::cli {
namespace {

struct StatusArguments {
  StatusTarget target{StatusTarget::Reach::every_block};
  bool json = false;
};

void status(const StatusArguments& arguments) {
  const observe::Sample sample = arguments.target.sample();
  std::cout << (arguments.json ? observe::json_text(sample) + '\n' : observe::readable_text(sample));
  if (!sample.failures.empty()) throw CLI::RuntimeError(kExitBadInput);
}

const CommandRegistration registration([](CLI::App& app) {
  auto arguments = std::make_shared<StatusArguments>();
  auto* command = app.add_subcommand("status", "Show domains or a cluster, and who holds the grace period");
  arguments->target.add_to(*command);
  command->add_flag("--json", arguments->json, "Print JSON, with every list whole");
  command->callback([arguments] { status(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
