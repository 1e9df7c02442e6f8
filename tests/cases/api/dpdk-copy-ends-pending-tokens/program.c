/* A token is pending on an online id when a private variable is copied: by fork(), and then by a move. */
#include <rte_rcu_qsbr.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL")); /* takes the token after the copy */
  const size_t bytes = rte_rcu_qsbr_get_memsize(4);
  struct rte_rcu_qsbr* v = aligned_alloc(64, bytes);
  if (rte_rcu_qsbr_init(v, 4) != 0 || rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
  rte_rcu_qsbr_thread_online(v, 0);
  const uint64_t token = rte_rcu_qsbr_start(v);
  if (rte_rcu_qsbr_check(v, token, false)) return 2;

  if (fork() == 0) exit(rte_rcu_qsbr_check(v, control ? rte_rcu_qsbr_start(v) : token, false));
  int forked;
  wait(&forked);
  v = memcpy(aligned_alloc(64, bytes), v, bytes);
  const int moved = rte_rcu_qsbr_check(v, control ? rte_rcu_qsbr_start(v) : token, false);
  printf("the token was over under an online reader: after a fork %d, after a move %d\n", forked != 0, moved);
  return forked || moved;
}
