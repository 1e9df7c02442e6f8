// gracetree certificates list|renew|rotate|revoke|client: looks after a cluster's certificates while it runs.
#include "cluster/config/certificates.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <numeric>
#include <thread>

#include "cli/certificates.hpp"
#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cluster/agent/identity/revoking.hpp"
#include "cluster/client/roster_client.hpp"
#include "cluster/config/client_rights.hpp"
#include "cluster/io/files.hpp"
#include "cluster/io/x509.hpp"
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
  unsigned timeout_s = 10;
  bool is_client = false;
  bool is_member = false;
  cluster::ClientRights rights;
  std::string out;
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
  for (const auto& file : cluster::kept_certificates(config)) show(file);
}

void client(const Arguments& arguments) {
  cluster::issue_client_credentials(arguments.cluster.config(), arguments.rights).write(arguments.out);
  fmt::print("wrote the credentials of client {} to {}\n", arguments.rights.name, arguments.out);
}

void renew(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  std::vector<MemberIndex> members(arguments.names.empty() ? config.members.size() : 0);
  std::iota(members.begin(), members.end(), 0);
  for (const auto& name : arguments.names) members.push_back(config.index_of(name));
  const AuthorityWatch authority(config);
  cluster::renew_certificates(config, members);
  fmt::print(
      "renewed {} certificate{} in {}\nGive each machine its NAME.crt and NAME.key. No agent needs a "
      "restart.\n",
      members.size(), members.size() == 1 ? "" : "s", config.certificate_directory().string());
  authority.tell_if_prolonged();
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

void print_instructions(AuthorityStep step) {
  switch (step) {
    case AuthorityStep::kTrustBoth:
      return fmt::print(
          "step 1 of 3: ca.crt holds a new authority beside the old one\n"
          "Give every machine ca.crt, wait 10 s, and run this again.\n"
          "Keep ca.key.next, the new authority's key, for step 2.\n");
    case AuthorityStep::kReissue:
      return fmt::print(
          "step 2 of 3: the new authority has signed every certificate\n"
          "Give each machine its NAME.crt and NAME.key, and run this again.\n"
          "ca.key is now the new authority's key: replace any copy that you keep of the old one.\n");
    case AuthorityStep::kDropOld:
      return fmt::print("step 3 of 3: ca.crt holds the new authority alone\nGive every machine ca.crt.\n");
  }
}

void rotate(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  await_local_etcd(config);
  cluster::advance_authority(config, [](AuthorityStep step) {
    print_instructions(step);
    if (std::fflush(stdout) != 0) throw cluster::Error("cannot write the output; run this again");
  });
}

/// The member that tells the others. Coordinators come last, and are the likeliest to reach them.
MemberIndex messenger(const cluster::Config& config, const ClusterOptions& options, const std::string& name) {
  auto running = cluster::running_members(config);
  std::erase_if(running, [&](MemberIndex member) { return config.members[member].name == name; });
  return !options.host.empty() || running.empty() ? options.member(config) : running.back();
}

/// The cluster file and this machine's agents may all be behind.
bool names_member(const cluster::Config& config, const Arguments& arguments, const std::string& name) try {
  return std::ranges::count(config.members, name, &cluster::Member::name) != 0 ||
         cluster::RosterClient(config, messenger(config, arguments.cluster, name),
                               std::chrono::seconds(arguments.timeout_s))
             .has_host(name);
} catch (const cluster::Unconfirmed&) {
  throw Broken("no root says whether " + name +
               " is also a host's name, so nothing is revoked; give --member or --client");
}

void revoke(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  const auto& name = arguments.names.at(0);
  const bool names_client = !arguments.is_member && exists(cluster::kept_certificate(config, name));
  if (names_client && !arguments.is_client && names_member(config, arguments, name))
    throw cluster::Error(name + " is the name of a member and of a client; give --member or --client");
  if (arguments.is_client || names_client) {
    revoke_host(config, arguments.cluster, cluster::common_name_of_client(name),
                std::chrono::seconds(arguments.timeout_s));
    return fmt::print("revoked the certificates of client {}\n", name);
  }
  revoke_host(config, arguments.cluster, name, std::chrono::seconds(arguments.timeout_s));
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
  auto* command = add("client", "Issue the credentials of a remote client; needs ca.key", client);
  command->add_option("name", arguments->rights.name, "The client, which may read every table")->required();
  command
      ->add_option("--write", arguments->rights.tables,
                   "A table that it may change, or @NAME for an address set; may be repeated")
      ->allow_extra_args(false);
  command->add_flag("--admin", arguments->rights.administers,
                    "Let it change every table, the settings and the hosts");
  command->add_option("--out", arguments->out, "The folder for its files")->required();
  command = add("revoke", "Have every member refuse a host's or a client's present certificates", revoke);
  command->add_flag("--client", arguments->is_client,
                    "The name is a client's; needed unless it was issued here");
  command->add_flag("--member", arguments->is_member, "The name is a host's; needed if a client has it too")
      ->excludes("--client");
  command->add_option("name", arguments->names, "The host or client")->required()->expected(1);
  command->add_option("--host", arguments->cluster.host, "The member that tells the others");
  command->add_option("--timeout", arguments->timeout_s, "Seconds to wait for the coordinators")
      ->capture_default_str();
});

}  // namespace

AuthorityWatch::AuthorityWatch(const cluster::Config& config)
    : file_(config.credentials_of(0).authority), before_(cluster::x509::read_all_as_pem(file_)) {}

void AuthorityWatch::tell_if_prolonged() const {
  if (before_.empty() || before_ == cluster::x509::read_all_as_pem(file_)) return;
  fmt::print(
      "The authority was about to expire or not yet valid, and has been prolonged. Give every machine ca.crt "
      "too.\n");
}

void revoke_host(const cluster::Config& config, const ClusterOptions& options, const std::string& name,
                 std::chrono::seconds timeout) {
  const auto through = messenger(config, options, name);
  if (const auto problem = cluster::revoke_certificates(config, through, name, timeout))
    throw Broken(*problem);
}

}  // namespace gracetree::cli
