// Lists a table of one rule while that rule is replaced. The load is revision 1 and gives version 1, and each
// replacement raises both by one, so in a true listing the rule's version is the listing's revision.
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <gracetree/classifier.hpp>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const bool control = std::getenv("CONTROL") != nullptr;
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient writer(config, config.index_of("host0")), lister(config, config.index_of("host0"));
  const std::vector<RuleLine> lines{{{1, {}}, 0}};
  if (writer.load(lines).revision != 1) return 2;
  std::atomic<bool> stop = false;
  std::atomic<int> open = 0;
  const auto stream = [&] {
    const RuleEdit edit{.number = 1, .action = 5};
    while (open < 64) {
      ++open;
      writer.submit(std::span(&edit, 1), [&](const ChangeReceipt&) { --open; });
    }
  };
  std::jthread thread([&] {
    for (; !stop && !control; std::this_thread::sleep_for(std::chrono::microseconds(200))) stream();
  });
  long lists = 0, wrong = 0;
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(control ? 5 : 40);
  for (; std::chrono::steady_clock::now() < end && wrong < 5; ++lists) {
    if (control) (void)writer.submit(RuleEdit{.number = 1, .action = 5});
    const RuleClient::Listing listing = lister.list();
    if (listing.rules.size() == 1 && listing.rules[0].version == listing.revision) continue;
    ++wrong;
    std::printf("a listing says revision %lu, and holds the rule of revision %u\n", listing.revision,
                listing.rules.empty() ? 0 : listing.rules[0].version);
  }
  stop = true;
  thread.join();
  while (open != 0) std::this_thread::yield();
  std::printf("%s: %ld of %ld listings are not of the revision that they give\n", wrong ? "BUG" : "right",
              wrong, lists);
  return wrong != 0;
}
