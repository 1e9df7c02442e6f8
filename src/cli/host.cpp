// gracetree host join|leave|fence: changes who the cluster waits for.
#include <fmt/format.h>

#include <charconv>

#include "cli/certificates.hpp"
#include "cli/cluster_options.hpp"
#include "cli/command.hpp"

namespace gracetree::cli {
namespace {

struct Arguments {
  ClusterOptions cluster;
  std::string name;
  std::string incarnation;
  bool revoke = false;
  unsigned timeout_s = 30;

  [[nodiscard]] cluster::ClientOptions client() const { return {.timeout = std::chrono::seconds(timeout_s)}; }
};

/// Joining and leaving are asked of the host's own agent, which alone can see its processors.
void change_own_membership(const Arguments& arguments, void (cluster::Client::*change)(),
                           const char* outcome) {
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
  (client.*change)();
  fmt::print("{} {}\n", config.members[running.front()].name, outcome);
}

void fence(const Arguments& arguments) {
  std::optional<cluster::Incarnation> incarnation;
  if (const auto& text = arguments.incarnation; !text.empty()) {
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
  fmt::print("fenced incarnation {:016x} of {}\n",
             static_cast<std::uint64_t>(client.fence(name, incarnation)), name);
  if (!arguments.revoke) return;
  revoke_host(config, arguments.cluster, name, std::chrono::seconds(arguments.timeout_s));
  fmt::print("revoked the certificates of {}\n", name);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* host = app.add_subcommand("host", "Change which hosts the cluster waits for")->require_subcommand(1);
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
  add("leave", "Take a host of this machine out; its processors must be offline")->callback([arguments] {
    change_own_membership(*arguments, &cluster::Client::leave, "has left");
  });
  auto* command = add("fence", "Stop waiting for a silent host. Only do this once its power is off");
  command->get_option("name")->required();
  command->add_option("--incarnation", arguments->incarnation,
                      "Which life of the host; by default its silent one");
  command->add_flag("--revoke", arguments->revoke,
                    "Also have every member refuse the host's present certificates");
  command->callback([arguments] { fence(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
