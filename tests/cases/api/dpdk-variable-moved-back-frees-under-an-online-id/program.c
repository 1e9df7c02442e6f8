#include "dpdk_heap.h"
int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  start_eal();
  const size_t bytes = rte_rcu_qsbr_get_memsize(4);
  struct rte_rcu_qsbr *x = make_variable(), *y = rte_malloc(NULL, bytes, 64);
  rte_rcu_qsbr_thread_register(x, 0);
  memcpy(y, x, bytes);              /* moved */
  rte_rcu_qsbr_thread_online(y, 0); /* and never reports again */
  memcpy(x, y, bytes);              /* moved back */
  rte_free(y);
  if (!control && make_variable() != y) return 2; /* the heap gives that address to another variable */
  const int early = rte_rcu_qsbr_check(x, rte_rcu_qsbr_start(x), false);
  puts(early ? "BUG: the token was over under an online reader" : "right: the token waits");
  return early;
}
