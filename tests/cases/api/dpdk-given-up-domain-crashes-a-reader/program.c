/* Workers report on every table in turn. The control thread unregisters their ids from tables that it
 * retires, and frees nothing. A signal pauses the workers meanwhile, as a preemption would. CONTROL=1 sends
 * none. */
#include <pthread.h>
#include <signal.h>
#include <unistd.h>

#include "dpdk_heap.h"

enum { kTables = 12, kWorkers = 4, kRounds = 10 };
static struct rte_rcu_qsbr* _Atomic tables[kTables];

static void* work(void* id) {
  for (;;)
    for (int i = 0; i < kTables; ++i) {
      struct rte_rcu_qsbr* v = tables[i];
      if (v == NULL) continue;
      rte_rcu_qsbr_thread_online(v, (size_t)id);
      rte_rcu_qsbr_quiescent(v, (size_t)id);
      rte_rcu_qsbr_thread_offline(v, (size_t)id);
    }
}

static _Atomic int paused;

static void rest(int signal) {
  (void)signal;
  while (paused) usleep(1000);
}

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  start_eal();
  signal(SIGUSR1, rest);
  pthread_t threads[kWorkers];
  for (size_t id = 0; id < kWorkers; ++id) pthread_create(&threads[id], NULL, work, (void*)id);
  for (int round = 0; round < kRounds; ++round) {
    for (int i = 0; i < kTables; ++i) {
      struct rte_rcu_qsbr* v = make_variable();
      for (unsigned id = 0; id < kWorkers; ++id)
        if (rte_rcu_qsbr_thread_register(v, id) != 0) return 2;
      tables[i] = v;
    }
    paused = 0;
    usleep(100000);
    paused = 1;
    for (int id = 0; id < kWorkers && !control; ++id) pthread_kill(threads[id], SIGUSR1);
    for (int i = 0; i < kTables; ++i)
      for (unsigned id = 0; id < kWorkers; ++id) rte_rcu_qsbr_thread_unregister(tables[i], id);
  }
  puts("no crash"), fflush(stdout), _exit(0);
}
