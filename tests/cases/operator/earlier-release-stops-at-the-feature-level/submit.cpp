// Submits a record that needs the newest feature level through host0. It prints that host's level, and the
// fate.
#include <gracetree/cluster_client.hpp>
#include <gracetree/domain.hpp>
#include <iostream>

using namespace gracetree;

int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto host = config.index_of("host0");
  const cluster::Receipt receipt =
      cluster::Client(config, host).submit({.update = "\xff", .needs = cluster::kNewestFeatureLevel});
  const Domain domain = Domain::open(config.members[host].domain, {.create = false});
  std::cout << to_string(cluster::applied_feature_level(domain)) << ' '
            << (receipt.position != cluster::Position{} ? "logged" : describe(receipt.outcome)) << '\n';
}
