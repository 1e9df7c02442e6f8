#include <future>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>

using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules(config, config.index_of("host0"));
  if (!rules.submit(RuleEdit{Operation::kInsert, 1, Match{}})) return 2;
  unsigned refused = 0;
  std::string reason;
  for (unsigned action = 1; action <= 20; ++action) {
    const RuleEdit large{Operation::kInsert, 2, Match{}, 0, {}, kMaxRuleBytes};
    const auto promise = std::make_shared<std::promise<bool>>();
    auto accepted = promise->get_future();
    rules.submit(std::span(&large, 1),
                 [promise](const ChangeReceipt& receipt) { promise->set_value(bool(receipt)); });
    if (getenv("CONTROL")) accepted.wait();
    const ChangeReceipt small = rules.submit(RuleEdit{.number = 1, .action = action});
    if (accepted.get()) return 2;
    if (!small) ++refused, reason = small.reason;
  }
  std::cout << (refused ? "BUG: " : "right: ") << refused << " of 20 replacements of a 64-byte rule refused "
            << reason << '\n';
  return refused != 0;
}
