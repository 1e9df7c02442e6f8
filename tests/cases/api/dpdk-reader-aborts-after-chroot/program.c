/* A daemon sets its tables up, confines itself, and then starts its readers. */
#include <rte_rcu_qsbr.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  struct rte_rcu_qsbr* v = aligned_alloc(64, rte_rcu_qsbr_get_memsize(4));
  if (rte_rcu_qsbr_init(v, 4) != 0 || (!control && chroot(".") != 0)) return 2;
  rte_rcu_qsbr_thread_register(v, 0);
  rte_rcu_qsbr_thread_online(v, 0);
  rte_rcu_qsbr_synchronize(v, 0);
  puts("right: the reader ran");
}
