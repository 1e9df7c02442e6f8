// sizes HOST: replaces rule 1 with blocks of each size from 64 B to 32 KiB, and stops at the first failure.
#include <gracetree/classifier.hpp>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>

int main(int /*count*/, char** words) {
  using namespace gracetree;
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  classifier::RuleClient client(config, config.index_of(words[1]), {.timeout = std::chrono::seconds(3)});
  for (unsigned bytes = 64; bytes <= 32 << 10; bytes += bytes / 20) {
    const auto receipt = client.submit(classifier::RuleEdit{.number = 1, .action = bytes, .bytes = bytes});
    if (receipt) continue;
    std::cout << "the change to " << bytes << " B: " << receipt.reason << '\n';
    return 1;
  }
  std::cout << "all were applied\n";
}
