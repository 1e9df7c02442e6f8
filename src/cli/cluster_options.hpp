// The --cluster and --host options of every command that talks to a running agent.
#pragma once

#include <CLI/CLI.hpp>

#include "gracetree/cluster_client.hpp"

namespace gracetree::cli {

struct ClusterOptions {
  std::string file = cluster::default_cluster_file().string();
  std::string host;

  void add_to(CLI::App& command) {
    command.add_option("--cluster", file, "The cluster file")->capture_default_str();
    command.add_option("--host", host, "The member to go through; by default one that runs on this machine");
  }

  [[nodiscard]] cluster::Config config() const { return cluster::Config::load(file); }

  [[nodiscard]] cluster::MemberIndex member(const cluster::Config& config) const {
    if (!host.empty()) return config.index_of(host);
    const auto running = cluster::running_members(config);
    if (running.empty()) {
      throw cluster::Error("no agent of " + file + " runs on this machine; start one with `gracetree up`");
    }
    return running.size() == 1 ? running.front() : fittest(config, running);
  }

 private:
  /// Commands are needed most when a host is paused, has left or is catching up, so those are passed over.
  static cluster::MemberIndex fittest(const cluster::Config& config,
                                      const std::vector<cluster::MemberIndex>& running) {
    std::optional<cluster::MemberIndex> answering;
    for (const auto member : running) {
      try {
        cluster::Client client(config, member, {.timeout = std::chrono::milliseconds(300)});
        if (client.node_status().joined()) return member;
        answering = answering.value_or(member);
      } catch (const cluster::Error&) {
        // The next may answer.
      }
    }
    return answering.value_or(running.front());
  }
};

}  // namespace gracetree::cli
