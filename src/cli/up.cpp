// gracetree up: starts one host, or a whole cluster, in the background on this machine.
#include <fmt/format.h>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cluster/config/relative_paths.hpp"
#include "cluster/config/settings.hpp"
#include "cluster/io/lock.hpp"
#include "cluster/local/first_start.hpp"
#include "cluster/local/local_cluster.hpp"

namespace gracetree::cli {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  std::string file;
  std::size_t hosts = 0;
  std::size_t coordinators = 0;
  std::uint64_t heap_bytes = 0;
  std::uint32_t max_processors = 0;
  std::optional<cluster::Reclaim> reclaim;
  bool never_cloned = false;
  bool tls = false;
  unsigned timeout_s = 120;
};

cluster::Config make_config(const Arguments& arguments) {
  const auto folder = fs::absolute(arguments.file).parent_path();
  const std::size_t usual = arguments.hosts == 0 ? 1 : 3;
  auto config = cluster::Config::loopback(std::max<std::size_t>(arguments.hosts, 1), folder,
                                          arguments.coordinators != 0 ? arguments.coordinators : usual);
  if (arguments.heap_bytes != 0) config.heap_bytes = arguments.heap_bytes;
  config.max_processors = arguments.max_processors;
  config.reclaim = arguments.reclaim.value_or(config.reclaim);
  config.machines_are_never_cloned = arguments.never_cloned;
  if (arguments.tls) config.tls_directory = folder / "tls";
  // Another cluster file in this folder may be using the usual names.
  for (auto* directory : {&config.state_directory, &config.tls_directory}) {
    if (fs::exists(*directory) && !fs::is_empty(*directory)) *directory += fmt::format("-{:016x}", config.id);
  }
  return config;
}

void up(const Arguments& arguments) {
  cluster::refuse_broken_link(arguments.file);
  // A second `up` would start the same members, and fail on those that were refused.
  const auto lock = [&] {
    const auto folder = fs::absolute(arguments.file).parent_path();
    cluster::make_directory(folder);
    if (!fs::exists(arguments.file)) {
      const auto making = cluster::wait_for_lock(folder);
      if (!fs::exists(arguments.file)) make_config(arguments).save(arguments.file);
    }
    return cluster::wait_for_lock(arguments.file);
  }();
  const auto config = cluster::load_config(arguments.file, cluster::Signposts::kLeave);
  cluster::refuse_first_start_as_root(config, arguments.file, 0);
  cluster::refuse_lost_data(config, arguments.file);
  cluster::refuse_lost_certificates(config, arguments.file);
  const auto coordinators = config.coordinator_count();
  const auto hosts = config.members.size() - coordinators;
  if ((arguments.hosts != 0 &&
       (arguments.hosts != hosts || (coordinators == 1 && arguments.coordinators == 0))) ||
      (arguments.coordinators != 0 && arguments.coordinators != coordinators) ||
      (arguments.heap_bytes != 0 && arguments.heap_bytes != config.heap_bytes) ||
      (arguments.max_processors != 0 && arguments.max_processors != config.max_processors) ||
      (arguments.never_cloned && !config.machines_are_never_cloned) ||
      (arguments.tls && config.tls_directory.empty())) {
    throw cluster::Error(fmt::format(
        "{} describes a cluster with other settings; `gracetree up` alone starts that one. To change "
        "them, run `gracetree down` and edit the file; `gracetree down --erase` deletes the cluster",
        arguments.file));
  }
  cluster::start_members(config, arguments.file, fs::read_symlink("/proc/self/exe"),
                         std::chrono::seconds(arguments.timeout_s));
  if (arguments.reclaim) cluster::Client(config, 0).set_setting("reclaim", to_string(*arguments.reclaim));
  if (coordinators == 1 && hosts == 1) {
    fmt::print("1 host is up, with domain {}\n", config.members.back().domain);
  } else {
    fmt::print("{} host{} and {} coordinator{} are up\n", hosts, hosts == 1 ? "" : "s", coordinators,
               coordinators == 1 ? "" : "s");
  }
  fmt::print("cluster file: {}\n", arguments.file);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* command =
      app.add_subcommand("up", "Start one host, or a whole cluster, in the background on this machine");
  const auto arguments = std::make_shared<Arguments>();
  command->add_option("--hosts", arguments->hosts, "Start this many hosts")->check(CLI::Range(1, 1000));
  command
      ->add_option("--coordinators", arguments->coordinators,
                   "Start this many coordinators. The default is 3 with --hosts, and otherwise 1")
      ->check(CLI::IsMember({1, 3, 5}));
  add_cluster_file(*command, arguments->file, "The cluster file; made if it is missing");
  add_heap(*command, arguments->heap_bytes);
  add_max_processors(*command, arguments->max_processors);
  add_reclaim(*command, arguments->reclaim);
  add_never_cloned(*command, arguments->never_cloned);
  command->add_flag("--tls", arguments->tls,
                    "Keep the certificates in tls/ beside the cluster file, not among the data");
  command->add_option("--timeout", arguments->timeout_s, "Seconds to wait for the members")
      ->capture_default_str();
  command->callback([arguments] { up(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
