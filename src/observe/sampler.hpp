// Takes the parts of a sample. It opens everything afresh and keeps nothing open, so a watcher neither pins a
// removed segment nor misses its successor. It starts no housekeeper and registers no processor.
#pragma once

#include "gracetree/cluster_client.hpp"
#include "gracetree/domain.hpp"
#include "observe/sample.hpp"

namespace gracetree::observe {

struct Sampler {
  // Whether to ask every host of a cluster for its processors, and also to count the heap's free blocks.
  // Metrics are scraped on each host, and do neither.
  enum class Reach : std::uint8_t { root, every_host, every_block };

  Reach reach = Reach::every_host;
  std::filesystem::path directory = kDefaultDirectory;
  bool group_access = false;

  // Adds the cluster as that member sees it, and returns whether the member has a domain. Throws
  // std::runtime_error if its agent does not answer.
  bool add_cluster(Sample& sample, const cluster::Config& config, cluster::MemberIndex member) const;
  // A domain that cannot be read becomes one of the sample's failures.
  void add_domain(Sample& sample, const std::string& name) const;
};

// If the sample's cluster has no root, asks each coordinator why. That may take a second.
void add_coordinators(Sample& sample, const cluster::Config& config);

}  // namespace gracetree::observe
