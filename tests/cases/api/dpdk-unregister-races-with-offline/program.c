/* A reader goes offline as a control thread unregisters its id. After both calls have returned, the id is
 * registered again. It is offline, so no token may wait for it. CONTROL=1: the two calls do not overlap. */
#include <pthread.h>
#include <rte_rcu_qsbr.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kBegin, kOnline, kLeave, kOffline };
static struct rte_rcu_qsbr* v;
static atomic_int step;

static void* reader(void* unused) {
  for (;;) {
    rte_rcu_qsbr_thread_online(v, 0);
    for (step = kOnline; step != kLeave;) continue;
    rte_rcu_qsbr_thread_offline(v, 0);
    for (step = kOffline; step != kBegin;) continue;
  }
  return unused;
}

int main(void) {
  const int control = getenv("CONTROL") != NULL;
  v = aligned_alloc(64, rte_rcu_qsbr_get_memsize(4));
  if (rte_rcu_qsbr_init(v, 4) != 0 || rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
  pthread_t thread;
  pthread_create(&thread, NULL, reader, NULL);
  long round = 0;
  for (const time_t end = time(NULL) + 5; time(NULL) < end; ++round, step = kBegin) {
    while (step != kOnline) continue;
    step = kLeave;
    for (volatile long spins = round % 200; spins > 0; --spins) continue;
    while (control && step != kOffline) continue;
    rte_rcu_qsbr_thread_unregister(v, 0);
    while (step != kOffline) continue;
    rte_rcu_qsbr_thread_register(v, 0);
    const uint64_t token = rte_rcu_qsbr_start(v);
    for (int tries = 0; !rte_rcu_qsbr_check(v, token, false); usleep(1000))
      if (++tries == 2000) return printf("BUG: in round %ld a token waits for an offline id\n", round), 1;
  }
  return printf("right: %ld rounds\n", round), 0;
}
