/* The worker is paused at each instruction of each of its calls in turn. The control process meanwhile
 * changes the id's registration. Afterwards a token must wait for the id exactly if it is registered and
 * online. CONTROL=1 makes the change after the call. */
#include <rte_rcu_qsbr.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

enum Call { kQuiescent, kReport, kOnline, kOnlineAgain, kOffline, kCalls };
enum Change { kUnregisterAndRegister, kUnregister, kRegister, kChanges };
enum { kMostSteps = 400 };

static struct rte_rcu_qsbr* v;
static volatile enum Call* call;
static pid_t worker;
static void* volatile padding;

static void* shared(size_t bytes) {
  return mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
}

static void work(void) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ptrace(PTRACE_TRACEME, 0, 0, 0) != 0) _exit(2);
  for (;;) {
    raise(SIGUSR1);
    rte_rcu_qsbr_thread_online(v, 0);
    if (*call == kOnline) rte_rcu_qsbr_thread_offline(v, 0);
    if (*call == kReport) rte_rcu_qsbr_start(v);
    raise(SIGUSR1);
    if (*call == kQuiescent || *call == kReport) rte_rcu_qsbr_quiescent(v, 0);
    if (*call == kOnline || *call == kOnlineAgain) rte_rcu_qsbr_thread_online(v, 0);
    if (*call == kOffline) rte_rcu_qsbr_thread_offline(v, 0);
  }
}

/* Whether the worker has stopped at a raise(), and not after a step. */
static int await_stop(void) {
  int status = 0;
  if (waitpid(worker, &status, 0) != worker || !WIFSTOPPED(status)) exit(2);
  if (WSTOPSIG(status) == SIGUSR1 || WSTOPSIG(status) == SIGTRAP) return WSTOPSIG(status) == SIGUSR1;
  printf("BUG: the worker got signal %d in call %d\n", WSTOPSIG(status), *call);
  exit(1);
}

static int resume(enum __ptrace_request how) {
  if (ptrace(how, worker, 0, 0) != 0) exit(2);
  return await_stop();
}

static void expect(int waits, enum Change change, int steps) {
  if (rte_rcu_qsbr_check(v, rte_rcu_qsbr_start(v), false) != waits) return;
  printf("BUG: a token %s after change %d at step %d of call %d\n", waits ? "is over" : "waits", change,
         steps, *call);
  exit(1);
}

/* False if the call has fewer steps. */
static int try_change(enum Change change, int steps) {
  change == kRegister ? rte_rcu_qsbr_thread_unregister(v, 0) : rte_rcu_qsbr_thread_register(v, 0);
  resume(PTRACE_CONT);
  int returned = getenv("CONTROL") && resume(PTRACE_CONT);
  for (int step = 0; step < steps && !returned; ++step) returned = resume(PTRACE_SINGLESTEP);
  if (change != kRegister) rte_rcu_qsbr_thread_unregister(v, 0);
  if (change != kUnregister) rte_rcu_qsbr_thread_register(v, 0);
  if (!returned) resume(PTRACE_CONT);
  if (change == kUnregister) expect(0, change, steps);
  if (change == kUnregister) rte_rcu_qsbr_thread_register(v, 0);
  expect(*call != kOffline, change, steps);
  return !returned;
}

int main(void) {
  cpu_set_t core; /* Steps are far quicker on one. */
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  sched_setaffinity(0, sizeof core, &core);
  v = shared(rte_rcu_qsbr_get_memsize(4)), call = shared(sizeof *call);
  if (rte_rcu_qsbr_init(v, 4) != 0 || (worker = fork()) < 0) return 2;
  if (worker == 0) work();
  await_stop();
  /* What this process allocates from now on lies where the worker has no memory. */
  for (int i = 0; i < 1 << 14; ++i) padding = malloc(1 + i % 512);
  int pauses = 0;
  for (*call = 0; *call < kCalls; ++*call) {
    for (enum Change change = 0; change < kChanges; ++change)
      for (int steps = 0; steps < kMostSteps && try_change(change, steps); ++steps) ++pauses;
  }
  return printf("right: %d pauses\n", pauses), 0;
}
