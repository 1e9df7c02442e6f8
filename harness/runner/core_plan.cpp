#include "harness/runner/core_plan.hpp"

#include <fmt/format.h>

namespace gracetree::workload {
namespace {

std::vector<int> take_last(std::vector<int>& cores, std::size_t count) {
  std::vector<int> taken(cores.end() - static_cast<std::ptrdiff_t>(count), cores.end());
  cores.resize(cores.size() - count);
  return taken;
}

}  // namespace

CorePlan plan_cores(const Machine& machine, CheckLevel level, const std::vector<int>& cores) {
  constexpr std::size_t kCoresPerCheckerCore = 16;
  constexpr std::size_t kLeastCoresToSpareOne = 4;
  const std::size_t reserved = machine.housekeeping_cores.value_or(cores.size() / 8);
  if (reserved >= cores.size()) {
    throw BadWorkload(
        fmt::format("machine.housekeeping_cores: {} leaves readers none of this machine's {} cores", reserved,
                    cores.size()));
  }
  CorePlan plan{.readers = cores, .housekeepers = cores, .checker = cores};
  if (reserved > 0) plan.housekeepers = take_last(plan.readers, reserved);
  if (std::size_t{2} * machine.writers <= reserved)
    plan.writers = take_last(plan.housekeepers, machine.writers);
  // Writers wait for the checker, so it must not queue for a core behind thousands of readers.
  if (level == CheckLevel::kEveryRead && plan.readers.size() >= kLeastCoresToSpareOne) {
    plan.checker = take_last(plan.readers, std::max<std::size_t>(1, cores.size() / kCoresPerCheckerCore));
  }
  return plan;
}

}  // namespace gracetree::workload
