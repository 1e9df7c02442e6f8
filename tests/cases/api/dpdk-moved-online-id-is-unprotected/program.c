#include "dpdk_heap.h"

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  start_eal();
  struct rte_rcu_qsbr* v = make_variable();
  rte_rcu_qsbr_thread_register(v, 0);
  rte_rcu_qsbr_thread_online(v, 0);
  /* The record grows while id 0 is online and in no call. The next variable gets the old address. */
  void* const old = v;
  if (!control && (v = rte_realloc(v, 1 << 20, 64)) == NULL) return 2;
  if (make_variable() != old && !control) return 2;
  const int early = rte_rcu_qsbr_check(v, rte_rcu_qsbr_start(v), false);
  puts(early ? "BUG: the token was over under an online reader" : "right: the token waited for the reader");
  return early;
}
