// A process is moved to one core, as by `taskset -a -p`, and then defers a closure. A table that it builds
// later must be built on that core. CONTROL=1 defers nothing.
#include "case.hpp"

#include <filesystem>
#include <gracetree/classifier.hpp>
#include <set>
using namespace gracetree;
std::set<int> threads() {
  std::set<int> all;
  for (const auto& each : std::filesystem::directory_iterator("/proc/self/task"))
    all.insert(std::stoi(each.path().filename()));
  return all;
}
int main() {
  if (own_cores().size() < 2) set_up_failed("needs two cores");
  const Domain domain = Domain::open("moved");
  const auto table = classifier::Table::create_own(domain);
  if (system(("taskset -a -cp " + std::to_string(own_cores()[0]) + " " + std::to_string(getpid()) +
              " >/dev/null")
                 .c_str()))
    set_up_failed("taskset");
  if (!control()) (void)domain.defer([] {}), (void)domain.barrier();
  const auto before = threads();
  classifier::TableBuilder builder(table, 1000000);
  usleep(100000);
  int made = 0, astray = 0;
  for (const int thread : threads()) {
    cpu_set_t set;
    if (before.contains(thread) || sched_getaffinity(thread, sizeof set, &set) != 0) continue;
    ++made, astray += CPU_COUNT(&set) > 1;
  }
  std::printf("%d of the builder's %d threads may run on the cores that were left\n", astray, made);
  finish(astray > 0);
}
