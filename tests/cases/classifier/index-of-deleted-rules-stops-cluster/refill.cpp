// Fills the room with small rules, deletes them all, and fills it with rules of 64 KiB. With an argument, an
// empty load takes the place of the deletions. Exits with 1 if a change gets no verdict.
#include <gracetree/classifier.hpp>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>
using namespace gracetree;
using namespace classifier;

int main(int count, char**) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules(config, config.index_of("host0"),
                   {.timeout = std::chrono::seconds(8), .wait_for_room = true});
  const auto fits = [&](const std::vector<RuleEdit>& edits) {
    const auto receipt = rules.submit(edits);
    if (receipt || receipt.rejection == Rejection::kNoRoom) return static_cast<bool>(receipt);
    std::cout << receipt.reason << std::endl;
    _exit(1);
  };
  std::uint32_t top = 0;
  const auto fill = [&](std::uint32_t bytes, std::uint32_t step) {
    for (;; top += step) {
      std::vector<RuleEdit> edits;
      for (std::uint32_t number = top + 1; number <= top + step; ++number) {
        Match match = parse_match("@10.0.0.0/32 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF");
        match.source += number;
        edits.push_back({Operation::kInsert, number, match, 1, {}, bytes});
      }
      if (!fits(edits)) return;
    }
  };
  fill(64, 4096);
  if (count > 1 && rules.load({})) top = 0;
  while (top > 0) {
    std::vector<RuleEdit> edits;
    while (top > 0 && edits.size() < 4096) edits.push_back({Operation::kErase, top--});
    if (!fits(edits)) return 2;
  }
  fill(65536, 8);
}
