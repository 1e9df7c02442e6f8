/* A worker process stops for a while with its id online. The manager unregisters the id, which in DPDK ends
 * the wait for it. The worker then goes on, takes its id offline, and stays alive. */
#include <rte_rcu_qsbr.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  struct rte_rcu_qsbr* v =
      mmap(NULL, rte_rcu_qsbr_get_memsize(4), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  int offline[2], status;
  if (pipe(offline) != 0 || rte_rcu_qsbr_init(v, 4) != 0 || rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
  const pid_t worker = fork();
  if (worker < 0) return 2;
  if (worker == 0) {
    rte_rcu_qsbr_thread_online(v, 0);
    raise(SIGSTOP);
    rte_rcu_qsbr_quiescent(v, 0);
    rte_rcu_qsbr_thread_offline(v, 0);
    write(offline[1], "", 1);
    pause();
  }
  waitpid(worker, &status, WUNTRACED);
  const uint64_t first = rte_rcu_qsbr_start(v);
  if (!control) rte_rcu_qsbr_thread_unregister(v, 0);
  if (rte_rcu_qsbr_check(v, first, false) == control) {
    kill(worker, SIGKILL);
    return puts("the check is wrong while the worker is stopped"), 1;
  }
  kill(worker, SIGCONT);
  read(offline[0], &status, 1);
  if (control) rte_rcu_qsbr_thread_unregister(v, 0);
  const uint64_t token = rte_rcu_qsbr_start(v);
  int over = 0;
  for (int i = 0; i < 300 && !(over = rte_rcu_qsbr_check(v, token, false)); ++i) usleep(10000);
  kill(worker, SIGKILL);
  puts(over ? "the token is over" : "no id is registered or online, and the token is not over after 3 s");
  return !over;
}
