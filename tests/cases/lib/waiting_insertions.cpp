// At a line of input, submits insertions of 1 MiB through host0. Prints their effects once all have one.
#include <gracetree/classifier.hpp>
#include <iostream>
#include <latch>
#include <map>

int main() {
  using namespace gracetree;
  using namespace gracetree::classifier;
  constexpr unsigned kRules = 100;
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  std::latch answered(kRules);
  std::map<Effect, unsigned> effects;
  std::string reason;
  RuleClient client(config, config.index_of("host0"),
                    {.timeout = std::chrono::minutes(5), .wait_for_room = true});
  std::cout << "ready" << std::endl;
  std::cin.get();
  for (unsigned number = 1; number <= kRules; ++number) {
    const RuleEdit edit{Operation::kInsert, number, Match{}, 1, {}, kMaxRuleBytes};
    client.submit({&edit, 1}, [&](const ChangeReceipt& receipt) {
      ++effects[receipt.effect];
      reason = receipt.reason;
      answered.count_down();
    });
  }
  std::cout << "submitted" << std::endl;
  answered.wait();
  std::cout << effects[Effect::kApplied] << " applied, " << effects[Effect::kUnknown] << " unknown, "
            << effects[Effect::kRefused] << " refused: " << reason << std::endl;
}
