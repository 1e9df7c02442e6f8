// gracetree settings get|set|describe: the cluster's settings.
#include "cluster/config/settings.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

struct Arguments {
  ClusterOptions cluster;
  std::string key;
  std::string value;
  bool json = false;
  remote::Servers servers;

  // Gives `work` a cluster::Client or a remote::Client.
  auto ask(auto work) const {
    if (servers.addresses.empty()) {
      const auto config = cluster.config();
      cluster::Client client(config, cluster.member(config));
      return work(client);
    }
    const auto client = remote_api().connect(servers, cluster::ClientOptions{}.timeout, {});
    return or_broken([&] { return work(*client); });
  }
};

void get(const Arguments& arguments) {
  if (!arguments.key.empty()) cluster::require_setting(arguments.key);
  const auto settings = arguments.ask([](auto& client) { return client.settings(); });
  if (!arguments.key.empty()) return fmt::print("{}\n", settings.at(arguments.key));
  for (const auto& [key, value] : settings) fmt::print("{} = {}\n", key, value);
}

void set(Arguments arguments) {
  cluster::require_setting(arguments.key);
  if (arguments.key.ends_with("_bytes") && arguments.value.ends_with('B')) {
    for (const CLI::Validator& step : {decimal(true), CLI::Validator(CLI::AsSizeValue(true))}) {
      if (const std::string fault = step(arguments.value); !fault.empty())
        throw cluster::Error(fmt::format("{}: {}", arguments.key, fault));
    }
  }
  const std::uint64_t value = cluster::parse_setting(arguments.key, arguments.value);
  arguments.ask([&](auto& client) { client.set_setting(arguments.key, arguments.value); });
  fmt::print("{} = {}\n", arguments.key, cluster::spell_setting(arguments.key, value));
}

void describe(const Arguments& arguments) {
  auto listed = nlohmann::ordered_json::array();
  for (const auto& key : cluster::describe_keys()) {
    listed.push_back({{"name", key.name},
                      {"place", key.place},
                      {"default", key.default_value},
                      {"range", key.range},
                      {"meaning", key.meaning}});
    if (arguments.json) continue;
    fmt::print("{} = {}  ({}{}{})\n    {}\n", key.name, key.default_value,
               key.place == "log"    ? "change it with `settings set`"
               : key.place == "file" ? "at the top of the cluster file"
                                     : fmt::format("for each {}", key.place),
               key.range.empty() ? "" : "; ", key.range, key.meaning);
  }
  if (arguments.json) fmt::print("{}\n", listed.dump());
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* settings = app.add_subcommand("settings", "The running cluster's settings")->require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  auto* command = settings->add_subcommand("get", "Show one setting, or all");
  command->add_option("KEY", arguments->key, "Its name in the cluster file");
  arguments->cluster.add_to(*command);
  add_servers(*command, arguments->servers);
  command->callback([arguments] { get(*arguments); });
  command = settings->add_subcommand("set", "Change one on every member, with no restart");
  command->add_option("KEY", arguments->key, "Its name in the cluster file")->required();
  command
      ->add_option("VALUE", arguments->value,
                   "A number, a size such as 500MB, or for reclaim cluster or host")
      ->required();
  arguments->cluster.add_to(*command);
  add_servers(*command, arguments->servers);
  command->callback([arguments] { set(*arguments); });
  command = settings->add_subcommand("describe", "Explain every key of the cluster file, with its default");
  command->add_flag("--json", arguments->json, "Print JSON");
  command->callback([arguments] { describe(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
