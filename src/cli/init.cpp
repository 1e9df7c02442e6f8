// gracetree init: writes the cluster file and certificates for real machines.
#include <fmt/format.h>

#include "cli/certificates.hpp"
#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cluster/config/certificates.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/config/relative_paths.hpp"
#include "cluster/io/files.hpp"
#include "cluster/io/lock.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cli {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  std::string folder;
  std::vector<std::string> coordinators;
  std::vector<std::string> hosts;
  std::uint16_t port = 7410;
  std::string state = "/var/lib/gracetree";
  std::uint64_t heap_bytes = cluster::Config{}.heap_bytes;
  std::uint32_t max_processors = 0;
  std::optional<cluster::Reclaim> reclaim;
  bool never_cloned = false;
};

/// Loading the file does not check this, since a cluster may be running with such an address.
void check_addresses(const cluster::Config& config) {
  for (const auto& member : config.members) cluster::refuse_misspelt_address(member);
}

[[noreturn]] void refuse_to_replace(const fs::path& file) {
  throw cluster::Error(file.string() +
                       " exists; add hosts or change settings in it, then run init with no options");
}

void tell_cost_of_defaults(const Arguments& arguments) {
  if (!arguments.reclaim)
    fmt::print(
        "By default no old rule is freed while any host is away, and soon writers are refused. "
        "`--reclaim host` lets them go on.\n");
  if (!arguments.never_cloned)
    fmt::print(
        "By default the cluster waits for a host that has crashed and rebooted until you fence it. "
        "`--machines-are-never-cloned` spares you that.\n");
}

void init(const Arguments& arguments, bool has_options) {
  const auto file = fs::path(arguments.folder) / "cluster.toml";
  cluster::refuse_broken_link(file);
  if (fs::exists(file)) {
    if (has_options) refuse_to_replace(file);
    const auto config = cluster::Config::load(file);
    check_addresses(config);
    cluster::refuse_lost_certificates(config, file);
    const AuthorityWatch authority(config);
    config.issue_certificates();
    fmt::print("every member of {} has a certificate\n", file.string());
    return authority.tell_if_prolonged();
  }
  if (arguments.coordinators.empty() || arguments.hosts.empty()) {
    throw cluster::Error("name the machines with --coordinators and --hosts");
  }
  auto config =
      cluster::Config::machines(arguments.coordinators, arguments.hosts, arguments.port, arguments.folder);
  config.state_directory = arguments.state;
  config.heap_bytes = arguments.heap_bytes;
  config.max_processors = arguments.max_processors;
  config.reclaim = arguments.reclaim.value_or(config.reclaim);
  config.machines_are_never_cloned = arguments.never_cloned;
  check_addresses(config);
  config.validate();
  // Another first `init`, or a first `up`, may be at work here.
  const auto folder = fs::absolute(file).parent_path();
  cluster::make_directory(folder);
  const auto making = cluster::wait_for_lock(folder);
  if (fs::exists(file)) refuse_to_replace(file);
  // The file has its name only once the certificates are there. A retry goes on with the draft's authority.
  const auto draft = fs::path(file) += ".first";
  if (fs::exists(draft)) config.id = cluster::Config::load(draft).id;
  cluster::refuse_earlier_authority(config);
  config.save(draft);
  config.issue_certificates();
  cluster::rename_durably(draft, file);
  fmt::print(
      "wrote {} and the certificates of {} members\n"
      "Give each machine cluster.toml, tls/ca.crt and its own tls/NAME.crt and tls/NAME.key, then run "
      "there:\n"
      "  gracetree agent --cluster cluster.toml\n"
      "Keep tls/ca.key to yourself: it is needed only to issue certificates.\n",
      file.string(), config.members.size());
  tell_cost_of_defaults(arguments);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* command = app.add_subcommand("init", "Write the cluster file and certificates for real machines");
  const auto arguments = std::make_shared<Arguments>();
  command
      ->add_option("folder", arguments->folder,
                   "Where to write; if it has a cluster.toml, issue what is missing")
      ->required();
  command->add_option("--coordinators", arguments->coordinators, "One, three or five addresses")
      ->delimiter(',');
  command->add_option("--hosts", arguments->hosts, "The hosts' addresses")->delimiter(',');
  command->add_option("--port", arguments->port, "Every member's port; etcd takes the next two")
      ->capture_default_str();
  command->add_option("--state", arguments->state, "Where each machine keeps its data")
      ->capture_default_str();
  add_heap(*command, arguments->heap_bytes);
  add_max_processors(*command, arguments->max_processors);
  add_reclaim(*command, arguments->reclaim);
  add_never_cloned(*command, arguments->never_cloned);
  command->callback([arguments, command] { init(*arguments, command->parse_order().size() > 1); });
});

}  // namespace
}  // namespace gracetree::cli
