#include "cli/host_roster.hpp"

#include <fmt/format.h>

#include <fstream>

#include "classifier/cluster/client/layout_client.hpp"
#include "cli/domain_removal.hpp"
#include "cli/rules_session.hpp"
#include "cluster/client/roster_client.hpp"
#include "cluster/config/host_list.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/config/newcomers.hpp"
#include "cluster/config/revocations.hpp"
#include "cluster/io/files.hpp"
#include "cluster/local/local_cluster.hpp"
#include "service/new_hosts.hpp"

namespace gracetree::cli {
namespace {

using cluster::Member;

constexpr std::size_t kMaxListBytes = 8 << 20;

struct Arguments {
  ClusterOptions cluster;
  remote::Servers servers;
  Member host{.address = ""};
  std::string list;
  std::string out;
  unsigned timeout_s = 30;

  [[nodiscard]] std::chrono::seconds timeout() const { return std::chrono::seconds(timeout_s); }
};

std::vector<Member> read_list(const std::string& path) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path);
  std::string text(kMaxListBytes + 1, '\0');
  text.resize(static_cast<std::size_t>(file.read(text.data(), std::ssize(text)).gcount()));
  if (!file && !file.eof()) cluster::throw_errno("read", path);
  try {
    if (text.size() > kMaxListBytes) throw cluster::Error("a list of hosts has at most 8 MiB");
    return cluster::parse_newcomers(text);
  } catch (const cluster::Error& error) {
    throw cluster::Error(fmt::format("{}: {}", path, error.what()));
  }
}

/// The operator's file is the list by which certificates are renewed.
void edit_own_file(const Arguments& arguments, const std::function<void(const std::string& file)>& edit) {
  try {
    edit(arguments.cluster.file);
  } catch (const std::runtime_error& error) {
    throw Broken(fmt::format("that is done, but {} could not be changed to match: {}", arguments.cluster.file,
                             error.what()));
  }
}

void add_through_server(const Arguments& arguments, std::span<const Member> hosts) {
  const std::filesystem::path out = arguments.out;
  if (exists(out / "cluster.toml") || exists(out / "tls/ca.crt"))
    throw cluster::Error(arguments.out + " has a cluster's files already; name a new folder");
  const auto client = remote_api().connect(arguments.servers, arguments.timeout(), {});
  cluster::make_directory(out / "tls");
  service::write_host_files(or_broken([&] { return client->add_hosts(hosts); }), hosts, out);
}

// A server tells the ports that it has chosen only in the file.
std::string describe_added(const Arguments& arguments, std::span<const Member> hosts) {
  if (hosts.size() != 1) return fmt::format("{} hosts, whose ports are in their cluster.toml", hosts.size());
  const auto theirs = cluster::Config::load(std::filesystem::path(arguments.out) / "cluster.toml");
  const Member& added = theirs.members[theirs.index_of(hosts.front().name)];
  return fmt::format("{}, at {} port {}", added.name, added.address, added.port);
}

void add(const Arguments& arguments) {
  if (arguments.list.empty() && arguments.host.name.empty())
    throw cluster::Error("give a name and --address, or a list with --from");
  auto hosts = arguments.list.empty() ? std::vector{arguments.host} : read_list(arguments.list);
  const bool is_remote = !arguments.servers.addresses.empty();
  is_remote ? add_through_server(arguments, hosts)
            : service::add_hosts(arguments.cluster.file, hosts, arguments.out, arguments.timeout());
  const bool one = hosts.size() == 1;
  fmt::print(
      "added {0}\nFrom {1}, give {2} machine cluster.toml, tls/ca.crt, tls/{3}.crt and tls/{3}.key, then run "
      "there:\n"
      "  gracetree agent --cluster cluster.toml --name {3}\n",
      describe_added(arguments, hosts), arguments.out, one ? "its" : "each",
      one ? hosts.front().name : "NAME");
  if (!is_remote)
    edit_own_file(arguments, [&](const std::string& file) { cluster::edit_hosts(file, {}, hosts); });
}

/// Once it is out of the cluster file, `down` would not find it.
void stop_removed_agent(const cluster::Config& config, cluster::MemberIndex host) {
  cluster::stop_members(config, {host});
  fmt::print("stopped its agent; its folder {} may be deleted\n", config.directory_of(host).string());
  remove_once_closed(std::vector{config.members[host].domain},
                     [](const std::string& name) { return Domain::remove_if_abandoned(name); });
}

/// The file is read again, since a later host may have got the name, with a higher id.
void forget_here(const Arguments& arguments, cluster::MemberId removed) {
  const auto config = arguments.cluster.config();
  const std::string& name = arguments.host.name;
  if (std::ranges::count(config.members, name, &Member::name) == 0) return;
  const auto host = config.index_of(name);
  if (config.ids()[host] > removed) return;
  if (std::ranges::count(cluster::running_members(config), host) != 0) stop_removed_agent(config, host);
  // Release 0.7.0 reads the file of a cluster with one coordinator only if that has its one host.
  if (config.coordinator_count() > 1 || config.members.size() > 2)
    edit_own_file(arguments,
                  [&](const std::string& file) { cluster::edit_hosts(file, std::span(&name, 1), {}); });
}

/// It dials the coordinators where ca.key is, and otherwise goes through a member other than the named host.
cluster::RosterClient reach_root(const Arguments& arguments, const cluster::Config& config) {
  const std::string& name = arguments.host.name;
  if (!cluster::is_plain_name(name))
    throw cluster::Error(fmt::format("the cluster has no host named {:?}", name));
  auto running = cluster::running_members(config);
  std::erase_if(running, [&](auto each) { return config.members[each].name == name; });
  if (!arguments.cluster.host.empty()) running = {config.index_of(arguments.cluster.host)};
  const bool has_key = std::filesystem::exists(config.certificate_directory() / "ca.key");
  if (has_key && arguments.cluster.host.empty()) return {config, arguments.timeout()};
  if (running.empty()) throw cluster::Error("run this where ca.key is, or where another member's agent runs");
  return {config, running.back(), arguments.timeout()};
}

void set_address(const Arguments& arguments) {
  const Member& host = arguments.host;
  cluster::validate_address(host);
  if (arguments.servers.addresses.empty()) {
    reach_root(arguments, arguments.cluster.config()).set_address(host.name, host.address);
    edit_own_file(arguments,
                  [&](const std::string& file) { cluster::edit_address(file, host.name, host.address); });
  } else {
    const auto client = remote_api().connect(arguments.servers, arguments.timeout(), {});
    or_broken([&] { client->set_host_address(host.name, host.address); });
  }
  fmt::print(
      "{} is now listed at {}\nGive that address in its own cluster file too, and restart its agent.\n",
      host.name, host.address);
}

void remove(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  const std::string& name = arguments.host.name;
  const auto removed = reach_root(arguments, config).remove(name);
  cluster::keep_with_certificates(config, name, removed.revoked_through);
  fmt::print("removed {}, and revoked its certificates\n", name);
  fmt::print(stderr, "{}", classifier::warn_of_stranded_tables(config, name));
  // A restored log may know the name by an earlier id than the file had when this command began.
  const bool was_listed = std::ranges::count(config.members, name, &Member::name) != 0;
  forget_here(arguments, was_listed ? std::max(removed.id, config.ids()[config.index_of(name)]) : removed.id);
}

}  // namespace

void add_roster_commands(CLI::App& host) {
  const auto arguments = std::make_shared<Arguments>();
  const auto define = [&](const char* verb, const char* summary, void (*run)(const Arguments&)) {
    auto* command = host.add_subcommand(verb, summary);
    command->add_option("name", arguments->host.name, "The host");
    command->add_option("--timeout", arguments->timeout_s, "Seconds to wait")->capture_default_str();
    return command->callback([arguments, run] { change_members([&] { run(*arguments); }); });
  };
  auto* command =
      define("add", "Admit hosts to the running cluster, and write their files; needs ca.key", add);
  add_cluster_file(*command, arguments->cluster.file);
  add_servers(*command, arguments->servers);
  auto* name = command->get_option("name");
  name->needs(
      command->add_option("--address", arguments->host.address, "Its IP address or DNS name")->needs(name));
  command
      ->add_option("--port", arguments->host.port, "By default the coordinators' port, or the next free one")
      ->check(CLI::Range(1, 65535))
      ->needs(name);
  command->add_option("--site", arguments->host.site, "Where it is; changes fan out inside each site")
      ->needs(name);
  command
      ->add_option("--from", arguments->list, "A file with a line for each host: NAME ADDRESS [PORT] [SITE]")
      ->excludes(name);
  command->add_option("--out", arguments->out, "The folder for their cluster file and certificates")
      ->required();

  command =
      define("remove", "Forget a host that has left or been fenced, and revoke its certificates", remove);
  command->get_option("name")->required();
  arguments->cluster.add_to(*command);

  command = define("set-address", "Tell every member a host's new address", set_address);
  command->get_option("name")->required();
  command->add_option("address", arguments->host.address, "Its IP address or DNS name")->required();
  arguments->cluster.add_to(*command);
  add_servers(*command, arguments->servers);
}

}  // namespace gracetree::cli
