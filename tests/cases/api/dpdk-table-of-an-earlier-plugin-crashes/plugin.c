#include <rte_hash.h>

#include "dpdk_heap.h"

int reuses_a_held_key(void) {
  start_eal();
  struct rte_rcu_qsbr* v = make_variable();
  struct rte_hash* table = rte_hash_create(&(struct rte_hash_parameters){
      .name = "flows",
      .entries = 64,
      .key_len = 8,
      .extra_flag = RTE_HASH_EXTRA_FLAGS_RW_CONCURRENCY_LF | RTE_HASH_EXTRA_FLAGS_EXT_TABLE});
  if (table == NULL || rte_hash_rcu_qsbr_add(table, &(struct rte_hash_rcu_config){.v = v}) != 0) return 2;
  long key = 0;
  while (rte_hash_add_key(table, &key) >= 0) ++key;
  rte_rcu_qsbr_thread_register(v, 0);
  rte_rcu_qsbr_thread_online(v, 0);
  key = 0;
  rte_hash_del_key(table, &key);
  return rte_hash_add_key(table, &key) >= 0;
}
