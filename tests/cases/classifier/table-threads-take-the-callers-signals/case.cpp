// Looks at the threads that a TableBuilder and a Compiler start, from a writer that is pinned and real-time.
#include "case.hpp"

#include <filesystem>
#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;
std::atomic<int> handled_on;
int main() {
  const std::vector<int> cores = own_cores();
  if (cores.size() < 2) set_up_failed("needs two cores");
  const Domain domain = Domain::anonymous({.housekeeping_cores = {static_cast<unsigned>(cores[0])}});
  const Table table = Table::create(domain);
  run_on({cores[1]});
  const sched_param priority{1};
  if (sched_setscheduler(0, SCHED_FIFO, &priority) != 0) set_up_failed("SCHED_FIFO");
  signal(SIGUSR1, [](int) { handled_on = gettid(); });
  Compiler compiler(table);
  std::optional<TableBuilder> builder;
  if (!control()) compiler.notify(), builder.emplace(table, 10);
  usleep(100000);
  bool bug = false;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const int id = std::stoi(task.path().filename());
    cpu_set_t set;
    if (id == gettid() || sched_getaffinity(id, sizeof set, &set) != 0) continue;
    if (sched_getscheduler(id) != SCHED_OTHER || CPU_ISSET(cores[1], &set))
      bug = true, std::printf("the library's thread %d has policy %d, and may run on the caller's core: %d\n",
                              id, sched_getscheduler(id), CPU_ISSET(cores[1], &set));
  }
  // The program's only thread blocks the signal, so it should stay pending.
  sigset_t one;
  sigemptyset(&one), sigaddset(&one, SIGUSR1), pthread_sigmask(SIG_BLOCK, &one, nullptr);
  kill(getpid(), SIGUSR1), usleep(100000);
  if (handled_on)
    bug = true, std::printf("the program's handler ran on the library's thread %d\n", +handled_on);
  finish(bug);
}
