/* Uses a variable, and then becomes a daemon in the usual way: fork(), and the parent exits. */
#include <rte_rcu_qsbr.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static uint64_t use(struct rte_rcu_qsbr* v) {
  if (rte_rcu_qsbr_init(v, 4) != 0 || rte_rcu_qsbr_thread_register(v, 0) != 0) exit(2);
  for (int i = 0; i < 100; ++i) rte_rcu_qsbr_synchronize(v, RTE_QSBR_THRID_INVALID);
  return rte_rcu_qsbr_start(v);
}

int main(int count, char** words) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  const int kind = strcmp(words[1], "shared") == 0 ? MAP_SHARED : MAP_PRIVATE;
  struct rte_rcu_qsbr* v =
      mmap(NULL, rte_rcu_qsbr_get_memsize(4), PROT_READ | PROT_WRITE, kind | MAP_ANONYMOUS, -1, 0);
  uint64_t earlier = control ? 0 : use(v);
  const pid_t parent = getpid(), child = fork();
  if (child != 0) return child < 0 ? 2 : 0;
  alarm(60);
  while (getppid() == parent) usleep(1000);
  if (control) earlier = use(v);
  if (rte_rcu_qsbr_thread_register(v, 1) != 0) return 1;
  rte_rcu_qsbr_thread_online(v, 0);
  const uint64_t token = rte_rcu_qsbr_start(v);
  if (token <= earlier || !rte_rcu_qsbr_check(v, earlier, false) || rte_rcu_qsbr_check(v, token, false))
    return 1;
  rte_rcu_qsbr_synchronize(v, 0);
  puts("the daemon works");
}
