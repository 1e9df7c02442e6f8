#include "dpdk_heap.h"

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  start_eal();
  struct rte_rcu_qsbr* v = make_variable();
  rte_rcu_qsbr_thread_register(v, 0);
  rte_rcu_qsbr_thread_online(v, 0);
  for (int i = 1; i <= 100; ++i) {
    if (!control) v = memcpy(rte_malloc(NULL, 4096, 64), v, rte_rcu_qsbr_get_memsize(4));
    rte_rcu_qsbr_quiescent(v, 0);
  }
  const int early = rte_rcu_qsbr_check(v, rte_rcu_qsbr_start(v), false);
  puts(early ? "BUG: the token was over under an online reader" : "right: the token waited for the reader");
  return early;
}
