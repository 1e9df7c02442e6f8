/* A signal handler lands in synchronize_rcu(), opens a section and forks. In the child a grace period must
 * wait for that section, and then end. The control's handler lands outside every call. */
#include <sys/wait.h>
#include <urcu.h>

#include "objects.h"

static pthread_t first;

static void* replace_once(void* unused) {
  replace_object(synchronize_rcu);
  return unused;
}

static void handler(int signal_number) {
  rcu_read_lock();
  struct object* held = rcu_dereference(current);
  int status = 0;
  if (fork() != 0) {
    wait(&status);
    dprintf(1, "in the child, the grace period %s\n",
            status == 0         ? "was right"
            : WIFEXITED(status) ? "ended early"
                                : "never ended");
    _exit(status != 0);
  }
  alarm(20);
  pthread_t writing;
  pthread_create(&writing, NULL, replace_once, NULL);
  usleep(300000);
  const int freed = held->freed;
  rcu_read_unlock();
  pthread_join(writing, NULL);
  _exit(freed);
}

static void* hold_up_and_signal(void* unused) {
  rcu_register_thread();
  rcu_read_lock();
  ready = 1;
  usleep(200000);
  pthread_kill(first, SIGUSR1);
  for (;;) pause();
}

int main(void) {
  set_up(SIGUSR1, handler);
  rcu_register_thread();
  first = pthread_self();
  pthread_t holding;
  pthread_create(&holding, NULL, hold_up_and_signal, NULL);
  while (!ready) usleep(1000);
  control ? (void)pause() : synchronize_rcu();
  return 2;
}
