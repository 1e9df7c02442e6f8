/* Three tables, each with its variable, are reloaded with other sizes. CONTROL=1 keeps the size, and so the
 * addresses. */
#include "dpdk_heap.h"

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  start_eal();
  void* tables[3] = {0};
  struct rte_rcu_qsbr* variables[3] = {0};
  struct rte_rcu_qsbr *resting = make_variable(), *held = make_variable();
  rte_rcu_qsbr_thread_register(resting, 0);
  rte_rcu_qsbr_thread_online(resting, 0);
  const uint64_t early = rte_rcu_qsbr_start(resting);
  rte_rcu_qsbr_thread_unregister(resting, 0);
  for (unsigned id = 0; id < 2; ++id) rte_rcu_qsbr_thread_register(held, 3 * id);
  rte_rcu_qsbr_thread_online(held, 0);
  rte_rcu_qsbr_thread_unregister(held, 3);
  for (int reload = 0; reload < 300; ++reload) {
    const int which = rand() % 3;
    rte_free(tables[which]);
    rte_free(variables[which]);
    tables[which] = rte_malloc(NULL, 4096 + (control ? 0 : rand() % 100000), 64);
    struct rte_rcu_qsbr* v = variables[which] = make_variable();
    if (rte_rcu_qsbr_thread_register(v, 0) != 0) return printf("reload %d failed\n", reload), 1;
    rte_rcu_qsbr_thread_online(v, 0);
    rte_rcu_qsbr_thread_offline(v, 0);
    rte_rcu_qsbr_thread_unregister(v, 0);
  }
  if (rte_rcu_qsbr_check(held, rte_rcu_qsbr_start(held), false)) return puts("a reader was forgotten"), 1;
  if (!rte_rcu_qsbr_check(resting, early, false)) return puts("an old token is not over"), 1;
  rte_rcu_qsbr_thread_register(resting, 0);
  const uint64_t late = rte_rcu_qsbr_start(resting);
  if (rte_rcu_qsbr_check(resting, late, false)) return puts("a returning reader is unprotected"), 1;
  rte_rcu_qsbr_quiescent(resting, 0);
  if (!rte_rcu_qsbr_check(resting, late, false)) return puts("a new token is not over"), 1;
  return puts("every reload worked"), 0;
}
