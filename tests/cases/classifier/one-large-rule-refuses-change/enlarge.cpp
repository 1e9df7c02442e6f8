// Gives rule 1 a block of 1 MiB.
#include <gracetree/classifier/cluster.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient client(config, config.index_of("host0"));
  return client.submit(RuleEdit{.number = 1, .bytes = 1 << 20}) ? 0 : 1;
}
