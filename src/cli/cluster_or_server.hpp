// For a command that asks a member on this machine, or else a server of the remote API.
#pragma once

#include "cli/rules_session.hpp"

namespace gracetree::cli {

struct ClusterOrServer {
  ClusterOptions cluster;
  remote::Servers servers;
  unsigned timeout_s = 10;
  bool json = false;

  void add_to(CLI::App& command) {
    cluster.add_to(command);
    add_servers(command, servers);
    command.add_option("--timeout", timeout_s, "Seconds to wait")
        ->check(CLI::Range(1, 1'000'000))
        ->capture_default_str();
    command.add_flag("--json", json, "Print JSON");
  }

  // Gives `work` a cluster::Client or a remote::Client, and throws a failure of the cluster as Broken.
  auto ask(auto work) const {
    const std::chrono::seconds timeout(timeout_s);
    if (!servers.addresses.empty()) {
      const auto client = remote_api().connect(servers, timeout, {});
      return or_broken([&] { return work(*client); });
    }
    const auto config = cluster.config();
    cluster::Client client(config, cluster.member(config), {.timeout = timeout});
    return or_broken([&] { return work(client); });
  }
};

}  // namespace gracetree::cli
