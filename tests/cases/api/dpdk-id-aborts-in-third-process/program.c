/* A manager makes a variable in shared memory and registers its ids. A worker process uses them, takes them
 * all offline and stays as a standby. Further workers then take them over in turn. */
#include <rte_rcu_qsbr.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { kIds = 64, kWorkers = 8 };

static void work(struct rte_rcu_qsbr* v) {
  for (unsigned id = 0; id < kIds; ++id) {
    rte_rcu_qsbr_thread_online(v, id);
    rte_rcu_qsbr_quiescent(v, id);
    rte_rcu_qsbr_thread_offline(v, id);
  }
}

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  struct rte_rcu_qsbr* v =
      mmap(NULL, rte_rcu_qsbr_get_memsize(kIds), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (v == MAP_FAILED || rte_rcu_qsbr_init(v, kIds) != 0) return 2;
  for (unsigned id = 0; id < kIds; ++id)
    if (rte_rcu_qsbr_thread_register(v, id) != 0) return 2;

  for (int worker = 1; worker <= kWorkers; ++worker) {
    int done[2];
    char byte = 0;
    if (pipe(done) != 0) return 2;
    if (fork() == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (!control || worker == kWorkers) work(v);
      write(done[1], &byte, 1);
      for (;;) pause();
    }
    close(done[1]);
    if (read(done[0], &byte, 1) != 1)
      return printf("worker %d died as it took an offline id online\n", worker), 1;
    rte_rcu_qsbr_synchronize(v, RTE_QSBR_THRID_INVALID);
  }
  puts("each worker took the offline ids over");
}
