/* A defer queue whose automatic reclaiming is off (trigger_reclaim_limit above size), as DPDK documents it.
 *
 * "lock": the writer enqueues under its table's lock, which the free function takes too, and reclaims outside
 * it. "pair": one thread enqueues and one reclaims, on a single-producer, single-consumer queue. */
#include <errno.h>
#include <pthread.h>
#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_malloc.h>
#include <rte_rcu_qsbr.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kSize = 255, kEntries = 100000 };
static pthread_mutex_t table = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
static struct rte_rcu_qsbr_dq* queue;
static atomic_uchar frees[kEntries];
static atomic_uint self_deadlocks, all_enqueued, freed;

static void free_under_lock(void* p, void* e, unsigned n) {
  if (pthread_mutex_lock(&table) == EDEADLK)
    ++self_deadlocks;
  else
    pthread_mutex_unlock(&table);
}

static void count_free(void* p, void* e, unsigned n) { ++frees[*(uint32_t*)e], ++freed; }

static void* reclaimer(void* unused) {
  while (!all_enqueued) rte_rcu_qsbr_dq_reclaim(queue, 32, NULL, NULL, NULL), usleep(1);
  rte_rcu_qsbr_dq_reclaim(queue, ~0U, NULL, NULL, NULL);
  return NULL;
}

int main(int argc, char** argv) {
  const int pair = strcmp(argv[1], "pair") == 0, never_full = getenv("CONTROL") && atoi(getenv("CONTROL"));
  char* eal[] = {"eal", "--no-huge", "--no-pci",          "--no-shconf", "--no-telemetry",
                 "-m",  "64",        "--log-level=*:crit"};
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  if (rte_eal_init(sizeof eal / sizeof *eal, eal) < 0) return 2;
  sched_setaffinity(0, sizeof cores, &cores);
  struct rte_rcu_qsbr* v = rte_zmalloc(NULL, rte_rcu_qsbr_get_memsize(4), 64);
  if (rte_rcu_qsbr_init(v, 4) != 0) return 2;
  const struct rte_rcu_qsbr_dq_parameters parameters = {.name = "queue",
                                                        .flags = pair ? RTE_RCU_QSBR_DQ_MT_UNSAFE : 0,
                                                        .size = kSize,
                                                        .esize = 4,
                                                        .trigger_reclaim_limit = kSize + 1,
                                                        .free_fn = pair ? count_free : free_under_lock,
                                                        .v = v};
  if ((queue = rte_rcu_qsbr_dq_create(&parameters)) == NULL) return 2;

  if (!pair) {
    for (uint32_t entry = 0; entry < 1000;) {
      pthread_mutex_lock(&table);
      const int full = rte_rcu_qsbr_dq_enqueue(queue, &entry);
      pthread_mutex_unlock(&table);
      if (full || never_full) rte_rcu_qsbr_dq_reclaim(queue, 64, NULL, NULL, NULL);
      entry += !full;
    }
    printf("%u frees ran inside enqueue, where an ordinary lock would have hung\n", self_deadlocks);
    return self_deadlocks != 0;
  }
  pthread_t thread;
  pthread_create(&thread, NULL, reclaimer, NULL);
  for (uint32_t entry = 0; entry < kEntries;) {
    if (never_full && entry - freed >= kSize) continue;
    entry += rte_rcu_qsbr_dq_enqueue(queue, &entry) == 0;
  }
  all_enqueued = 1;
  pthread_join(thread, NULL);
  unsigned twice = 0, never = 0;
  for (uint32_t entry = 0; entry < kEntries; ++entry) twice += frees[entry] > 1, never += frees[entry] == 0;
  printf("of %u entries, %u were freed more than once and %u never\n", kEntries, twice, never);
  return twice + never != 0;
}
