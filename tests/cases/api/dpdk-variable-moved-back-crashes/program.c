#include <rte_eal.h>
#include <rte_malloc.h>
#include <rte_rcu_qsbr.h>
#include <stdlib.h>
#include <string.h>

static struct rte_rcu_qsbr* make(void) {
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
  struct rte_rcu_qsbr* v = make();
  rte_rcu_qsbr_thread_register(v, 0);
  rte_rcu_qsbr_thread_online(v, 0);
  rte_rcu_qsbr_thread_offline(v, 0);
  /* With no id online: the record grows, a brief variable uses the old address, and the record moves back. */
  void* const old = v;
  const size_t bytes = rte_rcu_qsbr_get_memsize(4);
  void* const grown = rte_realloc(v, 1 << 20, 64);
  if (!control) rte_free(make());
  v = memcpy(rte_malloc(NULL, bytes, 64), grown, bytes);
  rte_free(grown);
  if (v != old) return 2;
  rte_rcu_qsbr_thread_online(v, 0);
  const int early = rte_rcu_qsbr_check(v, rte_rcu_qsbr_start(v), false);
  puts(early ? "BUG: the token was over under an online reader" : "right: the token waited for the reader");
  return early;
}
