/* An id passes to a new thread, which gets the stack of the one that has ended, and then stalls. */
#include <pthread.h>
#include <unistd.h>

#include "dpdk_heap.h"

static struct rte_rcu_qsbr* variable;

static void* use_id(void* stalls) {
  if (stalls != NULL) fprintf(stderr, "%d\n", gettid());
  rte_rcu_qsbr_thread_online(variable, 0);
  if (stalls != NULL) sleep(30);
  rte_rcu_qsbr_thread_offline(variable, 0);
  return NULL;
}

int main(void) {
  start_eal();
  variable = make_variable();
  rte_rcu_qsbr_thread_register(variable, 0);
  for (int turn = 0; turn < 2; ++turn) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, use_id, turn == 1 ? variable : NULL) != 0) return 2;
    pthread_join(thread, NULL);
  }
}
