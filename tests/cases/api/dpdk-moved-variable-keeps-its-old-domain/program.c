#include <unistd.h>

#include "dpdk_heap.h"

static char first[4096] __attribute__((aligned(64))), second[4096] __attribute__((aligned(64)));

int main(void) {
  start_eal();
  struct rte_rcu_qsbr* v = (struct rte_rcu_qsbr*)first;
  rte_rcu_qsbr_init(v, 4);
  rte_rcu_qsbr_thread_register(v, 0);
  rte_rcu_qsbr_thread_online(v, 0);
  if (!getenv("CONTROL") || !atoi(getenv("CONTROL"))) v = memcpy(second, first, sizeof first);
  rte_rcu_qsbr_thread_offline(v, 0);
  sleep(3); /* A stall is named within 2 s. */
  return system("ls /dev/shm") == 0 ? 0 : 2;
}
