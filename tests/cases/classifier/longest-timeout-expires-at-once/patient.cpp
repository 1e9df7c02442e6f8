#include <gracetree/classifier/cluster.hpp>
#include <iostream>
using namespace gracetree;
int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  classifier::RuleClient client(
      config, config.index_of("host0"),
      {.timeout = std::getenv("CONTROL") ? cluster::Client::kForever : std::chrono::milliseconds::max()});
  std::string errors;
  try {
    client.list();
  } catch (const std::exception& error) {
    errors += std::string(" list: ") + error.what() + ';';
  }
  try {
    client.cluster().status();
  } catch (const std::exception& error) {
    errors += std::string(" status: ") + error.what();
  }
  std::cout << (errors.empty() ? "right: both calls worked" : "BUG:" + errors) << '\n';
  return !errors.empty();
}
