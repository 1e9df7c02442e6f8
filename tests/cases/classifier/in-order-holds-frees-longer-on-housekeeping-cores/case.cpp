// The caller of in_order() holds every free while it waits, so the sorting must have the caller's cores, and
// not only the one for housekeeping. CONTROL=1 names no housekeeping core.
#include "case.hpp"

#include <filesystem>
#include <gracetree/classifier.hpp>
#include <map>

using namespace gracetree;
using namespace gracetree::classifier;

// How many cores each thread may use.
void note_threads(std::map<int, int>& cores) {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const int id = std::stoi(task.path().filename());
    if (cpu_set_t set; sched_getaffinity(id, sizeof set, &set) == 0) cores[id] = CPU_COUNT(&set);
  }
}

int main() {
  const std::vector<int> cores = own_cores();
  if (cores.size() < 2) set_up_failed("needs two cores");
  Options options{.log_reports = false};
  if (!control()) options.housekeeping_cores = {static_cast<unsigned>(cores[0])};
  const Domain domain = Domain::anonymous(options);
  const Table table = Table::create(domain);
  Processor self(domain, "main");
  std::vector<NewRule> rules;
  for (unsigned n = 1; n <= 1'000'000; ++n)
    rules.push_back({{{n, {.source = n << 8, .source_length = 24}}, 1, 1}});
  TableBuilder next(table, rules.size());
  next.add(rules);
  if (!Writer(table, self).switch_to(next)) set_up_failed("switch");

  std::atomic<bool> enough = false;
  std::map<int, int> before;
  std::map<int, int> sorters;
  const Guard guard(self);
  note_threads(before);
  std::thread watcher([&] {
    before[gettid()] = 0;
    while (sorters.size() < 20) {
      note_threads(sorters);
      for (const auto& thread : before) sorters.erase(thread.first);
      usleep(1000);
    }
    enough = true;
  });
  while (!enough) table.in_order(4);
  watcher.join();
  const auto confined = std::ranges::count_if(sorters, [](const auto& thread) { return thread.second == 1; });
  std::printf("%td of %zu sorting threads had one core\n", confined, sorters.size());
  finish(confined > 10);
}
