// gracetree settings get|set: the cluster's settings, which the log keeps.
#include "cluster/config/settings.hpp"

#include <fmt/format.h>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"

namespace gracetree::cli {
namespace {

struct Arguments {
  ClusterOptions cluster;
  std::string key;
  std::string value;
};

void get(const Arguments& arguments) {
  if (!arguments.key.empty()) cluster::require_setting(arguments.key);
  const auto config = arguments.cluster.config();
  const auto settings = cluster::Client(config, arguments.cluster.member(config)).settings();
  if (!arguments.key.empty()) return fmt::print("{}\n", settings.at(arguments.key));
  for (const auto& [key, value] : settings) fmt::print("{} = {}\n", key, value);
}

void set(Arguments arguments) {
  cluster::require_setting(arguments.key);
  if (arguments.key.ends_with("_bytes") && arguments.value.ends_with('B'))
    CLI::AsSizeValue(true)(arguments.value);
  const std::uint64_t value = cluster::parse_setting(arguments.key, arguments.value);
  const auto config = arguments.cluster.config();
  cluster::Client(config, arguments.cluster.member(config)).set_setting(arguments.key, arguments.value);
  fmt::print("{} = {}\n", arguments.key, cluster::spell_setting(arguments.key, value));
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* settings = app.add_subcommand("settings", "The running cluster's settings")->require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  auto* command = settings->add_subcommand("get", "Show one setting, or all");
  command->add_option("KEY", arguments->key, "Its name in the cluster file");
  arguments->cluster.add_to(*command);
  command->callback([arguments] { get(*arguments); });
  command = settings->add_subcommand("set", "Change one on every member, with no restart");
  command->add_option("KEY", arguments->key, "Its name in the cluster file")->required();
  command
      ->add_option("VALUE", arguments->value,
                   "A number, a size such as 500MB, or for reclaim cluster or host")
      ->required();
  arguments->cluster.add_to(*command);
  command->callback([arguments] { set(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
