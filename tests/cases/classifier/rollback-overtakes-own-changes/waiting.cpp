// A client with wait_for_room submits 600 changes while a reader is slow, so that some wait at the cap, and
// then rolls back.
#include <gracetree/classifier.hpp>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>
#include <latch>
#include <thread>
using namespace gracetree;
using namespace gracetree::classifier;
int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient client(config, config.index_of("host0"), {.wait_for_room = true});
  if (!client.load(read_rule_file("old.rules")) ||
      !client.load(read_rule_file("new.rules"), {.rule_bytes = 65536}))
    return 2;
  std::latch reading(1), answered(600);
  std::jthread reader([&] {
    Processor self(client.table().domain(), "slow");
    const Guard guard(self);
    reading.count_down();
    std::this_thread::sleep_for(std::chrono::milliseconds(1500));
  });
  reading.wait();
  std::uint64_t last = 0;
  const RuleEdit edit{.number = 7, .action = 666};
  for (int i = 0; i < 600; ++i)
    client.submit({&edit, 1}, [&](const ChangeReceipt& receipt) {
      last = receipt ? receipt.revision : last, answered.count_down();
    });
  if (std::getenv("CONTROL")) answered.wait();
  const ChangeReceipt back = client.roll_back();
  answered.wait();
  if (!back) return std::cout << back.reason << '\n', 2;
  std::cout << "the last change has revision " << last << "; the rollback after it has revision "
            << back.revision << '\n';
  return last > back.revision;
}
