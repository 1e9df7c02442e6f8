/* A variable in private memory is initialised, and then two workers are forked. Each has its own copy and
 * data. One stays online while it waits for work. The other, whose copy has no id online, waits for a grace
 * period. */
#include <rte_rcu_qsbr.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  struct rte_rcu_qsbr* v = aligned_alloc(64, rte_rcu_qsbr_get_memsize(4));
  int online[2], status;
  if (pipe(online) != 0 || (!control && rte_rcu_qsbr_init(v, 4) != 0)) return 2;
  pid_t workers[2];
  for (int i = 0; i < 2; ++i) {
    if ((workers[i] = fork()) < 0) return 2;
    if (workers[i] != 0) continue;
    if ((control && rte_rcu_qsbr_init(v, 4) != 0) || rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
    if (i == 0) {
      rte_rcu_qsbr_thread_online(v, 0);
      write(online[1], "", 1);
      pause();
    }
    read(online[0], &status, 1);
    alarm(4);
    rte_rcu_qsbr_synchronize(v, RTE_QSBR_THRID_INVALID);
    return 0;
  }
  waitpid(workers[1], &status, 0);
  kill(workers[0], SIGKILL);
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  puts("a worker hangs on an id of another worker's private variable");
  return 1;
}
