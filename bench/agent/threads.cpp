#include "threads.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

namespace gracetree::bench {

ProcessCost cost_of(pid_t process) {
  ProcessCost cost;
  for (const auto& thread : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process))) {
    std::string name;
    std::getline(std::ifstream(thread.path() / "comm"), name);
    double running_ns = 0;
    double waiting_ns = 0;
    double turns = 0;
    std::ifstream(thread.path() / "schedstat") >> running_ns >> waiting_ns >> turns;
    cost[name].seconds += running_ns / 1e9;
    cost[name].turns += turns;
  }
  return cost;
}

std::string describe_cost(const ProcessCost& before, const ProcessCost& after, double seconds) {
  double total = 0;
  std::string threads;
  for (const auto& [name, cost] : after) {
    const ThreadCost earlier = before.contains(name) ? before.at(name) : ThreadCost{};
    const double percent = 100 * (cost.seconds - earlier.seconds) / seconds;
    total += percent;
    if (percent >= 0.05)
      threads += fmt::format("  {} {:.2f} ({:.0f}/s)", name, percent, (cost.turns - earlier.turns) / seconds);
  }
  return fmt::format("{:.2f}%:{}", total, threads);
}

}  // namespace gracetree::bench
