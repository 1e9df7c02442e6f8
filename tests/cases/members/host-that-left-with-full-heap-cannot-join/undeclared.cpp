// undeclared HOST: replaces rule 1 with large blocks that it does not declare, until the heaps are full.
#include <gracetree/classifier.hpp>

int main(int /*count*/, char** words) {
  using namespace gracetree;
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  classifier::RuleClient client(config, config.index_of(words[1]), {.timeout = std::chrono::seconds(3)});
  const classifier::RuleEdit edit{.number = 1, .action = 1, .bytes = 512 << 10};
  const std::string update = client.encode({&edit, 1}).update;
  while (client.cluster().submit({.update = update})) continue;
}
