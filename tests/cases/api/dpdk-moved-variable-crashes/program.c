/* A table's record begins with its variable, and grows by rte_realloc while no reader is online. Two more
 * tables are then made, of which one gets the old address. A reader of the first table then holds a token up.
 */
#include "dpdk_heap.h"

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  start_eal();
  struct rte_rcu_qsbr* first = make_variable();
  rte_rcu_qsbr_thread_register(first, 0);
  rte_rcu_qsbr_thread_online(first, 0);
  rte_rcu_qsbr_thread_offline(first, 0);
  if (!control && (first = rte_realloc(first, 1 << 20, 64)) == NULL) return 2;
  for (int i = 0; i < 2; ++i) make_variable();

  rte_rcu_qsbr_thread_online(first, 0);
  const int early = rte_rcu_qsbr_check(first, rte_rcu_qsbr_start(first), false);
  rte_rcu_qsbr_thread_offline(first, 0);
  puts(early ? "the token was over under an online reader" : "the token waited for the reader");
  return early;
}
