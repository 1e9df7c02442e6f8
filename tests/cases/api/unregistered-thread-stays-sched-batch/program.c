/* Four qsbr threads share one core for a second, unregister, and look at their policy. The control has one.
 */
#include <sched.h>
#include <stdio.h>
#include <unistd.h>
#include <urcu-qsbr.h>

static int stop, changed;

static void* work(void* unused) {
  rcu_register_thread();
  while (!uatomic_read(&stop)) rcu_quiescent_state();
  rcu_thread_offline();
  rcu_unregister_thread();
  usleep(500000);
  if (sched_getscheduler(0) != SCHED_OTHER) uatomic_inc(&changed);
  return unused;
}

int main(int unused, char** arguments) {
  const int count = arguments[1][0] == '1' ? 1 : 4;
  pthread_t threads[4];
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  if (sched_setaffinity(0, sizeof core, &core) != 0 || sched_getscheduler(0) != SCHED_OTHER) return 2;
  for (int i = 0; i < count; ++i) pthread_create(&threads[i], NULL, work, NULL);
  sleep(1);
  uatomic_set(&stop, 1);
  for (int i = 0; i < count; ++i) pthread_join(threads[i], NULL);
  printf("%d of %d threads still had SCHED_BATCH after they had unregistered\n", changed, count);
  return changed != 0;
}
