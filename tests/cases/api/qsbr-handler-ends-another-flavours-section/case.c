/* A qsbr thread is offline, and reads with the memb flavour. Its signal handler goes online for a moment. The
 * thread's own reads are checked. CONTROL=1: the handler does nothing. */
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#include <urcu/urcu-memb.h>
/* The short names are those of the header that comes last. */
#include <urcu-qsbr.h>

struct object {
  atomic_int freed;
};
static struct object* current;
static atomic_long handled, early, reads;
static atomic_int stop, ready, finished;
static int control;

static long now_us(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}
static void handler(int signal) {
  (void)signal;
  const int online = rcu_read_ongoing();
  if (!online && !control) rcu_thread_online();
  if (!online && !control) rcu_thread_offline();
  ++handled;
}
static void* reader(void* unused) {
  rcu_register_thread();
  rcu_thread_offline();
  urcu_memb_register_thread();
  ready = 1;
  for (long before = 0; !stop;) {
    before = handled;
    urcu_memb_read_lock();
    if (handled == before) {
      urcu_memb_read_unlock();
      continue;
    }
    struct object* seen = rcu_dereference(current);
    for (long begin = now_us(); now_us() - begin < 300;) {
    }
    if (seen->freed) ++early;
    urcu_memb_read_unlock();
    ++reads;
  }
  urcu_memb_unregister_thread();
  rcu_unregister_thread();
  return unused;
}
static void* writer(void* unused) {
  while (!stop) {
    struct object* old = rcu_xchg_pointer(&current, calloc(1, sizeof *old));
    urcu_memb_synchronize_rcu();
    old->freed = 1; /* in place of free(), so that the check is defined */
    usleep(20);
  }
  return unused;
}
int main(void) {
  control = getenv("CONTROL") && *getenv("CONTROL") == '1';
  current = calloc(1, sizeof *current);
  signal(SIGUSR1, handler);
  pthread_t writing, reading;
  pthread_create(&reading, NULL, reader, NULL);
  while (!ready) usleep(1000);
  pthread_create(&writing, NULL, writer, NULL);
  for (long begin = now_us(); now_us() - begin < 5000000; usleep(500)) pthread_kill(reading, SIGUSR1);
  usleep(50000);
  stop = 1;
  pthread_join(reading, NULL);
  pthread_join(writing, NULL);
  printf("%ld of %ld reads of the thread, outside any handler, had their object freed\n", (long)early,
         (long)reads);
  return reads == 0 ? 2 : early != 0;
}
