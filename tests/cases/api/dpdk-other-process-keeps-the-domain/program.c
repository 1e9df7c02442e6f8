/* One process makes tables and writes to them. In a second, a worker reads each, and another thread registers
 * and unregisters its id. CONTROL=1 reloads only a few times. */
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "dpdk_heap.h"

enum { kPage = 4096 };
enum Step { kMake, kRegister, kRead, kWrite, kUnregister, kSteps };
static int reloads = 200;
static char* pages; /* The barrier, and then a page for each variable. */

/* Each of the three takes its own steps, and waits out the others'. */
static void take_steps(enum Step one, enum Step other) {
  for (int turn = 0; turn < reloads * kSteps; ++turn) {
    struct rte_rcu_qsbr* v = (struct rte_rcu_qsbr*)(pages + (size_t)kPage * (1 + turn / kSteps));
    const enum Step step = turn % kSteps == (int)other ? other : turn % kSteps == (int)one ? one : kSteps;
    if (step == kMake && rte_rcu_qsbr_init(v, 4) != 0) _exit(2);
    if (step == kRegister && rte_rcu_qsbr_thread_register(v, 0) != 0) _exit(1);
    if (step == kRead) rte_rcu_qsbr_thread_online(v, 0);
    if (step == kWrite && rte_rcu_qsbr_check(v, rte_rcu_qsbr_start(v), false)) _exit(1);
    if (step == kUnregister) rte_rcu_qsbr_thread_unregister(v, 0);
    pthread_barrier_wait((pthread_barrier_t*)pages);
  }
}

static void* work(void* unused) {
  take_steps(kRead, kRead);
  return unused;
}

static void fail(int signal) { _exit(signal == SIGCHLD); }

int main(void) {
  if (getenv("CONTROL") && atoi(getenv("CONTROL"))) reloads = 8;
  pages =
      mmap(NULL, (size_t)kPage * (1 + reloads), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init((pthread_barrier_t*)pages, &shared, 3);
  start_eal();
  signal(SIGCHLD, fail);
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    pthread_t worker;
    pthread_create(&worker, NULL, work, NULL);
    take_steps(kRegister, kUnregister);
    for (;;) pause();
  }
  take_steps(kMake, kWrite);
  return puts("every reload worked"), 0;
}
