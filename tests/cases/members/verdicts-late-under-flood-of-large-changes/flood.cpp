// One client floods with changes of many edits for 8 s, beside another that makes 100 single replacements a
// second. Prints the longest that each waited for a verdict.
#include <gracetree/classifier.hpp>
#include <iostream>
#include <random>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

double longest_wait(std::size_t edits, Clock::duration pause) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  std::atomic<long> open = 0;
  std::atomic<double> longest = 0;
  RuleClient client(config, config.index_of("host0"));
  std::mt19937 dice;
  std::vector<RuleEdit> change(edits);
  for (const auto end = Clock::now() + 8s; Clock::now() < end; std::this_thread::sleep_for(pause)) {
    for (RuleEdit& edit : change) {
      edit = {.number = unsigned(1 + dice() % 120), .action = unsigned(dice() % 16)};
      if (dice() % 2 == 0) edit.match = Match{.source = unsigned(dice()) & 0xFF000000, .source_length = 8};
    }
    ++open;
    client.submit(change, [&, sent = Clock::now()](const ChangeReceipt&) {
      const double took = std::chrono::duration<double>(Clock::now() - sent).count();
      if (took > longest) longest = took;
      --open;
    });
  }
  while (open > 0) std::this_thread::sleep_for(10ms);
  return longest;
}

int main() {
  double modest = 0;
  std::thread beside([&] { modest = longest_wait(1, 10ms); });
  const double flood = getenv("CONTROL") ? longest_wait(1, 0ms) : longest_wait(4096, 1ms);
  beside.join();
  std::cout << "the longest wait for a verdict was " << flood << " s in the flood, and " << modest
            << " s beside it\n";
  return std::max(flood, modest) > 1.3;  // 1 s, and some allowance for a busy machine
}
