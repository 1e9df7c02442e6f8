#include <gracetree/classifier/cluster.hpp>
#include <iostream>

using namespace gracetree;
using namespace gracetree::classifier;

int main(int, char** words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules(config, config.index_of("host0"));
  std::vector<RuleEdit> edits(3, {.number = 1, .action = 7});
  if (words[1][0] == '1') {
    edits[2].match = Match{.source_length = 33};
  } else {
    edits[2].number = 99;
  }
  const ChangeReceipt receipt = rules.submit(edits);
  std::cout << "edit " << receipt.edit << ": " << receipt.reason;
}
