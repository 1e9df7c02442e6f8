/* A full rte_hash with a defer queue. In each round the writer deletes a key, waits until every reader has
 * told it that it has since been quiescent or offline, and adds the key again. The add needs the deleted
 * key's slot. */
#include <pthread.h>
#include <rte_eal.h>
#include <rte_hash.h>
#include <rte_malloc.h>
#include <rte_rcu_qsbr.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <time.h>

enum { kThreads = 3, kIdsOfAThread = 16, kMaxThreads = 128, kSeconds = 8 };
static struct rte_rcu_qsbr* v;
static atomic_long begun, deleted, passed;
static int control;

static void* reader(void* number) {
  unsigned seed = (unsigned long)number;
  bool online[kIdsOfAThread] = {0};
  for (long round = 1;; ++round) {
    while (begun < round) continue;
    for (int steps = rand_r(&seed) % 12; steps > 0; --steps) {
      const int own = rand_r(&seed) % kIdsOfAThread, id = own * kThreads + (int)(long)number;
      if (!online[own]) rte_rcu_qsbr_thread_online(v, id);
      online[own] = control || rand_r(&seed) % 3 == 0;
      if (!online[own]) rte_rcu_qsbr_thread_offline(v, id);
    }
    while (deleted < round) continue;
    for (int own = 0; own < kIdsOfAThread; ++own)
      if (online[own]) rte_rcu_qsbr_quiescent(v, own * kThreads + (int)(long)number);
    ++passed;
  }
}

int main(void) {
  control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  char* eal[] = {"eal", "--no-huge", "--no-pci",          "--no-shconf", "--no-telemetry",
                 "-m",  "64",        "--log-level=*:crit"};
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  if (rte_eal_init(sizeof eal / sizeof *eal, eal) < 0) return 2;
  sched_setaffinity(0, sizeof cores, &cores);
  v = rte_zmalloc(NULL, rte_rcu_qsbr_get_memsize(kMaxThreads), 64);
  if (rte_rcu_qsbr_init(v, kMaxThreads) != 0) return 2;
  for (int id = 0; id < kThreads * kIdsOfAThread; ++id) rte_rcu_qsbr_thread_register(v, id);
  struct rte_hash* flows = rte_hash_create(&(struct rte_hash_parameters){
      .name = "flows",
      .entries = 64,
      .key_len = 4,
      .extra_flag = RTE_HASH_EXTRA_FLAGS_RW_CONCURRENCY_LF | RTE_HASH_EXTRA_FLAGS_EXT_TABLE});
  if (flows == NULL || rte_hash_rcu_qsbr_add(flows, &(struct rte_hash_rcu_config){.v = v}) != 0) return 2;
  for (uint32_t key = 0; key < 64; ++key)
    if (rte_hash_add_key(flows, &key) < 0) return 2;
  pthread_t thread;
  for (long number = 0; number < kThreads; ++number) pthread_create(&thread, NULL, reader, (void*)number);

  const uint32_t key = 0;
  long round = 0, refused = 0;
  for (const time_t end = time(NULL) + kSeconds; time(NULL) < end;) {
    begun = ++round;
    if (rte_hash_del_key(flows, &key) < 0) return 2;
    deleted = round;
    while (passed < round * kThreads) continue;
    if (rte_hash_add_key(flows, &key) >= 0) continue;
    ++refused;
    while (rte_hash_add_key(flows, &key) < 0) continue;
  }
  printf("%ld of %ld adds were refused though every reader had passed\n", refused, round);
  return refused != 0;
}
