/* A worker unregisters id 0 while it is online, and exits. Its successor registers the id, and exits before
 * it uses it. No process has the id online, so a token must pass. CONTROL=1: the worker goes offline first.
 */
#include <rte_rcu_qsbr.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  struct rte_rcu_qsbr* v =
      mmap(0, rte_rcu_qsbr_get_memsize(4), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (rte_rcu_qsbr_init(v, 4) != 0) return 2;
  for (int is_successor = 0; is_successor < 2; ++is_successor) {
    if (fork() == 0) {
      if (rte_rcu_qsbr_thread_register(v, 0) != 0) exit(2);
      if (is_successor) exit(0);
      rte_rcu_qsbr_thread_online(v, 0);
      if (getenv("CONTROL")) rte_rcu_qsbr_thread_offline(v, 0);
      exit(rte_rcu_qsbr_thread_unregister(v, 0));
    }
    int status = 0;
    if (wait(&status) < 0 || status != 0) return 2;
  }
  const uint64_t token = rte_rcu_qsbr_start(v);
  for (int i = 0; i < 100; ++i, usleep(100000))
    if (rte_rcu_qsbr_check(v, token, false)) return puts("right"), 0;
  return puts("BUG: a token waits for an id whose processes have all ended"), 1;
}
