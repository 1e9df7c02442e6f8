// grow insert|replace: makes such edits of 1 MiB through host0 until one fails, and says why.
#include <gracetree/classifier.hpp>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>

int main(int /*count*/, char** words) {
  using namespace gracetree;
  using enum classifier::Operation;
  const auto operation = std::string_view(words[1]) == "insert" ? kInsert : kReplace;
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  classifier::RuleClient client(config, config.index_of("host0"), {.timeout = std::chrono::seconds(20)});
  for (unsigned count = 0;; ++count) {
    const auto receipt = client.submit(classifier::RuleEdit{.operation = operation,
                                                            .number = 1'000'000 + count,
                                                            .match = classifier::Match{},
                                                            .action = 1,
                                                            .bytes = 1 << 20});
    if (receipt) continue;
    std::cout << "after " << count << " MiB: " << receipt.reason << '\n';
    return 0;
  }
}
