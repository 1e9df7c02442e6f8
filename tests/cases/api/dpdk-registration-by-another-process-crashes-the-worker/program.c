/* A worker process reports on id 0 in a loop. The control process unregisters the id and registers it again.
 * CONTROL=1: it only registers it again. */
#include <rte_rcu_qsbr.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static int has_ended(pid_t child) {
  siginfo_t info = {0};
  return waitid(P_PID, child, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid != 0;
}

int main(void) {
  struct rte_rcu_qsbr* v =
      mmap(0, rte_rcu_qsbr_get_memsize(4), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (rte_rcu_qsbr_init(v, 4) != 0 || rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
  volatile long* passes = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const pid_t worker = fork();
  if (worker == 0)
    for (rte_rcu_qsbr_thread_online(v, 0);; ++*passes) {
      rte_rcu_qsbr_quiescent(v, 0);
      __asm__ volatile("" ::: "memory");
    }
  long round = 0;
  int status;
  for (const time_t end = time(NULL) + 5; time(NULL) < end; ++round) {
    /* A first call holds a lock, so the worker is not stopped in one. */
    for (const long before = *passes; *passes < before + 2 && !has_ended(worker);) usleep(100);
    kill(worker, SIGSTOP); /* as a preemption would */
    waitpid(worker, &status, WUNTRACED);
    if (WIFSIGNALED(status))
      return printf("BUG: signal %d ended the worker in round %ld\n", WTERMSIG(status), round), 1;
    if (!getenv("CONTROL")) rte_rcu_qsbr_thread_unregister(v, 0);
    rte_rcu_qsbr_thread_register(v, 0);
    kill(worker, SIGCONT);
  }
  kill(worker, SIGKILL);
  return printf("right: %ld rounds\n", round), 0;
}
