/* Workers report on every table in turn. The control thread unregisters their ids from tables that it
 * retires, and frees nothing. A signal pauses the workers meanwhile, as a preemption would. CONTROL=1 sends
 * none. With an argument, the control thread brings the ids online, and the workers only report. */
#include <pthread.h>
#include <signal.h>
#include <unistd.h>

#include "dpdk_heap.h"

enum { kTables = 12, kWorkers = 4, kRounds = 20 };
static struct rte_rcu_qsbr* _Atomic tables[kTables];
static int only_reports;
static _Atomic long passes[kWorkers];

static void* work(void* id) {
  for (;; ++passes[(size_t)id])
    for (int i = 0; i < kTables; ++i) {
      struct rte_rcu_qsbr* v = tables[i];
      if (v == NULL) continue;
      if (!only_reports) rte_rcu_qsbr_thread_online(v, (size_t)id);
      rte_rcu_qsbr_quiescent(v, (size_t)id);
      if (!only_reports) rte_rcu_qsbr_thread_offline(v, (size_t)id);
    }
}

static _Atomic int paused, resting;

static void rest(int signal) {
  (void)signal;
  ++resting;
  while (paused) usleep(1000);
  --resting;
}

int main(int count, char** words) {
  only_reports = count > 1 && words[1][0] != 0;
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
      for (unsigned id = 0; id < kWorkers && only_reports; ++id) rte_rcu_qsbr_thread_online(v, id);
      tables[i] = v;
    }
    paused = 0;
    /* An id's first call holds a lock, so a pause there would also stop this thread, and never end. */
    for (int id = 0; id < kWorkers; ++id)
      for (const long before = passes[id]; passes[id] < before + 2;) usleep(1000);
    paused = 1;
    for (int id = 0; id < kWorkers && !control; ++id) pthread_kill(threads[id], SIGUSR1);
    while (!control && resting < kWorkers) usleep(1000);
    for (int i = 0; i < kTables; ++i)
      for (unsigned id = 0; id < kWorkers; ++id) rte_rcu_qsbr_thread_unregister(tables[i], id);
  }
  puts("no crash"), fflush(stdout), _exit(0);
}
