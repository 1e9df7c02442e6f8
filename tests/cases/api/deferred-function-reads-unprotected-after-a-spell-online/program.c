/* A deferred function calls a routine that works on any thread, online or not, then reads under
 * rcu_read_lock. An updater must wait for that read. */
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <urcu-qsbr.h>

static atomic_int stage;
static int* shared;
static int seen;
static int unregisters;

/* The usual qsbr idiom: it leaves the thread as it found it. */
static void peek(void) {
  const int was_online = rcu_read_ongoing();
  if (!was_online) unregisters ? rcu_register_thread() : rcu_thread_online();
  rcu_read_lock();
  seen = *rcu_dereference(shared);
  rcu_read_unlock();
  if (!was_online) unregisters ? rcu_unregister_thread() : rcu_thread_offline();
}

static void deferred(void* trigger) {
  if (trigger) peek();
  rcu_read_lock();
  const int* value = rcu_dereference(shared);
  stage = 1;
  usleep(300000);
  seen = *(volatile const int*)value;
  rcu_read_unlock();
  stage = 2;
}

int main(int count, char** words) {
  const int control = count > 1 && words[1][0] == '1';
  unregisters = count > 2;
  static int first = 42, second = 42;
  shared = &first;
  rcu_defer_register_thread();
  defer_rcu(deferred, control ? NULL : &first);
  while (stage < 1) usleep(100);
  int* old = rcu_xchg_pointer(&shared, &second);
  synchronize_rcu();
  *old = -1; /* "freed" */
  while (stage < 2) usleep(100);
  printf("the deferred function read %d under rcu_read_lock\n", seen);
  fflush(stdout);
  _exit(seen != 42);
}
