// What `status`, `top` and `metrics` look at: named domains, a cluster, or all that runs on this machine.
#pragma once

#include "cli/cluster_options.hpp"
#include "gracetree/domain.hpp"
#include "observe/sample.hpp"

namespace gracetree::cli {

class StatusTarget {
 public:
  // Whether to ask every host of a cluster for its processors, and also to count the heap's free blocks.
  // Metrics are scraped on each host, and do neither.
  enum class Reach : std::uint8_t { root, every_host, every_block };

  explicit StatusTarget(Reach reach = Reach::every_host) : reach_(reach) {}
  void add_to(CLI::App& command);

  // Opens everything afresh and keeps nothing open, so a watcher neither pins a removed segment nor misses
  // its successor. It starts no housekeeper and registers no processor.
  observe::Sample sample() const;
  // If the sample's cluster has no root, asks each coordinator why. That may take a second.
  void add_coordinators(observe::Sample& sample) const;
  const ClusterOptions& cluster() const { return cluster_; }

 private:
  void add_cluster(observe::Sample& sample, std::vector<std::string>& domains) const;
  void add_tables(observe::Sample& sample, const Domain& domain, const cluster::Config& config) const;
  Domain open(const std::string& name) const;
  void add_domain(observe::Sample& sample, const std::string& name) const;
  bool cluster_named() const;

  Reach reach_;
  const CLI::App* command_ = nullptr;
  std::vector<std::string> domains_;
  std::filesystem::path directory_ = kDefaultDirectory;
  bool group_access_ = false;
  ClusterOptions cluster_;
};

}  // namespace gracetree::cli
