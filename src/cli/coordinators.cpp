// gracetree coordinators: `vouch` lets a coordinator vote from a disk that it cannot prove to be whole, and
// `hand-over` moves the root.
#include <fmt/format.h>

#include <thread>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cli/coordinator_list.hpp"
#include "cli/rules_session.hpp"
#include "cluster/client/hand_over.hpp"
#include "cluster/client/session.hpp"
#include "cluster/io/requests.hpp"
#include "cluster/store/etcd/restart.hpp"

namespace gracetree::cli {
namespace {

using namespace std::chrono_literals;
using cluster::etcd::Vouching;

struct Arguments {
  ClusterOptions cluster;
  std::string name;
  unsigned timeout_s = 30;
  unsigned vouch_timeout_s = 60;  // It outlasts a seal's short lease.
  remote::Servers servers;
};

void refuse_if_useless(Vouching vouching, const std::string& name) {
  if (vouching != Vouching::kNoCopy && vouching != Vouching::kOutdated) return;
  throw Broken(fmt::format("the disk of {} {}, so it cannot vote until every coordinator runs", name,
                           vouching == Vouching::kNoCopy ? "has no copy of etcd's data"
                                                         : "is in the middle of a restart of all of them"));
}

void vouch(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  const auto& name = arguments.name;
  const auto member = arguments.cluster.member(config);
  const auto list = cluster::known_coordinators(config, member);
  if (list.find(name) == nullptr) throw cluster::Error(name + " is not a coordinator");
  if (list.listed.size() == 1) throw cluster::Error("a single coordinator needs nobody's word");
  const cluster::MemberId coordinator = list.find(name)->id;
  const std::chrono::seconds timeout(arguments.vouch_timeout_s);
  cluster::Session session(config, member, {.timeout = timeout});
  bool taken = false;
  std::chrono::seconds delay{};
  const auto explain_delay = [&] {
    return fmt::format(
        "{} has your word, which takes effect within {} s, once the seal of its last clean stop has expired",
        name, delay.count());
  };
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;
       std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(50ms)) {
    const auto answer = session.call(
        {{"verb", "ask"}, {"to", coordinator}, {"service", cluster::Service::kVouch}, {"request", nullptr}});
    if (answer.is_null()) continue;
    const Vouching vouching = answer.at("vouching");
    refuse_if_useless(vouching, name);
    taken = taken || vouching == Vouching::kTaken;
    if (answer.at("serving")) return fmt::print("{} {}\n", name, taken ? "votes again" : "votes already");
    const bool has_explained = delay > 0s;
    delay = std::chrono::ceil<std::chrono::seconds>(std::chrono::milliseconds(answer.value("delay_ms", 0L)));
    if (delay > 0s && !has_explained) fmt::print(stderr, "{}\n", explain_delay());
  }
  if (delay > 0s) throw Broken(explain_delay() + "; leave its agent running");
  throw Broken(taken
                   ? name +
                         " has your word, but no quorum yet; start a majority of the coordinators, and vouch "
                         "for each one that `gracetree status` names"
                   : name + " does not answer, or has no quorum; see `gracetree status`");
}

std::string hand_over(const Arguments& arguments) {
  const std::chrono::seconds timeout(arguments.timeout_s);
  if (!arguments.servers.addresses.empty()) {
    const auto client = remote_api().connect(arguments.servers, timeout, {});
    return or_broken([&] { return client->hand_over(arguments.name); });
  }
  const auto config = arguments.cluster.config();
  const auto member = arguments.cluster.member(config);
  cluster::find_successor(cluster::known_coordinators(config, member), arguments.name);
  return or_broken(
      [&] { return cluster::Client(config, member, {.timeout = timeout}).hand_over(arguments.name); });
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* parent =
      app.add_subcommand("coordinators",
                         "List, add or remove coordinators, move the root, or help them to a quorum")
          ->require_subcommand(1);
  add_list_commands(*parent);
  auto* command = parent->add_subcommand("vouch",
                                         "Let a coordinator vote from its disk while another is away. Only "
                                         "do this if its disk was not rolled back");
  const auto arguments = std::make_shared<Arguments>();
  command->add_option("name", arguments->name, "The coordinator, whose agent must be running")->required();
  command->add_option("--timeout", arguments->vouch_timeout_s, "Seconds to wait")->capture_default_str();
  arguments->cluster.add_to(*command);
  command->callback([arguments] { vouch(*arguments); });

  command = parent->add_subcommand("hand-over", "Move the root to another coordinator");
  command->add_option("name", arguments->name, "The successor; by default any standby that is ready");
  command->add_option("--timeout", arguments->timeout_s, "Seconds to wait")->capture_default_str();
  arguments->cluster.add_to(*command);
  add_servers(*command, arguments->servers);
  command->callback([arguments] { fmt::print("{} is the root\n", hand_over(*arguments)); });
});

}  // namespace
}  // namespace gracetree::cli
