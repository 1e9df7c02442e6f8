#include "dpdk_heap.h"

/* The record grows, a brief variable uses the old address, and the record moves back. */
static void move_and_return(struct rte_rcu_qsbr* v) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  const size_t bytes = rte_rcu_qsbr_get_memsize(4);
  void* const grown = rte_realloc(v, 1 << 20, 64);
  if (!control) rte_free(make_variable());
  if (memcpy(rte_malloc(NULL, bytes, 64), grown, bytes) != v) exit(2);
  rte_free(grown);
}

static void expect(bool holds, const char* otherwise) {
  if (holds) return;
  printf("BUG: %s\n", otherwise);
  exit(1);
}

static void expect_protection(struct rte_rcu_qsbr* v, uint64_t token) {
  expect(!rte_rcu_qsbr_check(v, token, false), "the token was over under an online reader");
  rte_rcu_qsbr_quiescent(v, 0);
  expect(rte_rcu_qsbr_check(v, token, false), "the token outlasted the reader's report");
}

int main(void) {
  start_eal();
  struct rte_rcu_qsbr* v = make_variable();
  rte_rcu_qsbr_thread_register(v, 0);
  rte_rcu_qsbr_thread_online(v, 0);
  /* Each call in turn is the first after a return. */
  const uint64_t pending = rte_rcu_qsbr_start(v);
  move_and_return(v);
  expect_protection(v, pending);
  move_and_return(v);
  expect_protection(v, rte_rcu_qsbr_start(v));
  move_and_return(v);
  rte_rcu_qsbr_quiescent(v, 0);
  expect_protection(v, rte_rcu_qsbr_start(v));
  move_and_return(v);
  rte_rcu_qsbr_thread_offline(v, 0);
  expect(rte_rcu_qsbr_check(v, rte_rcu_qsbr_start(v), false), "the token waited for an offline id");
  move_and_return(v);
  rte_rcu_qsbr_thread_online(v, 0);
  expect_protection(v, rte_rcu_qsbr_start(v));
  puts("right: each token waited for the reader");
}
