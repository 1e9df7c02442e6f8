// Prints how many counters the table `ddos` has, at once and after each line of input.
#include <gracetree/classifier/cluster.hpp>
#include <iostream>

int main() try {
  using namespace gracetree;
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  classifier::RuleClient client(config, config.index_of("host0"), {.timeout = std::chrono::seconds(50)},
                                {.table = "ddos"});
  std::string line;
  do {
    const std::size_t count = client.counters().rules.size();
    std::cout << "counts " << count << std::endl;
  } while (std::getline(std::cin, line));
} catch (const std::exception& error) {
  std::cout << "fails: " << error.what() << '\n';
}
