/* Two readers go online and offline. The writer deletes a key of a full table, learns that each reader has
 * since been offline, and adds a key. With CONTROL=1 no reader comes online again until the add has returned.
 */
#include <pthread.h>
#include <rte_hash.h>
#include <unistd.h>

#include "dpdk_heap.h"

static struct rte_rcu_qsbr* _Atomic v;
static _Atomic long spell[2][8]; /* odd while the reader may be online */
static _Atomic int barred;

static void* reader(void* argument) {
  const long id = (long)argument;
  while (v == NULL) usleep(1000);
  cpu_set_t own, writers;
  sched_getaffinity(0, sizeof own, &own);
  sched_getaffinity(getpid(), sizeof writers, &writers);
  CPU_XOR(&own, &own, &writers);
  sched_setaffinity(0, sizeof own, &own);
  rte_rcu_qsbr_thread_register(v, id);
  for (unsigned seed = id;;) {
    ++spell[id][0];
    if (!barred) {
      rte_rcu_qsbr_thread_online(v, id);
      for (volatile int i = rand_r(&seed) % 200; i > 0; --i) continue;
      rte_rcu_qsbr_thread_offline(v, id);
    }
    ++spell[id][0];
    for (volatile int i = rand_r(&seed) % 1000; i > 0; --i) continue;
  }
}

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  pthread_t thread;
  for (long id = 0; id < 2; ++id) pthread_create(&thread, NULL, reader, (void*)id);
  start_eal();
  v = make_variable();
  struct rte_hash* table = rte_hash_create(&(struct rte_hash_parameters){
      .name = "flows",
      .entries = 64,
      .key_len = 8,
      .extra_flag = RTE_HASH_EXTRA_FLAGS_RW_CONCURRENCY_LF | RTE_HASH_EXTRA_FLAGS_EXT_TABLE});
  if (table == NULL || rte_hash_rcu_qsbr_add(table, &(struct rte_hash_rcu_config){.v = v}) != 0) return 2;
  long key = 0, adds = 0, refused = 0;
  while (rte_hash_add_key(table, &key) >= 0) ++key;
  key = 0;
  for (const time_t end = time(NULL) + 5; time(NULL) < end; ++adds) {
    if (rte_hash_del_key(table, &key) < 0) return 2;
    barred = control;
    for (int id = 0; id < 2; ++id)
      for (const long seen = spell[id][0]; seen % 2 && spell[id][0] == seen;) sched_yield();
    const int failed = rte_hash_add_key(table, &key) < 0;
    barred = 0;
    refused += failed;
    while (failed && rte_hash_add_key(table, &key) < 0) continue;
  }
  printf("%ld of %ld adds were refused after every reader had been offline\n", refused, adds);
  fflush(stdout);
  _exit(refused != 0);
}
