// gracetree-wide [ROWS [CONTENDERS [ROUNDS [SECONDS]]]]
//
// The tracker with its whole tree live, beside DPDK's flat scan and the floor. ROWS and CONTENDERS are
// regular expressions that match whole names. Contenders take turns; each figure is the median of the rounds,
// with their range. It needs 32 quiet cores. The script `against` builds it on an earlier commit's library.
#include <sys/utsname.h>

#include <cstdio>
#include <fstream>
#include <regex>

#include "host/wide/rig.hpp"

namespace gracetree::bench {
namespace {

// Ticks that the hypervisor has stolen, and all ticks.
std::pair<double, double> stolen_time() {
  std::ifstream stat("/proc/stat");
  std::string label;
  stat >> label;
  std::pair<double, double> ticks;
  for (int column = 0; column < 8 && stat >> ticks.first; ++column) ticks.second += ticks.first;
  return ticks;
}

void print(const Row& row, const char* contender, const std::vector<Figures>& rounds) {
  std::printf("| %s | %s |", row.name.c_str(), contender);
  for (std::size_t i = 0; i < rounds.front().size(); ++i) {
    std::vector<double> values;
    values.reserve(rounds.size());
    for (const Figures& figures : rounds) values.push_back(figures[i].second);
    std::ranges::sort(values);
    const double median = values[values.size() / 2];
    const int digits = median < 10 ? 2 : median < 100 ? 1 : 0;
    std::printf("%s %s %.*f", i == 0 ? "" : ";", rounds.front()[i].first, digits, median);
    if (values.size() > 1) std::printf(" (%.*f-%.*f)", digits, values.front(), digits, values.back());
  }
  std::puts(" |");
  std::fflush(stdout);
}

void run(const std::regex& names, const std::regex& contenders, int rounds, double seconds) {
  const CorePlan plan;
  const auto [stolen, all] = stolen_time();
  std::puts("| Row | Contender | Figures |\n|---|---|---|");
  for (const auto& rows : {retirement_rows(), call_rows()}) {
    for (Row row : rows) {
      if (!std::regex_match(row.name, names)) continue;
      std::erase_if(row.contenders,
                    [&](const auto& each) { return !std::regex_match(each.first, contenders); });
      std::vector<std::vector<Figures>> results(row.contenders.size());
      for (int round = 0; round < rounds; ++round) {
        for (std::size_t i = 0; i < results.size(); ++i)
          results[i].push_back(row.contenders[i].second(plan, seconds));
      }
      for (std::size_t i = 0; i < results.size(); ++i) print(row, row.contenders[i].first, results[i]);
    }
  }
  utsname system{};
  uname(&system);
  const auto [stolen_now, all_now] = stolen_time();
  std::printf("\nLinux %s, %u reader threads, %.2f%% of the time stolen\n", system.release, plan.readers(),
              100 * (stolen_now - stolen) / std::max(all_now - all, 1.0));
}

}  // namespace
}  // namespace gracetree::bench

int main(int argc, char** argv) try {
  gracetree::bench::run(std::regex(argc > 1 ? argv[1] : ".*"), std::regex(argc > 2 ? argv[2] : ".*"),
                        std::max(argc > 3 ? std::stoi(argv[3]) : 3, 1), argc > 4 ? std::stod(argv[4]) : 1);
} catch (const std::exception& error) {
  std::fprintf(stderr, "gracetree-wide: %s\nusage: gracetree-wide [ROWS [CONTENDERS [ROUNDS [SECONDS]]]]\n",
               error.what());
  return 2;
}
