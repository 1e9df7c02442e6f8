// Clients on host0 and host1 replace rules until the cap stops them. One that was left with kUnknown then
// rolls back. When standard input gives a line, it prints the revision and how many rules have its action.
#include <algorithm>
#include <gracetree/classifier.hpp>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;

int main(int, char** words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const cluster::ClientOptions options{.timeout = 2s, .wait_for_room = true};
  RuleClient first(config, config.index_of("host0"), options),
      second(config, config.index_of("host1"), options);
  RuleClient* const clients[] = {&first, &second};
  const unsigned count = std::stoi(words[1]);
  std::atomic<int> open = 0, unknown[2] = {0, 0};
  for (unsigned i = 0; i < 80000; ++i) {
    const RuleEdit edit{.number = i % 1000 + 1, .action = 7 + i % count};
    ++open;
    clients[i % count]->submit({&edit, 1}, [&, i](const ChangeReceipt& receipt) {
      unknown[i % count] += receipt.effect == Effect::kUnknown;
      --open;
    });
  }
  while (open > 0) std::this_thread::sleep_for(10ms);
  const unsigned which = unknown[1] > unknown[0];
  const ChangeReceipt back = clients[which]->roll_back();
  const auto own = [&] { return std::ranges::count(clients[which]->list().rules, 7 + which, &Rule::action); };
  std::cout << bool(back) << ' ' << back.revision << ' ' << own() << ' ' << unknown[which] << std::endl;
  std::cin.get();
  std::cout << clients[which]->catch_up().revision << ' ' << own() << std::endl;
}
