/* A table's record begins with its variable, and grows by rte_realloc while no reader is online. Two more
 * tables are then made, of which one gets the old address. A reader of the first table then holds a token up.
 */
#include <rte_eal.h>
#include <rte_malloc.h>
#include <rte_rcu_qsbr.h>
#include <stdlib.h>

static struct rte_rcu_qsbr* make_table(void) {
  struct rte_rcu_qsbr* v = rte_zmalloc(NULL, rte_rcu_qsbr_get_memsize(4), 64);
  if (v == NULL || rte_rcu_qsbr_init(v, 4) != 0) exit(2);
  return v;
}

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  char lcores[32];
  sprintf(lcores, "--lcores=0@%d", sched_getcpu());
  char* words[] = {"program",  lcores,        "--no-huge",      "-m",           "64",
                   "--no-pci", "--no-shconf", "--no-telemetry", "--log-level=1"};
  if (rte_eal_init(9, words) < 0) return 2;
  struct rte_rcu_qsbr* first = make_table();
  rte_rcu_qsbr_thread_register(first, 0);
  rte_rcu_qsbr_thread_online(first, 0);
  rte_rcu_qsbr_thread_offline(first, 0);
  if (!control && (first = rte_realloc(first, 1 << 20, 64)) == NULL) return 2;
  for (int i = 0; i < 2; ++i) make_table();

  rte_rcu_qsbr_thread_online(first, 0);
  const int early = rte_rcu_qsbr_check(first, rte_rcu_qsbr_start(first), false);
  rte_rcu_qsbr_thread_offline(first, 0);
  puts(early ? "the token was over under an online reader" : "the token waited for the reader");
  return early;
}
