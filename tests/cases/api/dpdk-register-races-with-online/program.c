/* A worker goes online and offline around each burst, and the control thread registers its id meanwhile. A
 * grace period that starts after the registration has returned must wait for the burst. CONTROL=1 registers
 * first. */
#include <pthread.h>
#include <rte_rcu_qsbr.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <time.h>

static struct rte_rcu_qsbr* v;
static atomic_long current = 1, freed, early;
static atomic_int run, running;

static void spin(int n) {
  for (volatile int i = 0; i < n; ++i) {
  }
}

static void* worker(void* unused) {
  for (;;) {
    while (!run) {
    }
    for (running = 1; run; spin(500)) {
      rte_rcu_qsbr_thread_online(v, 0);
      const long held = current;
      spin(20000);
      early += freed >= held;
      rte_rcu_qsbr_thread_offline(v, 0);
    }
    running = 0;
  }
}

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  pthread_t thread;
  v = aligned_alloc(64, rte_rcu_qsbr_get_memsize(4));
  if (rte_rcu_qsbr_init(v, 4) != 0 || pthread_create(&thread, NULL, worker, NULL) != 0) return 2;
  for (const time_t end = time(NULL) + 5; time(NULL) < end;) {
    if (control) rte_rcu_qsbr_thread_register(v, 0);
    for (run = 1; !running;) {
    }
    spin(rand() % 40000);
    if (!control) rte_rcu_qsbr_thread_register(v, 0);
    const long old = current++;
    for (const uint64_t token = rte_rcu_qsbr_start(v); !rte_rcu_qsbr_check(v, token, false);) {
    }
    freed = old;
    for (run = 0; running;) {
    }
    rte_rcu_qsbr_thread_unregister(v, 0); /* while the worker is parked, and offline */
  }
  printf("%ld of %ld objects were freed under their reader\n", early, freed);
  return early != 0;
}
