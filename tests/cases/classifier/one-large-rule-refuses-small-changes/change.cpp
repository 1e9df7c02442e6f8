#include <gracetree/classifier/cluster.hpp>
using namespace gracetree;
using namespace gracetree::classifier;
int main() {  // Gives rule 1 a block of 1 MiB, and deletes it.
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient client(config, config.index_of("host0"));
  return !client.submit(RuleEdit{.number = 1, .bytes = std::getenv("CONTROL") ? 64 : 1 << 20}) ||
         !client.submit(RuleEdit{Operation::kErase, 1});
}
