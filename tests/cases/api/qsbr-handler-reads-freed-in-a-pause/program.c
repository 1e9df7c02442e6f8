/* Online qsbr threads, two to a core, read in a signal handler. An object that is freed is first marked.
 * With an argument of 2, one thread goes offline and online all the time. */
#include <sched.h>
#include <urcu-qsbr.h>

#include "objects.h"

static int cores[CPU_SETSIZE], core_count, toggles;

static void run_on(int core) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(core, &set);
  if (sched_setaffinity(0, sizeof set, &set) != 0) _exit(2);
}
static void handler(int signal) {
  (void)signal;
  if (!rcu_read_ongoing()) return;
  read_for_us(300);
  ++handled;
}
static void* reader(void* core) {
  run_on((int)(long)core);
  rcu_register_thread();
  ++ready;
  while (!stop) {
    rcu_read_lock();
    if (freed_within_us(5)) _exit(4);
    rcu_read_unlock();
    rcu_quiescent_state();
    for (int i = 0; toggles && i < 100; ++i) {
      rcu_thread_offline();
      rcu_thread_online();
    }
  }
  rcu_unregister_thread();
  return NULL;
}
static void* pinned_writer(void* unused) {
  run_on(cores[2]);
  return writer(unused);
}
int main(int argc, char** argv) {
  const int alone = argc > 1 && atoi(argv[1]) == 1;
  toggles = argc > 1 && atoi(argv[1]) == 2;
  cpu_set_t set;
  sched_getaffinity(0, sizeof set, &set);
  for (int core = 0; core < CPU_SETSIZE; ++core)
    if (CPU_ISSET(core, &set)) cores[core_count++] = core;
  if (core_count < 4) return 2;
  set_up(SIGUSR1, handler);
  pthread_t readers[2], writing;
  const int count = alone || toggles ? 1 : 2;
  for (int i = 0; i < count; ++i) pthread_create(&readers[i], NULL, reader, (void*)(long)cores[0]);
  while (ready < count) usleep(1000);
  pthread_create(&writing, NULL, pinned_writer, NULL);
  run_on(cores[3]);
  for (long begin = now_us(), i = 0; now_us() - begin < 4000000; ++i) {
    pthread_kill(readers[i % count], SIGUSR1);
    usleep(2000);
  }
  usleep(100000);
  stop = 1;
  for (int i = 0; i < count; ++i) pthread_join(readers[i], NULL);
  pthread_join(writing, NULL);
  printf("%ld of %ld handlers had their object freed under rcu_read_lock\n", (long)early, (long)handled);
  return handled == 0 ? 2 : early != 0;
}
