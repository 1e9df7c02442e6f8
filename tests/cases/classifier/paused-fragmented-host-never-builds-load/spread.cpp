// Inserts 128 rules of each of three sizes. Then, for each size, replaces some of them while one reader is
// slow.
#include <gracetree/classifier.hpp>
#include <gracetree/classifier/cluster.hpp>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <latch>
#include <thread>
using namespace gracetree;
using namespace classifier;

int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules(config, config.index_of("host0"));
  const auto make = [&](const std::vector<RuleEdit>& edits) {
    const auto receipt = rules.submit(edits);
    if (!receipt) std::cerr << receipt.reason << '\n', _exit(2);
  };
  const Match match = parse_match("@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF");
  std::uint32_t first = 1;
  for (const std::uint32_t bytes : {49152, 57344, 65536}) {
    std::vector<RuleEdit> edits;
    for (std::uint32_t i = 0; i < 128; ++i)
      edits.push_back({Operation::kInsert, first + i, match, 0, {}, bytes});
    make(edits);
    std::latch entered(1), done(1);
    std::jthread reader([&] {
      Processor processor(rules.table().domain(), "slow");
      const Guard guard(processor);
      entered.count_down();
      done.wait();
    });
    entered.wait();
    for (std::uint32_t round = 1; round <= 26; ++round) {  // one busy rule, and now and then another
      edits.assign(31, {.number = first, .action = round});
      edits.push_back({.number = first + round, .action = round});
      make(edits);
    }
    done.count_down();
    reader.join();
    rules.cluster().synchronize();
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    first += 128;
  }
}
