// gracetree coordinators list, add and remove.
#include "cli/coordinator_list.hpp"

#include <fmt/ranges.h>

#include <cstdio>
#include <nlohmann/json.hpp>

#include "cli/cluster_or_server.hpp"
#include "cli/command.hpp"
#include "cli/domain_removal.hpp"
#include "cluster/client/roster_client.hpp"
#include "cluster/config/host_list.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/local/local_cluster.hpp"
#include "cluster/store/etcd/mark.hpp"
#include "observe/text.hpp"
#include "service/new_hosts.hpp"

namespace gracetree::cli {
namespace {

namespace fs = std::filesystem;
using cluster::CoordinatorInfo;

struct Arguments {
  ClusterOptions cluster;
  remote::Servers servers;
  cluster::Member newcomer{.role = cluster::Role::kCoordinator, .address = ""};
  std::vector<std::string> names;
  std::string out;
  unsigned timeout_s = 30;

  [[nodiscard]] std::chrono::seconds timeout() const { return std::chrono::seconds(timeout_s); }
};

void print_json(const std::vector<CoordinatorInfo>& all) {
  auto list = nlohmann::ordered_json::array();
  for (const CoordinatorInfo& each : all) {
    list.push_back({{"name", each.name},
                    {"state", each.state},
                    {"votes", each.votes},
                    {"address", each.address},
                    {"port", each.port},
                    {"site", each.site},
                    {"detail", each.detail}});
  }
  fmt::print("{}\n", list.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

void print_table(const std::vector<CoordinatorInfo>& all) {
  std::vector<std::vector<std::string>> rows{
      {"NAME", "STATE", "VOTES", "ADDRESS", "PORT", "SITE", "WAITS FOR"}};
  for (const CoordinatorInfo& each : all) {
    rows.push_back({each.name, each.state, each.votes ? "yes" : "no", each.address, std::to_string(each.port),
                    each.site.empty() ? "-" : each.site, each.detail.empty() ? "-" : each.detail});
  }
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size() + 2);
  }
  for (const auto& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column)
      fmt::print("{:{}}", observe::printable(row[column]), std::max<std::size_t>(widths[column], 1));
    fmt::print("\n");
  }
}

void add(const Arguments& arguments) {
  const fs::path out = arguments.out;
  cluster::validate_address(arguments.newcomer);
  if (arguments.servers.addresses.empty()) {
    cluster::add_coordinator(arguments.cluster.file, arguments.newcomer, out, arguments.timeout());
  } else {
    if (exists(out / "cluster.toml"))
      throw cluster::Error(arguments.out + " has a cluster's files already; name a new folder");
    const auto client = remote_api().connect(arguments.servers, arguments.timeout(), {});
    cluster::make_directory(out / "tls");
    service::write_host_files(or_broken([&] { return client->add_coordinator(arguments.newcomer); }),
                              std::span(&arguments.newcomer, 1), out);
  }
  const auto theirs = cluster::Config::load(out / "cluster.toml");
  const cluster::Member& added = theirs.members[theirs.index_of(arguments.newcomer.name)];
  fmt::print(
      "added {0}, at {2} port {3}, with ports {4} and {5} for its etcd\nFrom {1}, give its machine "
      "cluster.toml, tls/ca.crt, tls/{0}.crt and tls/{0}.key, then run "
      "there:\n"
      "  gracetree agent --cluster cluster.toml --name {0}\n"
      "{6}\n",
      added.name, arguments.out, added.address, added.port, added.etcd_client_port, added.etcd_peer_port,
      theirs.coordinator_count() == 2
          ? "One coordinator grows to three in one step, so add another, and start both."
          : "It votes once it has caught up, as `gracetree coordinators list` shows.");
}

/// It dials the coordinators where ca.key is, and otherwise goes through a member that stays.
cluster::RosterClient reach_root(const Arguments& arguments, const cluster::Config& config) {
  if (!arguments.cluster.host.empty())
    return {config, config.index_of(arguments.cluster.host), arguments.timeout()};
  if (fs::exists(config.certificate_directory() / "ca.key")) return {config, arguments.timeout()};
  for (const cluster::MemberIndex member : cluster::running_members(config)) {
    if (std::ranges::count(arguments.names, config.members[member].name) == 0)
      return {config, member, arguments.timeout()};
  }
  throw cluster::Error("run this where ca.key is, or where another member's agent runs");
}

/// Once they are out of the cluster file, `down` would not find their agents or their domains.
void forget_here(const Arguments& arguments, const cluster::Config& config) {
  std::vector<cluster::MemberIndex> removed;
  for (cluster::MemberIndex member = 0; member < config.coordinator_count(); ++member) {
    if (std::ranges::count(arguments.names, config.members[member].name) != 0) removed.push_back(member);
  }
  for (const cluster::MemberIndex member : removed) {
    if (!fs::exists(config.directory_of(member))) continue;
    cluster::stop_members(config, {member});
    const std::string& domain = config.members[member].domain;
    remove_once_closed(std::vector{domain},
                       [](const std::string& name) { return Domain::remove_if_abandoned(name); });
    cluster::remove_file(cluster::etcd::mark_file(kDefaultDirectory, domain));
    fmt::print("the folder {} may be deleted\n", config.directory_of(member).string());
  }
  if (!removed.empty()) cluster::edit_coordinators(arguments.cluster.file, arguments.names, {});
}

void remove(const Arguments& arguments) {
  const auto tell = [&] {
    fmt::print("removed {}\n", fmt::join(arguments.names, " and "));
    std::fflush(stdout);
    fmt::print(stderr,
               "A removed coordinator's key is accepted until you run `gracetree certificates rotate`.\n");
  };
  if (!arguments.servers.addresses.empty()) {
    const auto client = remote_api().connect(arguments.servers, arguments.timeout(), {});
    or_broken([&] { client->remove_coordinators(arguments.names); });
    return tell();
  }
  const auto config = arguments.cluster.config();
  reach_root(arguments, config).remove_coordinators(arguments.names);
  tell();
  try {
    forget_here(arguments, config);
  } catch (const std::runtime_error& error) {
    throw Broken(fmt::format("that is done, but {} could not be changed to match: {}", arguments.cluster.file,
                             error.what()));
  }
}

}  // namespace

void add_list_commands(CLI::App& coordinators) {
  const auto target = std::make_shared<ClusterOrServer>();
  auto* command = coordinators.add_subcommand("list", "Show each coordinator's state, and whether it votes");
  target->add_to(*command);
  command->callback([target] {
    const auto all = target->ask([](auto& client) { return client.list_coordinators(); });
    target->json ? print_json(all) : print_table(all);
  });

  const auto arguments = std::make_shared<Arguments>();
  const auto define = [&](const char* verb, const char* summary, void (*run)(const Arguments&)) {
    auto* made = coordinators.add_subcommand(verb, summary);
    made->add_option("--timeout", arguments->timeout_s, "Seconds to wait")->capture_default_str();
    return made->callback([arguments, run] { change_members([&] { run(*arguments); }); });
  };
  command =
      define("add", "Admit a coordinator to the running cluster, and write its files; needs ca.key", add);
  command->add_option("name", arguments->newcomer.name, "A name that no coordinator has had")->required();
  command->add_option("--address", arguments->newcomer.address, "Its IP address or DNS name")->required();
  command
      ->add_option("--port", arguments->newcomer.port,
                   "Its port; etcd takes the next two. By default the others' port, or the next free one")
      ->check(CLI::Range(1, 65533));
  command->add_option("--site", arguments->newcomer.site, "The name of its site");
  command->add_option("--out", arguments->out, "The folder for its cluster file and certificates")
      ->required();
  add_cluster_file(*command, arguments->cluster.file);
  add_servers(*command, arguments->servers);

  command = define("remove", "Remove coordinators for good, while the others are all ready", remove);
  command->add_option("names", arguments->names, "The coordinators")->required();
  arguments->cluster.add_to(*command);
  add_servers(*command, arguments->servers);
}

}  // namespace gracetree::cli
