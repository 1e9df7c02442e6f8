// oversize_edit early|late: replaces a 64-byte rule behind an insertion that can never fit the cap, before or
// after that is refused.
#include <future>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>

using namespace gracetree;
using namespace gracetree::classifier;

namespace {

const RuleEdit kLarge{Operation::kInsert, 2, Match{}, 0, {}, kMaxRuleBytes};

int replace_early(RuleClient& rules) {
  unsigned refused = 0;
  std::string reason;
  for (unsigned action = 1; action <= 20; ++action) {
    const auto promise = std::make_shared<std::promise<bool>>();
    auto accepted = promise->get_future();
    rules.submit(std::span(&kLarge, 1),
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

int replace_late(RuleClient& rules) {
  if (!getenv("CONTROL")) {
    const ChangeReceipt large = rules.submit(kLarge);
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

}  // namespace

int main(int, char** words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules(config, config.index_of("host0"));
  if (!rules.submit(RuleEdit{Operation::kInsert, 1, Match{}})) return 2;
  return words[1] == std::string("early") ? replace_early(rules) : replace_late(rules);
}
