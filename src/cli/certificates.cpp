// gracetree certificates list|renew|rotate|revoke: looks after a cluster's certificates while it runs.
#include "cluster/config/certificates.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <numeric>
#include <thread>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cluster/config/revocations.hpp"
#include "cluster/io/files.hpp"
#include "cluster/store/etcd/command_line.hpp"

namespace gracetree::cli {
namespace {

using namespace std::chrono_literals;
using cluster::AuthorityStep;
using cluster::MemberIndex;

constexpr auto kEtcdPatience = 30s;

struct Arguments {
  ClusterOptions cluster;
  std::vector<std::string> names;
};

void list(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  const auto show = [](const std::filesystem::path& file) {
    for (const auto& each : cluster::x509::read_certificates(file)) {
      fmt::print("{:%F}  {}  {:?}\n",
                 fmt::gmtime(std::chrono::system_clock::to_time_t(cluster::x509::expiry(*each))),
                 file.filename().string(), cluster::x509::common_name(*each));
    }
  };
  fmt::print("expires     in {}\n", config.certificate_directory().string());
  show(config.credentials_of(0).authority);
  for (MemberIndex member = 0; member < config.members.size(); ++member)
    show(config.credentials_of(member).certificate);
}

void renew(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  std::vector<MemberIndex> members(arguments.names.empty() ? config.members.size() : 0);
  std::iota(members.begin(), members.end(), 0);
  for (const auto& name : arguments.names) members.push_back(config.index_of(name));
  cluster::renew_certificates(config, members);
  fmt::print(
      "renewed {} certificate{} in {}\nGive each machine its NAME.crt and NAME.key. No agent needs a "
      "restart.\n",
      members.size(), members.size() == 1 ? "" : "s", config.certificate_directory().string());
}

/// A step that came before etcd had followed the last would lock the coordinators out of their own etcd.
void await_local_etcd(const cluster::Config& config) {
  if (config.coordinator_count() == 1) return;
  const auto deadline = std::chrono::steady_clock::now() + kEtcdPatience;
  for (const auto member : cluster::running_members(config)) {
    if (config.members[member].role != cluster::Role::kCoordinator) continue;
    cluster::Client client(config, member);
    const auto has_followed = [&] {
      return cluster::x509::read_all_as_pem(cluster::etcd::trusted_by_etcd(config, member)) ==
             cluster::x509::read_all_as_pem(config.credentials_of(member).authority);
    };
    while (!has_followed() && client.node_status().etcd_pid != 0) {
      if (std::chrono::steady_clock::now() > deadline)
        throw Broken(fmt::format("the etcd of {} has yet to read ca.crt; see `gracetree status`",
                                 config.members[member].name));
      std::this_thread::sleep_for(50ms);
    }
  }
}

void rotate(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  await_local_etcd(config);
  switch (cluster::advance_authority(config)) {
    case AuthorityStep::kTrustBoth:
      return fmt::print(
          "step 1 of 3: ca.crt holds a new authority beside the old one\n"
          "Give every machine ca.crt, wait 10 s, and run this again.\n");
    case AuthorityStep::kReissue:
      return fmt::print(
          "step 2 of 3: the new authority has signed every certificate\n"
          "Give each machine its NAME.crt and NAME.key, and run this again.\n");
    case AuthorityStep::kDropOld:
      return fmt::print("step 3 of 3: ca.crt holds the new authority alone\nGive every machine ca.crt.\n");
  }
}

void revoke(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  const auto& name = arguments.names.at(0);
  auto running = cluster::running_members(config);
  std::erase(running, config.index_of(name));
  const bool chosen = !arguments.cluster.host.empty() || running.empty();
  const auto through = chosen ? arguments.cluster.member(config) : running.back();
  cluster::Client(config, through).node_status();  // Only a running agent tells the others.
  cluster::revoke_certificates(config, through, name);
  fmt::print("revoked the certificates of {0}; `gracetree certificates renew {0}` gives it a new one\n",
             name);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* parent = app.add_subcommand("certificates", "Look after a cluster's certificates while it runs")
                     ->require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* verb, const char* summary, void (*run)(const Arguments&)) {
    auto* command = parent->add_subcommand(verb, summary);
    add_cluster_file(*command, arguments->cluster.file);
    return command->callback([arguments, run] { run(*arguments); });
  };
  add("list", "Show when each certificate on this machine expires", list);
  add("renew", "Issue new certificates; needs ca.key", renew)
      ->add_option("names", arguments->names, "The members; by default all");
  add("rotate", "Take the next of the three steps that replace the authority", rotate);
  auto* command = add("revoke", "Have every member refuse a host's present certificates", revoke);
  command->add_option("name", arguments->names, "The host")->required()->expected(1);
  command->add_option("--host", arguments->cluster.host, "The member that tells the others");
});

}  // namespace
}  // namespace gracetree::cli
