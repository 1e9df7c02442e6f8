// Makes one change, and waits until all that the log has accepted is in force.
#include <cstdlib>
#include <gracetree/classifier.hpp>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;

int main(int, char** words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules(config, config.index_of("host0"));
  const ChangeReceipt receipt =
      rules.submit(parse_edit("insert 1 @10.0.0.0/8 0.0.0.0/0 0 : 9 0 : 9 0x06/0xFF"));
  if (!receipt) return 2;
  std::this_thread::sleep_for(1s);
  const cluster::Progress now = rules.cluster().progress();
  const cluster::Position position = std::atoi(words[1]) ? receipt.position : now.accepted;
  std::cout << rules.cluster().wait_in_force(position, 5s) << ' ' << std::uint64_t(position) << ' '
            << std::uint64_t(rules.cluster().progress().in_force) << '\n';
}
