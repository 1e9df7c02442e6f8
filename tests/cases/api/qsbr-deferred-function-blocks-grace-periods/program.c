/* An updater waits for a grace period under a lock that a deferred function wants. That function then reads,
 * and the next grace period must wait for it. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>
#include <urcu-qsbr.h>

static pthread_mutex_t updates = PTHREAD_MUTEX_INITIALIZER;
static atomic_int stage;

static void deferred(void* lock) {
  stage = 1;
  if (lock) pthread_mutex_lock(lock);
  if (lock) pthread_mutex_unlock(lock);
  rcu_read_lock();
  stage = 2;
  usleep(200000);
  stage = 3;
  rcu_read_unlock();
}

int main(int count, char** words) {
  const int control = count > 1 && words[1][0] == '1';
  rcu_defer_register_thread();
  for (int round = 0; round < 2; ++round) {
    stage = 0;
    pthread_mutex_lock(&updates);
    defer_rcu(deferred, control ? NULL : &updates);
    while (stage < 1) usleep(100);
    synchronize_rcu();
    pthread_mutex_unlock(&updates);
    while (stage < 2) usleep(100);
    synchronize_rcu();
    if (stage != 3) return puts("a grace period ended while a deferred function read"), 1;
  }
  rcu_defer_unregister_thread();
  return 0;
}
