/* Each reload replaces 16 tables, each with its variable. The reader moves to the new ones, and the writer
 * then waits for a grace period of each old one and frees it. CONTROL=1 frees without that wait. */
#include "dpdk_heap.h"

enum { kTables = 16 };

int main(void) {
  start_eal();
  struct rte_rcu_qsbr *now[kTables] = {0}, *old[kTables];
  for (int reload = 0; reload < 7; ++reload) {
    memcpy(old, now, sizeof old);
    for (int i = 0; i < kTables && reload > 0; ++i) rte_rcu_qsbr_thread_unregister(old[i], 0);
    for (int i = 0; i < kTables; ++i) {
      now[i] = make_variable();
      if (rte_rcu_qsbr_thread_register(now[i], 0) != 0) return printf("reload %d failed\n", reload), 1;
      rte_rcu_qsbr_thread_online(now[i], 0);
      rte_rcu_qsbr_thread_offline(now[i], 0);
    }
    for (int i = 0; i < kTables && reload > 0; ++i) {
      if (!getenv("CONTROL")) rte_rcu_qsbr_synchronize(old[i], RTE_QSBR_THRID_INVALID);
      rte_free(old[i]);
      rte_malloc(NULL, rte_rcu_qsbr_get_memsize(4), 64); /* Something else takes its place. */
    }
  }
  return puts("every reload worked"), 0;
}
