/* For programs whose variables lie in DPDK's heap. */
#pragma once

#include <rte_eal.h>
#include <rte_malloc.h>
#include <rte_rcu_qsbr.h>
#include <stdlib.h>
#include <string.h>

static inline void start_eal(void) {
  char lcores[32];
  sprintf(lcores, "--lcores=0@%d", sched_getcpu());
  char* words[] = {"program",  lcores,        "--no-huge",      "-m",           "64",
                   "--no-pci", "--no-shconf", "--no-telemetry", "--log-level=1"};
  if (rte_eal_init(9, words) < 0) exit(2);
}

static inline struct rte_rcu_qsbr* make_variable(void) {
  struct rte_rcu_qsbr* v = rte_zmalloc(NULL, rte_rcu_qsbr_get_memsize(4), 64);
  if (v == NULL || rte_rcu_qsbr_init(v, 4) != 0) exit(2);
  return v;
}
