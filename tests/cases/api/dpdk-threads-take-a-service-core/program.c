/* The first core has the main lcore, and the second a service lcore. The library's threads must use neither.
 */
#include <rte_eal.h>
#include <unistd.h>

#include "dpdk_heap.h"

int main(void) {
  cpu_set_t own;
  if (sched_getaffinity(0, sizeof own, &own) != 0 || CPU_COUNT(&own) < 3) return 2;
  int cores[2];
  for (int core = 0, found = 0; found < 2; ++core) {
    if (CPU_ISSET(core, &own)) cores[found++] = core;
  }
  char lcores[48];
  sprintf(lcores, "--lcores=0@%d,1@%d", cores[0], cores[1]);
  char* words[] = {"program",      lcores, "-s",       "0x2",         "--no-huge",
                   "-m",           "64",   "--no-pci", "--no-shconf", "--no-telemetry",
                   "--log-level=1"};
  if (rte_eal_init(11, words) < 0) return 2;
  rte_rcu_qsbr_thread_register(make_variable(), 0);
  char command[96];
  sprintf(command, "grep -l ^gracetree- /proc/%d/task/*/comm | cut -d/ -f5", getpid());
  FILE* const threads = popen(command, "r");
  int seen = 0, misplaced = 0;
  for (char line[32]; fgets(line, sizeof line, threads) != NULL; ++seen) {
    if (sched_getaffinity(atoi(line), sizeof own, &own) != 0) return 2;
    misplaced += CPU_ISSET(cores[0], &own) || CPU_ISSET(cores[1], &own);
  }
  pclose(threads);
  printf("%d of the library's %d threads may use an lcore's core\n", misplaced, seen);
  return seen == 0 ? 2 : misplaced != 0;
}
