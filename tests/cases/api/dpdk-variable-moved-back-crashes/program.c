#include "dpdk_heap.h"

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  start_eal();
  struct rte_rcu_qsbr* v = make_variable();
  rte_rcu_qsbr_thread_register(v, 0);
  rte_rcu_qsbr_thread_online(v, 0);
  rte_rcu_qsbr_thread_offline(v, 0);
  /* With no id online: the record grows, a brief variable uses the old address, and the record moves back. */
  void* const old = v;
  const size_t bytes = rte_rcu_qsbr_get_memsize(4);
  void* const grown = rte_realloc(v, 1 << 20, 64);
  if (!control) rte_free(make_variable());
  v = memcpy(rte_malloc(NULL, bytes, 64), grown, bytes);
  rte_free(grown);
  if (v != old) return 2;
  rte_rcu_qsbr_thread_online(v, 0);
  const int early = rte_rcu_qsbr_check(v, rte_rcu_qsbr_start(v), false);
  puts(early ? "BUG: the token was over under an online reader" : "right: the token waited for the reader");
  return early;
}
