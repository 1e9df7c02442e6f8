#include <gracetree/classifier/cluster.hpp>
#include <iostream>

using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules(config, config.index_of("host0"));
  if (!rules.submit(RuleEdit{Operation::kInsert, 1, Match{}})) return 2;
  if (!getenv("CONTROL")) {
    const ChangeReceipt large = rules.submit(RuleEdit{Operation::kInsert, 2, Match{}, 0, {}, kMaxRuleBytes});
    std::cout << "the large insertion: " << large.reason << '\n';
    if (large) return 2;
  }
  for (unsigned action = 1; action <= 3; ++action) {
    const ChangeReceipt small = rules.submit(RuleEdit{.number = 1, .action = action});
    if (small) return std::cout << "right: the 64-byte rule was replaced\n", 0;
    std::cout << "BUG: replacing the table's only rule, of 64 bytes: " << small.reason << '\n';
  }
  return 1;
}
