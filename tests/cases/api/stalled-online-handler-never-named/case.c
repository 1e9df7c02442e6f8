/* A qsbr thread's signal handler goes online to read, as the manual allows, and stalls for 3 s. The signal
 * lands while the thread waits in synchronize_rcu. CONTROL=1: it lands while the thread sleeps offline. */
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#include <urcu-qsbr.h>

static int control;
static atomic_int handled;

static void handler(int signal) {
  (void)signal;
  const int online = rcu_read_ongoing();
  if (!online) rcu_thread_online();
  sleep(3);
  if (!online) rcu_thread_offline();
  handled = 1;
}
static void* victim(void* unused) {
  pthread_setname_np(pthread_self(), "victim");
  rcu_register_thread();
  rcu_thread_offline();
  control ? (void)sleep(1) : synchronize_rcu();
  rcu_unregister_thread();
  return unused;
}
int main(void) {
  control = getenv("CONTROL") && *getenv("CONTROL") == '1';
  signal(SIGUSR1, handler);
  rcu_register_thread(); /* keeps the victim's wait going for a moment */
  pthread_t thread;
  pthread_create(&thread, NULL, victim, NULL);
  usleep(100000);
  pthread_kill(thread, SIGUSR1);
  usleep(50000);
  const time_t begin = time(NULL);
  synchronize_rcu();
  printf("a grace period waited about %ld s\n", (long)(time(NULL) - begin));
  rcu_unregister_thread();
  pthread_join(thread, NULL);
  return handled ? 0 : 2;
}
