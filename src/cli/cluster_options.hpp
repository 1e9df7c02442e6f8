// The options that the cluster's commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "gracetree/cluster_client.hpp"

namespace gracetree::cli {

// Adds --cluster, and sets `file` to its default.
void add_cluster_file(CLI::App& command, std::string& file, const std::string& help = "The cluster file");
void add_heap(CLI::App& command, std::uint64_t& bytes);
void add_reclaim(CLI::App& command, std::optional<cluster::Reclaim>& reclaim);
void add_never_cloned(CLI::App& command, bool& never_cloned);
void add_max_processors(CLI::App& command, std::uint32_t& count);

// --cluster and --host, for a command that talks to a running agent.
// Runs a command that changes the list of hosts or coordinators. Its failures that are no mistake of the
// user's are thrown as Broken.
void change_members(const std::function<void()>& command);

struct ClusterOptions {
  std::string file;
  std::string host;

  void add_to(CLI::App& command);
  [[nodiscard]] cluster::Config config() const { return cluster::Config::load(file); }
  [[nodiscard]] cluster::MemberIndex member(const cluster::Config& config) const;
};

}  // namespace gracetree::cli
