/* These are the types and calls of <rte_rcu_qsbr.h>. Programs include that header, and not this one.
 *
 * A variable is a domain, and a registered reader id is a processor in it, which is busy while the id is
 * online. Except for rte_rcu_qsbr_check(), a call that returns an int gives 0 on success. On failure it gives
 * 1 and sets rte_errno. */
#ifndef GRACETREE_DPDK_QSBR_H
#define GRACETREE_DPDK_QSBR_H

#include <stdio.h>

#include "../watch.h"

#ifdef __cplusplus
extern "C" {
#endif

#define RTE_QSBR_THRID_INVALID 0xffffffff
#define RTE_RCU_QSBR_DQ_MT_UNSAFE 1

/* The fields belong to the library. In memory, the variable is followed by a gracetree_dpdk_reader for each
 * id. */
struct rte_rcu_qsbr {
  uint64_t unused[2]; /* read by code that was compiled with DPDK's header */
  uint64_t magic;
  uint64_t tokens;    /* the newest, until there is a domain */
  uint64_t maker;     /* the view that may set `handle` */
  uint64_t handle_in; /* that view, once it has */
  void* handle;
  int64_t home_lock; /* the domain's byte of its directory, or 0 if there is no domain */
  uint64_t home_device;
  uint64_t home_inode;
  uint32_t max_threads;
  char domain_name[43];
  bool checks_records; /* some id has been registered and online outside the tree */
} __attribute__((aligned(64)));

struct gracetree_dpdk_reader {
  uint64_t unused[2];            /* written by code that was compiled with DPDK's header */
  uint64_t placed_in;            /* the view whose process holds `place`, or 0 */
  uint64_t online_in;            /* the view in which the id is online, registered or not, or else 0 */
  struct gracetree_watch* watch; /* means something only to `last_thread` */
  uint64_t place;                /* names the id's latest place in the domain, or is 0 */
  uint64_t passed;               /* the newest token that it has reported */
  uint32_t last_thread;          /* tells when another thread has taken the id */
  bool registered;
  bool in_tree; /* `place` follows the id's calls */
} __attribute__((aligned(64)));

/* Only the inlined calls use these. The process's number is random and odd. A view identifies one address in
 * one process, and is never 0. */
extern uint64_t gracetree_dpdk_process;
static __inline__ uint64_t gracetree_dpdk_view(const struct rte_rcu_qsbr* v) {
  return gracetree_dpdk_process ^ (uintptr_t)v;
}
/* This is the calling thread's number. Only an id's `last_thread` can be sure that the domain stays
 * mapped. */
extern __thread uint32_t gracetree_dpdk_thread __attribute__((tls_model("initial-exec")));
void gracetree_dpdk_pass_safe_point(struct rte_rcu_qsbr* v, unsigned int thread_id);

/* Variables. rte_rcu_qsbr_get_memsize() returns 1 if no variable can have that many threads. */
size_t rte_rcu_qsbr_get_memsize(uint32_t max_threads);
int rte_rcu_qsbr_init(struct rte_rcu_qsbr* v, uint32_t max_threads);
int rte_rcu_qsbr_dump(FILE* f, struct rte_rcu_qsbr* v);

/* Readers. Any thread may use an id, but only one at a time. The call that registers an id has a symbol of
 * its own. That lets the library detect a reader that was compiled with DPDK's header, which nothing would
 * protect. */
int rte_rcu_qsbr_thread_register(struct rte_rcu_qsbr* v,
                                 unsigned int thread_id) __asm__("gracetree_dpdk_register");
int rte_rcu_qsbr_thread_unregister(struct rte_rcu_qsbr* v, unsigned int thread_id);
void rte_rcu_qsbr_thread_online(struct rte_rcu_qsbr* v, unsigned int thread_id);
void rte_rcu_qsbr_thread_offline(struct rte_rcu_qsbr* v, unsigned int thread_id);

static __inline__ void rte_rcu_qsbr_quiescent(struct rte_rcu_qsbr* v, unsigned int thread_id) {
  const struct gracetree_dpdk_reader* reader = (const struct gracetree_dpdk_reader*)(v + 1) + thread_id;
  if (__builtin_expect(reader->online_in != gracetree_dpdk_view(v), 0) ||
      __builtin_expect(reader->last_thread != gracetree_dpdk_thread, 0) || gracetree_watch_due(reader->watch))
    gracetree_dpdk_pass_safe_point(v, thread_id);
}

static __inline__ void rte_rcu_qsbr_lock(struct rte_rcu_qsbr* v, unsigned int thread_id) {
  (void)v, (void)thread_id;
}
static __inline__ void rte_rcu_qsbr_unlock(struct rte_rcu_qsbr* v, unsigned int thread_id) {
  (void)v, (void)thread_id;
}

/* Writers. rte_rcu_qsbr_check() returns 1 once the token's grace period is over. Until then it waits if
 * `wait` is true, and otherwise returns 0. */
uint64_t rte_rcu_qsbr_start(struct rte_rcu_qsbr* v);
int rte_rcu_qsbr_check(struct rte_rcu_qsbr* v, uint64_t token, bool wait);
void rte_rcu_qsbr_synchronize(struct rte_rcu_qsbr* v, unsigned int thread_id);

/* Defer queues */
struct rte_rcu_qsbr_dq;
typedef void (*rte_rcu_qsbr_free_resource_t)(void* p, void* e, unsigned int n);

/* DPDK's compiled tables fill in this struct, so the order of its fields must not change. */
struct rte_rcu_qsbr_dq_parameters {
  const char* name;
  uint32_t flags;
  uint32_t size;                  /* in entries */
  uint32_t esize;                 /* the bytes of one, a multiple of 4 */
  uint32_t trigger_reclaim_limit; /* with more than this many waiting, an enqueue first frees ... */
  uint32_t max_reclaim_size;      /* ... up to this many */
  rte_rcu_qsbr_free_resource_t free_fn;
  void* p;
  struct rte_rcu_qsbr* v;
};

struct rte_rcu_qsbr_dq* rte_rcu_qsbr_dq_create(const struct rte_rcu_qsbr_dq_parameters* params);
int rte_rcu_qsbr_dq_enqueue(struct rte_rcu_qsbr_dq* dq, void* e);
int rte_rcu_qsbr_dq_reclaim(struct rte_rcu_qsbr_dq* dq, unsigned int n, unsigned int* freed,
                            unsigned int* pending, unsigned int* available);
int rte_rcu_qsbr_dq_delete(struct rte_rcu_qsbr_dq* dq);

#ifdef __cplusplus
}
#endif

#endif
