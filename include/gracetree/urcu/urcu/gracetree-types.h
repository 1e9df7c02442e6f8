/* These are the types of liburcu's interface. liburcu's compiled hash table and queue use the first four, so
 * the order of their fields must not change. */
#ifndef GRACETREE_URCU_TYPES_H
#define GRACETREE_URCU_TYPES_H

#include <stdbool.h>

/* Embed this in an object that you will pass to call_rcu(). The fields belong to the library. */
struct rcu_head {
  struct rcu_head* next;
  void (*func)(struct rcu_head*);
};

/* These are the functions that the hash table needs to have called around a fork(). */
struct urcu_atfork {
  void (*before_fork)(void*);
  void (*after_fork_parent)(void*);
  void (*after_fork_child)(void*);
  void* priv;
};

/* Names a grace period for poll_state_synchronize_rcu(). */
struct urcu_gp_poll_state {
  unsigned long grace_period_id;
};

/* This holds a flavour's calls, for cds_lfht_new_flavor(). */
struct rcu_flavor_struct {
  void (*read_lock)(void);
  void (*read_unlock)(void);
  int (*read_ongoing)(void);
  void (*read_quiescent_state)(void);
  void (*update_call_rcu)(struct rcu_head*, void (*)(struct rcu_head*));
  void (*update_synchronize_rcu)(void);
  void (*update_defer_rcu)(void (*)(void*), void*);
  void (*thread_offline)(void);
  void (*thread_online)(void);
  void (*register_thread)(void);
  void (*unregister_thread)(void);
  void (*barrier)(void);
  void (*register_rculfhash_atfork)(struct urcu_atfork*);
  void (*unregister_rculfhash_atfork)(struct urcu_atfork*);
  struct urcu_gp_poll_state (*update_start_poll_synchronize_rcu)(void);
  bool (*update_poll_state_synchronize_rcu)(struct urcu_gp_poll_state);
};

/* A helper is a queue of callbacks and the thread that runs them. The flag is accepted, and changes
 * nothing. */
struct call_rcu_data;
#define URCU_CALL_RCU_RT 1U

#endif
