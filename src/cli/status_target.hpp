// What `status`, `top` and `metrics` look at: named domains, a cluster, or all that runs on this machine.
#pragma once

#include "cli/cluster_options.hpp"
#include "observe/sampler.hpp"

namespace gracetree::cli {

class StatusTarget {
 public:
  using Reach = observe::Sampler::Reach;

  explicit StatusTarget(Reach reach = Reach::every_host) : sampler_{.reach = reach} {}
  void add_to(CLI::App& command);

  observe::Sample sample() const;
  const ClusterOptions& cluster() const { return cluster_; }

 private:
  void add_cluster(observe::Sample& sample, std::vector<std::string>& domains) const;
  bool cluster_named() const;

  observe::Sampler sampler_;
  const CLI::App* command_ = nullptr;
  std::vector<std::string> domains_;
  ClusterOptions cluster_;
};

}  // namespace gracetree::cli
