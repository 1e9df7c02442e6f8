// `gracetree status`: one look at domains or a cluster.
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "cli/health.hpp"
#include "cli/rules_session.hpp"
#include "cli/status_target.hpp"
#include "observe/json.hpp"
#include "observe/text.hpp"

namespace gracetree::cli {
namespace {

struct StatusArguments {
  StatusTarget target{StatusTarget::Reach::every_block};
  remote::Servers servers;
  bool json = false;
  bool check = false;
};

void check(const StatusArguments& arguments) {
  const std::vector<Health> members = health_of(arguments.target.cluster());
  auto list = nlohmann::ordered_json::array();
  for (const Health& member : members)
    list.push_back({{"name", member.name},
                    {"ready", member.is_ready()},
                    {"problem", observe::valid_utf8(member.problem)}});
  std::cout << (arguments.json ? list.dump(2) + '\n' : readable_text(members));
  if (!std::ranges::all_of(members, &Health::is_ready)) throw CLI::RuntimeError(kExitBroken);
}

void ask_server(const StatusArguments& arguments) {
  constexpr std::chrono::seconds kTimeout{10};
  const auto client = remote_api().connect(arguments.servers, kTimeout, {});
  std::cout << or_broken([&] { return client->status(arguments.json); });
}

void status(const StatusArguments& arguments) {
  if (arguments.check) return check(arguments);
  if (!arguments.servers.addresses.empty()) return ask_server(arguments);
  observe::Sample sample = arguments.target.sample();
  if (!arguments.json && sample.cluster)
    observe::add_coordinators(sample, arguments.target.cluster().config());
  std::cout << (arguments.json ? observe::json_text(sample) + '\n' : observe::readable_text(sample));
  if (!sample.failures.empty()) throw CLI::RuntimeError(kExitBadInput);
}

const CommandRegistration registration([](CLI::App& app) {
  auto arguments = std::make_shared<StatusArguments>();
  auto* command = app.add_subcommand("status", "Show domains or a cluster, and who holds the grace period");
  arguments->target.add_to(*command);
  command->add_flag("--json", arguments->json, "Print JSON, with every list whole");
  command
      ->add_flag("--check", arguments->check,
                 "Only say whether this machine's members are ready, and exit with 1 if not")
      ->excludes("domains");
  add_servers(*command, arguments->servers);
  command->get_option("--server")->excludes("domains", "--check", "--directory", "--group-access");
  command->callback([arguments] { status(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
