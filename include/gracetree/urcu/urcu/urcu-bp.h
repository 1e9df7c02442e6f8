/* This header provides liburcu's bp flavour. With URCU_API_MAP defined, it also gives the short names. */
#ifndef GRACETREE_URCU_BP_H
#define GRACETREE_URCU_BP_H
#include "gracetree-calls.h"
GRACETREE_URCU_FLAVOUR(urcu_bp_, urcu_bp_, locked)
GRACETREE_URCU_OLD_NAMES(_bp, locked)
/* After a fork(), the child's first lock may be in a signal handler. */
GRACETREE_URCU_EMPTY(urcu_bp_before_fork)
GRACETREE_URCU_EMPTY(urcu_bp_after_fork_parent)
GRACETREE_URCU_CALL(void urcu_bp_after_fork_child(void), locked_register_thread)
#define urcu_bp_dereference rcu_dereference
#define rcu_dereference_bp rcu_dereference
#define urcu_bp_set_pointer rcu_set_pointer
#define rcu_set_pointer_bp rcu_set_pointer
#define urcu_bp_xchg_pointer rcu_xchg_pointer
#define rcu_xchg_pointer_bp rcu_xchg_pointer
#define urcu_bp_cmpxchg_pointer rcu_cmpxchg_pointer
#define rcu_cmpxchg_pointer_bp rcu_cmpxchg_pointer
#define rcu_bp_before_fork urcu_bp_before_fork
#define rcu_bp_after_fork_parent urcu_bp_after_fork_parent
#define rcu_bp_after_fork_child urcu_bp_after_fork_child
#endif

#if defined(URCU_API_MAP) && !defined(GRACETREE_URCU_SHORT_LOCKED)
#define GRACETREE_URCU_SHORT_LOCKED
GRACETREE_URCU_FLAVOUR(rcu_, , locked)
#endif
