// A process starts on one core, and `taskset -a -p` moves it to two others. A thread pins itself to one of
// those, and defers the process's first closure. That must not be bound to the thread's core. CONTROL=1: the
// process starts on the two.
#include "case.hpp"

#include <thread>
using namespace gracetree;
int main(int, char** words) {
  const Domain domain = Domain::open("moved");
  const std::string move =
      std::string("taskset -a -cp ") + words[1] + "," + words[2] + " " + std::to_string(getpid());
  if (system((move + " >/dev/null").c_str())) set_up_failed("taskset");
  cpu_set_t own{}, closures{};
  CPU_SET(std::stoi(words[2]), &own);
  std::thread([&] {
    if (sched_setaffinity(0, sizeof own, &own) != 0) set_up_failed("pinning");
    if (domain.defer([&] { sched_getaffinity(0, sizeof closures, &closures); }) != Status::ok)
      set_up_failed("defer");
  }).join();
  if (domain.barrier() != Status::ok) set_up_failed("barrier");
  const bool bound = CPU_EQUAL(&own, &closures);
  std::printf("closures run %s\n", bound ? "only on the pinned thread's core" : "elsewhere");
  finish(bound);
}
