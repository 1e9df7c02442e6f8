/* A signal lands while a qsbr thread waits in synchronize_rcu. The handler reads with the memb flavour, and
 * is online for a moment: `inside` that section, or `across` its start. */
#include <string.h>
#include <urcu/urcu-memb.h>
/* The short names are those of the header that comes last. */
#include <urcu-qsbr.h>

#include "objects.h"

static int across;
static atomic_int holding;

static void handler(int signal) {
  (void)signal;
  if (across) rcu_thread_online();
  urcu_memb_read_lock();
  struct object* seen = rcu_dereference(current);
  if (!across) rcu_thread_online();
  rcu_thread_offline();
  holding = 1;
  spin_us(500000);
  if (seen->freed) ++early;
  urcu_memb_read_unlock();
  ++handled;
}
static void* waiter(void* unused) {
  rcu_register_thread();
  rcu_thread_offline();
  urcu_memb_register_thread();
  ready = 1;
  if (!control) synchronize_rcu();
  while (!handled) usleep(1000);
  urcu_memb_unregister_thread();
  rcu_unregister_thread();
  return unused;
}
int main(int argc, char** argv) {
  if (argc != 2) return 2;
  across = strcmp(argv[1], "across") == 0;
  set_up(SIGUSR1, handler);
  rcu_register_thread(); /* keeps the other thread's wait going */
  pthread_t thread;
  pthread_create(&thread, NULL, waiter, NULL);
  while (!ready) usleep(1000);
  usleep(100000);
  pthread_kill(thread, SIGUSR1);
  while (!holding) usleep(1000);
  rcu_unregister_thread();
  replace_object(urcu_memb_synchronize_rcu);
  pthread_join(thread, NULL);
  printf("%s: the handler's object was %s\n", argv[1], early ? "freed under its read lock" : "kept");
  return early != 0;
}
