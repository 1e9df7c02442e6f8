// gracetree host join|leave|fence: changes who the cluster waits for.
#include <fmt/format.h>

#include <charconv>
#include <thread>

#include "classifier/cluster/client/layout_client.hpp"
#include "cli/certificates.hpp"
#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cli/host_list.hpp"
#include "cli/host_roster.hpp"

namespace gracetree::cli {
namespace {

struct Arguments {
  ClusterOptions cluster;
  std::string name;
  std::optional<std::string> incarnation;
  std::string site;
  bool revoke = false;
  bool until_boot = false;
  unsigned timeout_s = 30;

  [[nodiscard]] cluster::ClientOptions client() const { return {.timeout = std::chrono::seconds(timeout_s)}; }
};

/// Joining and leaving are asked of the host's own agent, which alone can see its processors. It returns the
/// host's name.
std::string change_own_membership(const Arguments& arguments,
                                  const std::function<void(cluster::Client&)>& change, const char* outcome) {
  const auto config = arguments.cluster.config();
  auto running = cluster::running_members(config);
  const auto& name = arguments.name.empty() ? arguments.cluster.host : arguments.name;
  const auto named = name.empty() ? std::nullopt : std::optional(config.index_of(name));
  std::erase_if(running, [&](cluster::MemberIndex member) {
    return named ? member != named : config.members[member].role != cluster::Role::kHost;
  });
  if (running.size() > 1) throw cluster::Error("several hosts run on this machine; name one");
  if (running.empty()) {
    throw cluster::Error(
        fmt::format("the agent of {} does not run on this machine", named ? name : "a host"));
  }
  cluster::Client client(config, running.front(), arguments.client());
  change(client);
  fmt::print("{} {}\n", config.members[running.front()].name, outcome);
  return config.members[running.front()].name;
}

/// For a shutdown, which runs it on every kind of member, and perhaps while readers are still ending.
void leave_until_boot(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  if (!arguments.name.empty() && config.index_of(arguments.name) < config.coordinator_count())
    return fmt::print("{} is a coordinator, which holds nothing up\n", arguments.name);
  const auto deadline = std::chrono::steady_clock::now() + arguments.client().timeout;
  const auto leave = [deadline](cluster::Client& client) {
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
      try {
        return client.leave(cluster::LeaveUntil::kBoot);
      } catch (const cluster::Error&) {
        if (std::chrono::steady_clock::now() >= deadline) throw;
      }
    }
  };
  change_own_membership(arguments, leave, "has left");
}

void note_fence(const Arguments& arguments, const cluster::Config& config, const std::string& name,
                const std::vector<cluster::Incarnation>& fenced) {
  for (const cluster::Incarnation each : fenced)
    fmt::print("fenced incarnation {:016x} of {}\n", static_cast<std::uint64_t>(each), name);
  if (!arguments.revoke) return;
  revoke_host(config, arguments.cluster, name, std::chrono::seconds(arguments.timeout_s));
  fmt::print("revoked the certificates of {}\n", name);
}

void fence_site(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  cluster::Client client(config, arguments.cluster.member(config), arguments.client());
  const auto hosts = client.fence_site(arguments.site);
  if (hosts.empty()) throw cluster::Error(fmt::format("no member is in site {:?}", arguments.site));
  if (std::ranges::none_of(hosts, &cluster::HostStatus::silent))
    throw cluster::Error(fmt::format("every host of site {} is answering", arguments.site));
  for (const auto& host : hosts) {
    if (host.silent) {
      note_fence(arguments, config, host.name, {host.incarnation});
    } else {
      fmt::print("{} is answering, and is not fenced\n", host.name);
    }
  }
}

void fence(const Arguments& arguments) {
  if (arguments.name.empty()) throw cluster::Error("name a host, or a site with --site");
  std::optional<cluster::Incarnation> incarnation;
  if (arguments.incarnation) {
    const std::string& text = *arguments.incarnation;
    std::uint64_t number = 0;
    const auto parsed = std::from_chars(text.data(), text.data() + text.size(), number, 16);
    if (parsed.ec != std::errc{} || parsed.ptr != text.data() + text.size()) {
      throw cluster::Error("--incarnation takes up to 16 hexadecimal digits");
    }
    incarnation = cluster::Incarnation{number};
  }
  const auto config = arguments.cluster.config();
  const auto& name = arguments.name;  // The log may hold a host that the file no longer lists.
  const auto through = arguments.cluster.member(config);
  cluster::Client client(config, through, arguments.client());
  note_fence(arguments, config, name,
             incarnation ? std::vector{client.fence(name, incarnation)} : client.fence_silent(name));
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* host = app.add_subcommand("host", "List the hosts, or change which ones the cluster waits for")
                   ->require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* verb, const char* summary) {
    auto* command = host->add_subcommand(verb, summary);
    command->add_option("name", arguments->name, "The host");
    command->add_option("--timeout", arguments->timeout_s, "Seconds to wait")->capture_default_str();
    arguments->cluster.add_to(*command);
    return command;
  };
  add("join", "Bring a host of this machine back after it has left")->callback([arguments] {
    change_own_membership(*arguments, &cluster::Client::join, "has joined");
  });
  auto* leave = add("leave", "Take a host of this machine out; its processors must be offline");
  leave->add_flag("--until-boot", arguments->until_boot,
                  "Join again at the next boot. The timeout is then 5 s");
  leave->callback([arguments, leave] {
    if (!arguments->until_boot) {
      const std::string name = change_own_membership(
          *arguments, [](cluster::Client& client) { client.leave(); }, "has left");
      return fmt::print(stderr, "{}", classifier::warn_of_stranded_tables(arguments->cluster.config(), name));
    }
    if (leave->count("--timeout") == 0) arguments->timeout_s = 5;
    leave_until_boot(*arguments);
  });
  auto* command = add("fence", "Stop waiting for a silent host. Only do this once its power is off");
  command->add_option_function<std::string>(
      "--incarnation", [arguments](const std::string& text) { arguments->incarnation = text; },
      "Which life of the host; needed if it has several and none answers");
  command->add_flag("--revoke", arguments->revoke,
                    "Also have every member refuse the host's present certificates");
  command->add_option("--site", arguments->site, "Fence every silent host of this site")
      ->excludes("name", "--incarnation");
  command->callback([arguments] { arguments->site.empty() ? fence(*arguments) : fence_site(*arguments); });
  add_roster_commands(*host);
  add_list_command(*host);
});

}  // namespace
}  // namespace gracetree::cli
