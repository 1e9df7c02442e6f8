/* In DPDK, unregistering leaves an id online, so registering it again protects its reads at once.
 * CONTROL=1 also calls thread_online again. */
#include <pthread.h>
#include <rte_rcu_qsbr.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

static struct rte_rcu_qsbr* v;
static struct object { atomic_int freed; } objects[2], *_Atomic current = objects;

static void* writer(void* unused) {
  struct object* old = atomic_exchange(&current, &objects[1]);
  rte_rcu_qsbr_synchronize(v, RTE_QSBR_THRID_INVALID);
  old->freed = 1;
  return NULL;
}

int main(void) {
  v = aligned_alloc(64, rte_rcu_qsbr_get_memsize(4));
  if (rte_rcu_qsbr_init(v, 4) != 0 || rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
  rte_rcu_qsbr_thread_online(v, 0);
  rte_rcu_qsbr_thread_unregister(v, 0); /* around a call that blocks */
  rte_rcu_qsbr_thread_register(v, 0);
  if (getenv("CONTROL") && atoi(getenv("CONTROL"))) rte_rcu_qsbr_thread_online(v, 0);
  struct object* held = current;
  pthread_t thread;
  if (pthread_create(&thread, NULL, writer, NULL) != 0) return 2;
  usleep(500000);
  const int early = held->freed;
  rte_rcu_qsbr_thread_offline(v, 0);
  pthread_join(thread, NULL);
  puts(early ? "the object was freed under its reader" : "the writer waited for the reader");
  return early;
}
