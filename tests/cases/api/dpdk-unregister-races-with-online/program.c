/* A reader goes online and offline in a loop. A control thread unregisters its id and registers it again.
 * After both calls have returned, the reader begins to read, and a later grace period must wait for it.
 * QUIESCENT=1: the reader first reports a quiescent state, and a grace period passes, before it reads.
 * CONTROL=1: the control thread only registers the id again. */
#include <pthread.h>
#include <rte_rcu_qsbr.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <time.h>

enum { kLoop, kRead, kReading, kDone };
static struct rte_rcu_qsbr* v;
static atomic_int step;

static void* reader(void* quiescent) {
  for (;;) {
    rte_rcu_qsbr_thread_online(v, 0);
    for (int spins = 0; spins < 1000 && step != kRead; ++spins) continue;
    if (step == kRead) {
      if (quiescent) rte_rcu_qsbr_synchronize(v, 0);
      for (step = kReading; step != kDone;) continue;
      step = kLoop;
    }
    rte_rcu_qsbr_thread_offline(v, 0);
  }
}

int main(void) {
  v = aligned_alloc(64, rte_rcu_qsbr_get_memsize(4));
  if (rte_rcu_qsbr_init(v, 4) != 0 || rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
  pthread_t thread;
  pthread_create(&thread, NULL, reader, getenv("QUIESCENT"));
  long round = 0;
  for (const time_t end = time(NULL) + 10; time(NULL) < end; ++round) {
    for (volatile int spins = rand() % 2000; spins > 0; --spins) continue;
    if (!getenv("CONTROL")) rte_rcu_qsbr_thread_unregister(v, 0);
    rte_rcu_qsbr_thread_register(v, 0);
    for (step = kRead; step != kReading;) continue;
    if (rte_rcu_qsbr_check(v, rte_rcu_qsbr_start(v), false))
      return printf("BUG: in round %ld a grace period passed an id that is registered and online\n", round),
             1;
    for (step = kDone; step != kLoop;) continue;
  }
  return printf("right: %ld rounds\n", round), 0;
}
