/* A worker defers a free and flushes it. Later it is told to stop, and unregisters with nothing queued, while
 * the main thread, which is online as every registered qsbr thread is, joins it. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <urcu-defer.h>
#include <urcu-qsbr.h>

static sem_t flushed, stop;

static void* worker(void* unused) {
  if (rcu_defer_register_thread() != 0) exit(2);
  defer_rcu(free, malloc(1));
  rcu_defer_barrier();
  sem_post(&flushed);
  sem_wait(&stop);
  rcu_defer_unregister_thread();
  return NULL;
}

int main(void) {
  sem_init(&flushed, 0, 0);
  sem_init(&stop, 0, 0);
  pthread_t thread;
  if (pthread_create(&thread, NULL, worker, NULL) != 0) return 2;
  sem_wait(&flushed);
  rcu_register_thread();
  if (getenv("CONTROL") && atoi(getenv("CONTROL"))) rcu_thread_offline();
  sem_post(&stop);
  pthread_join(thread, NULL);
  rcu_unregister_thread();
  puts("the program ended");
}
